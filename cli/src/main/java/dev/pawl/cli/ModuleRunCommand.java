package dev.pawl.cli;

import dev.pawl.cli.options.InputOptions;
import dev.pawl.cli.options.ModuleFiles;
import dev.pawl.cli.options.RecordedTimes;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.input.InputRow;
import dev.pawl.input.InstanceStateReader;
import dev.pawl.input.RowReader;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.server.DurationConverter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "run",
    description = {
      "Runs a module on an input file, with no cluster.",
      "Prints outputs, logs, traps, final states and fuel. Exits with 1 if a callback trapped."
    })
@SuppressWarnings("NullAway.Init")
final class ModuleRunCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private InputOptions inputOptions;

  @Parameters(paramLabel = "FILE", description = "A .wasm, .wat or .js file.")
  private Path moduleFile;

  @Option(
      names = "--input",
      required = true,
      paramLabel = "FILE",
      description = "Messages as for 'pawl send', or - for standard input.")
  private Path inputFile;

  @Option(
      names = "--start-time",
      paramLabel = "TIME",
      description =
          "The simulated clock's first value, such as 2026-01-01T00:00:00Z (default: now).")
  private @Nullable Instant startTime;

  @Option(
      names = "--time-field",
      paramLabel = "NAME",
      description =
          "Sorts the messages by the time in this column, field or path of fields, and runs each at that time.")
  private @Nullable String timeField;

  @Option(
      names = "--state",
      paramLabel = "FILE",
      description = "Starts from these instances, as 'pawl instance list --json' prints them.")
  private @Nullable Path stateFile;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How far the clock advances after each message (default: 0.001s).")
  private Duration interval = Duration.ofMillis(1);

  @Option(
      names = "--advance",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How much further it advances at the end, to fire timers (default: 0s).")
  private Duration finalAdvance = Duration.ZERO;

  @Option(names = "--config", paramLabel = "FILE", description = "The module's configuration.")
  private @Nullable Path configFile;

  @Option(
      names = "--warm-up",
      paramLabel = "FILE",
      description = "Messages that run once before the module's image is taken, with no effect.")
  private @Nullable Path warmUpFile;

  @Option(names = "--seed", paramLabel = "N", description = "Seeds random_u64 (default: 0).")
  private long seed;

  @Option(names = "--json", description = "Prints JSON, one object per line.")
  private boolean printsJson;

  @Override
  public Integer call() throws IOException {
    if (interval.isNegative() || finalAdvance.isNegative()) {
      throw new ParameterException(
          spec.commandLine(), "--interval and --advance must not be negative");
    }
    if (timeField != null
        && (startTime != null
            || spec.commandLine().getParseResult().hasMatchedOption("--interval"))) {
      throw new ParameterException(
          spec.commandLine(), "--time-field replaces --start-time and --interval");
    }
    Printer printer = Printer.create(spec.commandLine().getOut(), printsJson);
    ModuleRunReport report = new ModuleRunReport(printer);
    WasmRuntime runtime = new WasmRuntime();
    ModuleRunner runner =
        new ModuleRunner(loadModule(runtime), runtime.createExecutor(), seed, report);
    if (stateFile != null) {
      try (InputStream input = Files.newInputStream(stateFile)) {
        InstanceStateReader.readInstances(input, runner::putInstance);
      }
    }
    try (RowReader reader = inputOptions.open(inputFile, /* mayGrow= */ false)) {
      InputOptions.reportTitles(reader, spec.commandLine().getErr());
      if (timeField == null) {
        runner.startClock((startTime == null ? Instant.now() : startTime).toEpochMilli());
        for (InputRow row = reader.readRow(); row != null; row = reader.readRow()) {
          runner.deliverMessage(row);
          runner.advanceClock(interval.toMillis());
          printer.flush();
        }
      } else {
        for (RecordedTimes.TimedRow timed : new RecordedTimes(timeField).readSortedRows(reader)) {
          runner.advanceClockTo(timed.timeMillis());
          runner.deliverMessage(timed.row());
        }
      }
    }
    runner.advanceClock(finalAdvance.toMillis());
    runner.convertIdleInstances();
    runner.getInstancesByKey().forEach(report::printInstance);
    report.printSummary();
    printer.flush();
    if (report.getTrapCount() == 0) {
      return ExitCode.OK;
    }
    spec.commandLine()
        .getErr()
        .println("error: " + report.getTrapCount() + " of the callbacks trapped");
    return ExitCode.SOFTWARE;
  }

  private GuestModule loadModule(WasmRuntime runtime) throws IOException {
    try {
      return runtime.load(
          ModuleFiles.readBinary(moduleFile, warmUpFile, inputOptions),
          ExecutionLevel.CURRENT,
          configFile == null ? Bytes.EMPTY : ModuleFiles.readConfig(configFile));
    } catch (InvalidModuleException e) {
      throw new PawlException(ErrorCode.INVALID_MODULE, moduleFile + ": " + e.getMessage());
    }
  }
}
