package dev.pawl.cli;

import dev.pawl.cli.options.ClientCommand;
import dev.pawl.cli.options.OneStreamCommand;
import dev.pawl.cli.options.StreamName;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "stream",
    description = "Lists and removes streams. Deploying a module creates one.",
    subcommands = {
      StreamCommand.ListAll.class,
      StreamCommand.ListSlices.class,
      StreamCommand.Remove.class
    })
final class StreamCommand {
  private StreamCommand() {}

  private static Row createRow(StreamName name) {
    return new Row().add("tenant", name.tenant()).add("stream", name.stream());
  }

  @Command(name = "list", description = "Lists streams with their modules and subscriptions.")
  static final class ListAll extends ClientCommand {
    @Parameters(paramLabel = "TENANT", arity = "0..1", description = "Lists only this tenant's.")
    private @Nullable String tenant;

    @Override
    public void run(PawlClient client, Printer printer) {
      for (StreamDefinition stream : client.getAdmin().listStreams(tenant)) {
        printer.printRow(
            createRow(StreamName.of(stream))
                .add("modules", stream.modules().stream().map(ModuleDefinition::name).toList())
                .add(
                    "subscriptions",
                    stream.subscriptions().stream().map(Subscription::name).toList()));
      }
    }
  }

  @Command(name = "slices", description = "Lists a stream's ranges of keys, with their partitions.")
  static final class ListSlices extends OneStreamCommand {
    @Override
    public void run(PawlClient client, Printer printer) {
      client
          .getAdmin()
          .listSlices(name.tenant(), name.stream())
          .forEach(slice -> printer.printRow(Rows.describeSlice(slice)));
    }
  }

  @Command(
      name = "remove",
      description = "Removes a stream with its modules, instances, outputs and sources.")
  static final class Remove extends OneStreamCommand {
    @Option(
        names = "--discard-forwarded",
        description = "Removes it even if messages forwarded from or to it are not delivered yet.")
    private boolean discardsForwarded;

    @Option(
        names = "--discard-unread",
        description = "Removes it even if it has uncommitted outputs or dead letters.")
    private boolean discardsUnread;

    @Override
    public void run(PawlClient client, Printer printer) {
      client
          .getAdmin()
          .removeStream(name.tenant(), name.stream(), discardsForwarded, discardsUnread);
      printer.printOutcome("Removed stream " + name + ".", createRow(name));
    }
  }
}
