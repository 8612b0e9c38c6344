package dev.pawl.cli;

import dev.pawl.cli.terminal.BulkErrors;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.MigrationCounts;
import dev.pawl.server.rendering.Rows;
import java.util.LinkedHashSet;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
    name = "migrate",
    description =
        "Converts the idle instances to the current layout, so that the next binary need not.")
final class ModuleMigrateCommand extends ModuleCommand.OneModule {
  @Override
  public void run(PawlClient client, Printer printer) {
    MigrationCounts counts =
        client.getAdmin().migrateInstances(name.tenant(), name.stream(), name.module());
    String sentence = "Converted %,d instances of %s.".formatted(counts.convertedCount(), name);
    if (counts.leftBehindCount() > 0) {
      sentence +=
          " Another %,d have a layout that the current version does not accept."
              .formatted(counts.leftBehindCount());
    }
    printer.printOutcome(
        sentence, ModuleCommand.createRow(name).addAll(Rows.describeMigration(counts)));
    if (counts.failedCount() > 0) {
      throw BulkErrors.createError(
          new LinkedHashSet<>(List.of(ErrorCode.CALLBACK_TRAPPED)),
          counts.convertedCount() > 0,
          "on_upgrade trapped on %,d instances, which 'pawl instance list %s --outdated' lists"
              .formatted(counts.failedCount(), name));
    }
  }
}
