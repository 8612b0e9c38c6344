package dev.pawl.cli;

import dev.pawl.cli.options.OneStreamCommand;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.client.PawlClient;
import dev.pawl.server.rendering.Row;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "key",
    description = "Erases all data of a key.",
    subcommands = KeyCommand.Erase.class)
final class KeyCommand {
  private KeyCommand() {}

  @Command(
      name = "erase",
      description = {
        "Erases a key's instances, outputs, dead letters, log lines and history in one stream.",
        "They leave the nodes' files within history-hours plus 10 minutes. This cannot be undone."
      })
  @SuppressWarnings("NullAway.Init")
  static final class Erase extends OneStreamCommand {
    @Parameters(index = "1", paramLabel = "KEY", description = "The key.")
    private String key;

    @Override
    public void run(PawlClient client, Printer printer) {
      client.getAdmin().eraseKey(name.tenant(), name.stream(), key);
      printer.printOutcome(
          "Erased key " + key + " of " + name + ".",
          new Row().add("tenant", name.tenant()).add("stream", name.stream()).add("key", key));
    }
  }
}
