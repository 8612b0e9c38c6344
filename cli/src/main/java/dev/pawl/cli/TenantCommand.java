package dev.pawl.cli;

import dev.pawl.cli.options.ClientCommand;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.client.Admin;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Quotas.Kind;
import dev.pawl.protocol.Quotas.Limit;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "tenant",
    description = "Manages tenants and their quotas.",
    subcommands = {
      TenantCommand.Create.class,
      TenantCommand.ListAll.class,
      TenantCommand.Remove.class,
      TenantCommand.AcceptLoss.class,
      TenantCommand.Quota.class,
      TenantCommand.ShowUsage.class
    })
final class TenantCommand {
  private TenantCommand() {}

  private static Row createRow(Tenant tenant) {
    return new Row().add("tenant", tenant.name()).add("id", tenant.id());
  }

  abstract static class OneTenant extends ClientCommand {
    @Parameters(paramLabel = "TENANT", description = "The tenant's name.")
    String tenant = "";
  }

  @Command(name = "create", description = "Creates a tenant, unless it exists.")
  static final class Create extends OneTenant {
    @Override
    public void run(PawlClient client, Printer printer) {
      printer.printOutcome(
          "Tenant " + tenant + " is ready.", createRow(client.getAdmin().createTenant(tenant)));
    }
  }

  @Command(name = "list", description = "Lists the tenants that the token can reach.")
  static final class ListAll extends ClientCommand {
    @Override
    public void run(PawlClient client, Printer printer) {
      client.getAdmin().listTenants().forEach(tenant -> printer.printRow(createRow(tenant)));
    }
  }

  @Command(
      name = "remove",
      description = "Removes a tenant with its streams, instances, outputs and tokens.")
  static final class Remove extends OneTenant {
    @Option(
        names = "--discard-unread",
        description =
            "Removes it even if it has uncommitted outputs, dead letters or undelivered forwarded messages.")
    private boolean discardsUnread;

    @Override
    public void run(PawlClient client, Printer printer) {
      client.getAdmin().removeTenant(tenant, discardsUnread);
      printer.printOutcome("Removed tenant " + tenant + ".", new Row().add("tenant", tenant));
    }
  }

  @Command(
      name = "accept-loss",
      description = {
        "Releases the tenant's streams that are held after a loss of data.",
        "Forwarded messages then stay missing, or apply again if their inputs are sent again."
      })
  static final class AcceptLoss extends OneTenant {
    @Override
    public void run(PawlClient client, Printer printer) {
      List<String> names = client.getAdmin().acceptLoss(tenant);
      printer.printOutcome(
          "Released %d streams of tenant %s.".formatted(names.size(), tenant),
          new Row().add("tenant", tenant).add("streams", names));
    }
  }

  @Command(name = "quota", description = "Shows a tenant's quotas, and changes those given.")
  static final class Quota extends ClientCommand {
    @Parameters(paramLabel = "TENANT", arity = "0..1", description = "The tenant's name.")
    private @Nullable String tenant;

    @Option(
        names = "--default",
        description =
            "Selects the cluster's defaults instead. They apply to every tenant that has no value of its own.")
    private boolean selectsDefaults;

    private final Map<Kind, OptionSpec> optionsByKind = new EnumMap<>(Kind.class);

    @Spec
    void addOptions(CommandSpec spec) {
      for (Kind kind : Kind.values()) {
        OptionSpec option =
            OptionSpec.builder("--" + kind.getFieldName().replace('_', '-'))
                .paramLabel("N")
                .type(Long.class)
                .description(describeScope(kind))
                .build();
        optionsByKind.put(kind, option);
        spec.addOption(option);
      }
    }

    @Override
    public void validateArguments() {
      if (selectsDefaults == (tenant != null)) {
        throw createUsageError("Specify either TENANT or --default");
      }
    }

    @Override
    public void run(PawlClient client, Printer printer) {
      List<Limit> limits = new ArrayList<>();
      optionsByKind.forEach(
          (kind, option) -> {
            if (option.getValue() instanceof Long value) {
              limits.add(new Limit(kind, value));
            }
          });
      Admin admin = client.getAdmin();
      Quotas quotas;
      if (tenant == null) {
        quotas = limits.isEmpty() ? admin.getDefaultQuotas() : admin.changeDefaultQuotas(limits);
      } else {
        quotas =
            (limits.isEmpty() ? admin.getTenant(tenant) : admin.changeQuotas(tenant, limits))
                .quotas();
      }
      printer.printRecord(Rows.describeQuotas(quotas));
    }

    private static String describeScope(Kind kind) {
      return switch (kind) {
        case MESSAGES_PER_SECOND, FUEL_PER_SECOND -> "On each event loop.";
        case INSTANCE_COUNT, STATE_BYTES, TIMER_COUNT -> "Over all partitions.";
        case BACKLOG_BYTES -> "Of uncommitted outputs.";
        case SOURCE_COUNT -> "In each partition.";
        case MODULE_BYTES -> "Of all module versions.";
      };
    }
  }

  @Command(
      name = "usage",
      description = "Shows what each stream of a tenant holds, and has used in total.")
  static final class ShowUsage extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "TENANT", description = "The tenant (default: all).")
    private @Nullable String tenant;

    @Override
    public void run(PawlClient client, Printer printer) {
      Rows.describeUsage(client.getAdmin(), tenant).forEach(printer::printRow);
    }
  }
}
