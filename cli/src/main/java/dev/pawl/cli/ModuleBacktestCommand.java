package dev.pawl.cli;

import dev.pawl.cli.options.InputOptions;
import dev.pawl.cli.options.ModuleFiles;
import dev.pawl.cli.options.StartTimeConverter;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.cli.terminal.TerminalText;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.PartitionRequest.BacktestCounts;
import dev.pawl.protocol.PartitionRequest.BacktestFinding;
import dev.pawl.protocol.PartitionRequest.NewTrap;
import dev.pawl.protocol.PartitionRequest.OutputDifference;
import dev.pawl.protocol.PartitionRequest.SkippedInstance;
import dev.pawl.server.rendering.BacktestRows;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backtest",
    description = {
      "Runs a file that is not deployed on a module's recorded inputs, and changes nothing.",
      "Lists the outputs that it adds or removes, its new traps, and the instances that it cannot test."
    })
@SuppressWarnings("NullAway.Init")
final class ModuleBacktestCommand extends ModuleCommand.OneModule {
  @Parameters(index = "1", paramLabel = "FILE", description = "A .wasm, .wat or .js file.")
  private Path file;

  @Option(
      names = "--since",
      required = true,
      paramLabel = "TIME",
      converter = StartTimeConverter.class,
      description = "Starts from the states at this instant, or this long ago, such as 1h.")
  private Instant since;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The configuration to run with (default: the current one).")
  private @Nullable Path configFile;

  @Option(
      names = "--warm-up",
      paramLabel = "FILE",
      description = "Messages that run once before the module's image is taken, with no effect.")
  private @Nullable Path warmUpFile;

  @Mixin private InputOptions inputOptions;

  @Override
  public void run(PawlClient client, Printer printer) throws IOException {
    BacktestCounts counts =
        client
            .getAdmin()
            .backtestModule(
                name.tenant(),
                name.stream(),
                name.module(),
                ModuleFiles.readBinary(file, warmUpFile, inputOptions),
                configFile == null ? null : ModuleFiles.readConfig(configFile),
                since,
                finding ->
                    printer.printOutcome(
                        formatFinding(finding), BacktestRows.describeFinding(finding)));
    printer.printOutcome(formatCounts(counts), BacktestRows.describeCounts(counts));
  }

  private static String formatFinding(BacktestFinding finding) {
    String details =
        switch (finding) {
          case OutputDifference it ->
              formatCallback(it.callback(), it.timeMillis())
                  + (it.destination() == null
                      ? ""
                      : "to %s of %s: "
                          .formatted(it.destination().key(), it.destination().stream()))
                  + TerminalText.formatBytes(it.payload());
          case NewTrap it -> formatCallback(it.callback(), it.timeMillis()) + it.reason();
          case SkippedInstance it -> ": " + it.failure().code() + ": " + it.failure().message();
        };
    return "%-7s %s%s".formatted(BacktestRows.getType(finding), finding.key(), details);
  }

  private static String formatCallback(String callback, long timeMillis) {
    return " (" + callback + " at " + Instant.ofEpochMilli(timeMillis) + "): ";
  }

  private static String formatCounts(BacktestCounts counts) {
    return ("Tested %,d instances on %,d inputs, and skipped %,d. Outputs: %,d added, %,d removed, %,d unchanged."
            + " Traps: %,d (recorded: %,d). Fuel: %,d (at most %,d per callback).")
        .formatted(
            counts.instanceCount(),
            counts.inputCount(),
            counts.skippedInstanceCount(),
            counts.addedOutputCount(),
            counts.removedOutputCount(),
            counts.unchangedOutputCount(),
            counts.trapCount(),
            counts.recordedTrapCount(),
            counts.totalFuel(),
            counts.maxFuel());
  }
}
