package dev.pawl.cli;

import dev.pawl.cli.options.ClientCommand;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.client.Admin;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.IssuedToken;
import dev.pawl.protocol.Principal;
import dev.pawl.server.DurationConverter;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Manages access tokens.",
    subcommands = {
      TokenCommand.Create.class,
      TokenCommand.ListAll.class,
      TokenCommand.Revoke.class,
      TokenCommand.Resume.class
    })
@SuppressWarnings("NullAway.Init")
final class TokenCommand {
  private TokenCommand() {}

  @Command(name = "create", description = "Creates a token, and shows it this once.")
  static final class Create extends ClientCommand {
    @Parameters(paramLabel = "TENANT", arity = "0..1", description = "The only tenant it reaches.")
    private @Nullable String tenant;

    @Option(names = "--all-tenants", description = "Lets it reach every tenant instead.")
    private boolean reachesAllTenants;

    @Option(
        names = "--role",
        required = true,
        paramLabel = "send|read|consume|admin",
        description = "What it may do. A consumer reads, and also commits cursors.")
    private Principal.Role role;

    @Option(
        names = "--expires-in",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "Its lifetime, such as 12h or 90d (default: until it is revoked).")
    private @Nullable Duration lifetime;

    @Option(names = "--name", paramLabel = "NAME", description = "Its name in the audit log.")
    private @Nullable String name;

    @Option(
        names = "--stream",
        paramLabel = "STREAM",
        description = "The only stream of TENANT that it reaches. It cannot change modules.")
    private @Nullable String stream;

    @Override
    public void validateArguments() {
      if (reachesAllTenants == (tenant != null)) {
        throw createUsageError("Specify either TENANT or --all-tenants");
      }
    }

    @Override
    public void run(PawlClient client, Printer printer) {
      IssuedToken issued = client.getAdmin().createToken(tenant, role, lifetime, name, stream);
      printer.printRecord(Rows.describeToken(issued.token()).add("token", issued.secret()));
    }
  }

  @Command(name = "list", description = "Lists tokens, without their secrets.")
  static final class ListAll extends ClientCommand {
    @Parameters(paramLabel = "TENANT", arity = "0..1", description = "Lists only this tenant's.")
    private @Nullable String tenant;

    @Override
    public void run(PawlClient client, Printer printer) {
      client
          .getAdmin()
          .listTokens(tenant)
          .forEach(token -> printer.printRow(Rows.describeToken(token)));
    }
  }

  @Command(name = "resume", description = "Resumes tokens that a restore has suspended.")
  static final class Resume extends ClientCommand {
    @Parameters(paramLabel = "ID", arity = "0..1", description = "The id that 'token list' shows.")
    private @Nullable String id;

    @Option(names = "--tenant", paramLabel = "NAME", description = "Resumes this tenant's instead.")
    private @Nullable String tenant;

    @Option(names = "--all", description = "Resumes every token instead, cluster-wide ones too.")
    private boolean resumesAll;

    @Override
    public void validateArguments() {
      if (Stream.of(id != null, tenant != null, resumesAll).filter(isSet -> isSet).count() != 1) {
        throw createUsageError("Specify one of ID, --tenant and --all");
      }
    }

    @Override
    public void run(PawlClient client, Printer printer) {
      Admin admin = client.getAdmin();
      int count = id == null ? admin.resumeTokens(tenant) : admin.resumeToken(id) ? 1 : 0;
      printer.printOutcome(
          "Resumed %s.".formatted(count == 1 ? "1 token" : count + " tokens"),
          new Row().add("resumed_count", count));
    }
  }

  @Command(name = "revoke", description = "Revokes a token.")
  static final class Revoke extends ClientCommand {
    @Parameters(paramLabel = "ID", description = "The id that 'token list' shows.")
    private String id;

    @Override
    public void run(PawlClient client, Printer printer) {
      client.getAdmin().revokeToken(id);
      printer.printOutcome("Revoked token " + id + ".", new Row().add("id", id));
    }
  }
}
