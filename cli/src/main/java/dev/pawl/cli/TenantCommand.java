package dev.pawl.cli;

import static java.util.Objects.requireNonNullElse;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.PartitionRequest.StreamUsage;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.StreamDefinition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "tenant",
    description = "Manages tenants and their quotas.",
    subcommands = {
      TenantCommand.Create.class,
      TenantCommand.ListAll.class,
      TenantCommand.Remove.class,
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
    void run(PawlClient client, Printer printer) {
      printer.printOutcome(
          "Tenant " + tenant + " is ready.", createRow(client.getAdmin().createTenant(tenant)));
    }
  }

  @Command(name = "list", description = "Lists the tenants that the token can reach.")
  static final class ListAll extends ClientCommand {
    @Override
    void run(PawlClient client, Printer printer) {
      client.getAdmin().listTenants().forEach(tenant -> printer.printRow(createRow(tenant)));
    }
  }

  @Command(
      name = "remove",
      description = "Removes a tenant with its streams, instances, outputs and tokens.")
  static final class Remove extends OneTenant {
    @Override
    void run(PawlClient client, Printer printer) {
      client.getAdmin().removeTenant(tenant);
      printer.printOutcome("Removed tenant " + tenant + ".", new Row().add("tenant", tenant));
    }
  }

  @Command(name = "quota", description = "Shows a tenant's quotas, and changes those given.")
  static final class Quota extends OneTenant {
    @Option(names = "--messages-per-second", paramLabel = "N", description = "On each event loop.")
    private @Nullable Long messagesPerSecond;

    @Option(names = "--fuel-per-second", paramLabel = "N", description = "On each event loop.")
    private @Nullable Long fuelPerSecond;

    @Option(names = "--instance-count", paramLabel = "N", description = "Over all partitions.")
    private @Nullable Long instanceCount;

    @Option(names = "--state-bytes", paramLabel = "N", description = "Over all partitions.")
    private @Nullable Long stateBytes;

    @Option(names = "--timer-count", paramLabel = "N", description = "Over all partitions.")
    private @Nullable Long timerCount;

    @Option(names = "--backlog-bytes", paramLabel = "N", description = "Of uncommitted outputs.")
    private @Nullable Long backlogBytes;

    @Option(names = "--source-count", paramLabel = "N", description = "In each partition.")
    private @Nullable Long sourceCount;

    @Option(names = "--module-bytes", paramLabel = "N", description = "Of all module versions.")
    private @Nullable Long moduleBytes;

    @Override
    void run(PawlClient client, Printer printer) {
      Quotas current = client.getAdmin().getTenant(tenant).quotas();
      Quotas quotas =
          new Quotas(
              requireNonNullElse(messagesPerSecond, current.messagesPerSecond()),
              requireNonNullElse(fuelPerSecond, current.fuelPerSecond()),
              requireNonNullElse(instanceCount, current.instanceCount()),
              requireNonNullElse(stateBytes, current.stateBytes()),
              requireNonNullElse(timerCount, current.timerCount()),
              requireNonNullElse(backlogBytes, current.backlogBytes()),
              requireNonNullElse(sourceCount, current.sourceCount()),
              requireNonNullElse(moduleBytes, current.moduleBytes()));
      if (!quotas.equals(current)) {
        client.getAdmin().setQuotas(tenant, quotas);
      }
      printer.printRecord(
          new Row()
              .add("messages_per_second", quotas.messagesPerSecond())
              .add("fuel_per_second", quotas.fuelPerSecond())
              .add("instance_count", quotas.instanceCount())
              .add("state_bytes", quotas.stateBytes())
              .add("timer_count", quotas.timerCount())
              .add("backlog_bytes", quotas.backlogBytes())
              .add("source_count", quotas.sourceCount())
              .add("module_bytes", quotas.moduleBytes()));
    }
  }

  @Command(name = "usage", description = "Shows what each stream of a tenant holds.")
  static final class ShowUsage extends OneTenant {
    @Override
    void run(PawlClient client, Printer printer) {
      for (StreamDefinition stream : client.getAdmin().listStreams(tenant)) {
        StreamUsage usage = client.getAdmin().getUsage(tenant, stream.name());
        printer.printRow(
            new Row()
                .add("stream", stream.name())
                .add("instance_count", usage.instanceCount())
                .add("state_bytes", usage.stateBytes())
                .add("timer_count", usage.timerCount())
                .add("backlog_bytes", usage.backlogBytes())
                .add("dead_letter_count", usage.deadLetterCount())
                .add("failed_upgrade_count", usage.failedUpgradeCount()));
      }
    }
  }
}
