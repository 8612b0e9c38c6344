package dev.pawl.cli;

import dev.pawl.cli.options.ClientCommand;
import dev.pawl.cli.options.OneStreamCommand;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.values.AuditEntry;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "audit",
    description = "Shows who has changed what.",
    subcommands = {AuditLogCommand.ListAll.class, AuditLogCommand.HashKey.class})
final class AuditLogCommand {
  private AuditLogCommand() {}

  @Command(name = "list", description = "Lists the latest administrative changes, oldest first.")
  static final class ListAll extends ClientCommand {
    @Parameters(paramLabel = "TENANT", arity = "0..1", description = "Lists only this tenant's.")
    private @Nullable String tenant;

    @Override
    public void run(PawlClient client, Printer printer) {
      List<AuditEntry> entries = new ArrayList<>(client.getAdmin().listAuditEntries(tenant));
      if (tenant == null) {
        entries.sort(Comparator.comparingLong(AuditEntry::timeMillis));
      }
      entries.forEach(entry -> printer.printRow(Rows.describeAuditEntry(entry)));
    }
  }

  @Command(name = "hash", description = "Shows the hash that stands for a key in the audit log.")
  @SuppressWarnings("NullAway.Init")
  static final class HashKey extends OneStreamCommand {
    @Parameters(index = "1", paramLabel = "KEY", description = "The key.")
    private String key;

    @Override
    public void run(PawlClient client, Printer printer) {
      String hash = client.getAdmin().computeKeyHash(name.find(client).id(), key);
      printer.printOutcome(hash, new Row().add("key_hash", hash));
    }
  }
}
