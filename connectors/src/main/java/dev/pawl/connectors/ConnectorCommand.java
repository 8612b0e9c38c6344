package dev.pawl.connectors;

import picocli.CommandLine.Command;

/** {@code pawl connector}. */
@Command(
    name = "connector",
    description = "Connects Pawl to Kafka and to webhooks.",
    subcommands = ConnectorCommand.RunCommand.class)
public final class ConnectorCommand {
  private ConnectorCommand() {}

  @Command(
      name = "run",
      description = "Runs a connector in the foreground.",
      subcommands = {SourceCommand.class, SinkCommand.class, WebhookCommand.class})
  static final class RunCommand {}
}
