package dev.pawl.cli;

import dev.pawl.cli.options.OneStreamCommand;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.client.PawlClient;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "source",
    description =
        "Manages the named sources of 'send --source', Kafka connectors and Java producers.",
    subcommands = {NamedSourceCommand.ListAll.class, NamedSourceCommand.Delete.class})
final class NamedSourceCommand {
  private NamedSourceCommand() {}

  @Command(name = "list", description = "Lists a stream's named sources.")
  static final class ListAll extends OneStreamCommand {
    @Override
    public void run(PawlClient client, Printer printer) {
      client
          .getAdmin()
          .listSources(name.tenant(), name.stream())
          .forEach(source -> printer.printRow(Rows.describeSource(source)));
    }
  }

  @Command(
      name = "delete",
      description =
          "Forgets what a source has sent. Stop its producer first: what that sends again will apply again.")
  @SuppressWarnings("NullAway.Init")
  static final class Delete extends OneStreamCommand {
    @Parameters(index = "1", paramLabel = "NAME", description = "The source.")
    private String source;

    @Option(names = "--by-id", description = "Takes NAME as an id from 'source list'.")
    private boolean isId;

    @Override
    public void run(PawlClient client, Printer printer) {
      if (isId) {
        client.getAdmin().deleteSourceById(name.tenant(), name.stream(), source);
      } else {
        client.getAdmin().deleteSource(name.tenant(), name.stream(), source);
      }
      printer.printOutcome(
          "Deleted source " + source + ".", new Row().add(isId ? "id" : "name", source));
    }
  }
}
