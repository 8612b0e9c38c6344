package dev.pawl.cli.options;

import picocli.CommandLine.Parameters;

/** A command whose first argument is a stream. */
@SuppressWarnings("NullAway.Init")
public abstract class OneStreamCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = StreamName.LABEL, description = "The stream.")
  public StreamName name;
}
