package dev.pawl.cli;

import dev.pawl.cli.options.ClientCommand;
import dev.pawl.cli.options.ModuleName;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.client.Admin;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PawlException;
import dev.pawl.server.rendering.ReplayRows;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "replay",
    description = "Executes an instance's retained history again, and fails if the result differs.")
@SuppressWarnings("NullAway.Init")
final class InstanceReplayCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = ModuleName.LABEL, description = "The module.")
  private ModuleName name;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "KEY",
      description = "Put -- before one that starts with -.")
  private @Nullable String key;

  @Option(names = "--verbose", description = "Shows each step's state, timers, outputs and logs.")
  private boolean isVerbose;

  @Option(
      names = "--output-id",
      paramLabel = "ID",
      description =
          "Verbosely replays only the step that made this output or dead letter. KEY is then optional.")
  private @Nullable String outputId;

  @Override
  public void validateArguments() {
    if (key == null && outputId == null) {
      throw createUsageError("Specify KEY or --output-id");
    }
  }

  @Override
  public void run(PawlClient client, Printer printer) {
    Admin admin = client.getAdmin();
    String keyText = Objects.requireNonNullElse(key, "");
    Replay replay =
        outputId == null
            ? admin.replayInstance(name.tenant(), name.stream(), name.module(), keyText, isVerbose)
            : admin.replayOutput(name.tenant(), name.stream(), name.module(), key, outputId);
    printer.printRecordWithRows(
        ReplayRows.describeReplay(keyText, replay),
        "steps",
        ReplayRows.describeReplaySteps(replay));
    if (!replay.isMatch()) {
      throw new PawlException(ErrorCode.INTERNAL, "the replay differs from the recorded history");
    }
  }
}
