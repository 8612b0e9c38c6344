package dev.pawl.cli;

import dev.pawl.cli.options.OneStreamCommand;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.PartitionRequest.LogLine;
import dev.pawl.server.rendering.Rows;
import picocli.CommandLine.Command;

@Command(name = "logs", description = "Prints the recent log lines of a stream's modules.")
final class LogsCommand extends OneStreamCommand {
  @Override
  public void run(PawlClient client, Printer printer) {
    for (LogLine line : client.getAdmin().readLogs(name.tenant(), name.stream())) {
      printer.printRow(Rows.describeLogLine(line));
    }
  }
}
