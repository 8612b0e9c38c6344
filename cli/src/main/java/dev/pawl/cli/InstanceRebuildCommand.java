package dev.pawl.cli;

import dev.pawl.cli.options.StartTimeConverter;
import dev.pawl.cli.terminal.BulkErrors;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.cli.terminal.Progress;
import dev.pawl.cli.terminal.TerminalText;
import dev.pawl.client.Admin;
import dev.pawl.client.ModuleStats;
import dev.pawl.client.PawlClient;
import dev.pawl.client.RebuildSummary;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.NotRebuilt;
import dev.pawl.protocol.PartitionRequest.RebuildConfig;
import dev.pawl.protocol.PartitionRequest.RebuildResult;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.server.rendering.Rows;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "rebuild",
    description =
        "Recomputes states from their retained inputs and dead letters with the current version, and emits nothing.")
final class InstanceRebuildCommand extends InstanceCommand.OneOrAllInstances {
  @Option(names = "--dry-run", description = "Shows what would change, and replaces nothing.")
  private boolean isDryRun;

  @Option(
      names = "--config",
      paramLabel = "recorded|current",
      description =
          "Runs each input with the configuration that it had, or with the current one. Required if they differ.")
  private @Nullable String configName;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = StartTimeConverter.class,
      description =
          "Starts from the state at this instant, or this long ago (default: the last creation, reset or put).")
  private @Nullable Instant since;

  private RebuildConfig config = RebuildConfig.UNSPECIFIED;

  private final SequencedSet<ErrorCode> errorCodes = new LinkedHashSet<>();

  @Override
  public void validateArguments() {
    if (selectsAll == (key != null)) {
      throw createUsageError("Specify either KEY or --all");
    }
    config =
        RebuildConfig.parse(configName)
            .orElseThrow(() -> createUsageError("--config must be recorded or current"));
  }

  @Override
  public void run(PawlClient client, Printer printer) {
    Admin admin = client.getAdmin();
    if (key == null) {
      reportSummary(rebuildAll(admin, printer), printer);
    } else {
      printer.printRecord(
          Rows.describeRebuilt(
              admin.rebuildInstance(
                  name.tenant(), name.stream(), name.module(), key, isDryRun, config, since)));
    }
  }

  private RebuildSummary rebuildAll(Admin admin, Printer printer) {
    long totalCount =
        admin.getModuleStats(name.tenant(), name.stream(), name.module()).versions().stream()
            .mapToLong(ModuleStats.VersionStats::instanceCount)
            .sum();
    AtomicLong doneCount = new AtomicLong();
    Supplier<String> status = () -> Progress.formatBar(doneCount.get(), totalCount, "instances");
    try (Progress progress =
        isDryRun ? Progress.startBesideRows(getErr(), status) : Progress.start(getErr(), status)) {
      return admin.rebuildInstances(
          name.tenant(),
          name.stream(),
          name.module(),
          isDryRun,
          config,
          since,
          result -> {
            doneCount.incrementAndGet();
            reportResult(result, printer, progress);
          });
    }
  }

  private void reportResult(RebuildResult result, Printer printer, Progress progress) {
    if (result instanceof Rebuilt rebuilt
        && isDryRun
        && (rebuilt.isChanged() || rebuilt.removedDeadLetterCount() > 0)) {
      printer.printRow(Rows.describeRebuilt(rebuilt));
    } else if (result instanceof NotRebuilt refusal && !refusal.isAborted()) {
      Failure failure = refusal.failure();
      progress.printLine(
          TerminalText.escape(refusal.key() + ": " + failure.code() + ": " + failure.message()));
      errorCodes.add(failure.code());
    }
  }

  private void reportSummary(RebuildSummary summary, Printer printer) {
    String sentence =
        isDryRun
            ? "A rebuild would change %,d of %,d instances of %s."
                .formatted(summary.changedCount(), summary.rebuiltCount(), name)
            : "Rebuilt %,d instances of %s, of which %,d changed."
                .formatted(summary.rebuiltCount(), name, summary.changedCount());
    if (summary.removedDeadLetterCount() > 0) {
      sentence +=
          " It %s %,d dead letters, with no output."
              .formatted(
                  isDryRun ? "would apply and remove" : "applied and removed",
                  summary.removedDeadLetterCount());
    }
    if (summary.skippedCount() > 0) {
      sentence +=
          " It skipped %,d dead letters that still trap, or timers that were not due."
              .formatted(summary.skippedCount());
    }
    if (summary.abortedCount() > 0) {
      sentence +=
          " Another %,d were reset, deleted or replaced meanwhile."
              .formatted(summary.abortedCount());
    }
    printer.flush();
    printer.printOutcome(sentence, Rows.describeRebuildSummary(summary));
    if (!errorCodes.isEmpty()) {
      throw BulkErrors.createError(
          errorCodes,
          !isDryRun && summary.rebuiltCount() > 0,
          "%,d instances could not be rebuilt".formatted(summary.failedCount()));
    }
  }
}
