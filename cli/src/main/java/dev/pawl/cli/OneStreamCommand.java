package dev.pawl.cli;

import picocli.CommandLine.Parameters;

/** A command whose first argument is a stream. */
@SuppressWarnings("NullAway.Init")
abstract class OneStreamCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = StreamName.LABEL, description = "The stream.")
  StreamName name;
}
