package dev.pawl.engine.history;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.schedule.Task;
import dev.pawl.protocol.PartitionRequest.BacktestCounts;
import dev.pawl.protocol.PartitionRequest.BacktestFinding;
import dev.pawl.protocol.PartitionRequest.BacktestPage;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.api.GuestModule;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** One client's backtest in one partition. It fills pages from its {@link BacktestBatch}es. */
final class Backtest {
  private final Function<BacktestToken, BacktestBatch> batchFactory;
  private final List<BacktestFinding> findings = new ArrayList<>();
  private BacktestCounts counts = BacktestCounts.ZERO;
  private BacktestToken token;
  private BacktestBatch batch;
  private int pageBytes;
  private boolean isFinished;

  Backtest(BacktestToken token, Function<BacktestToken, BacktestBatch> batchFactory) {
    this.token = token;
    this.batchFactory = batchFactory;
    batch = batchFactory.apply(token);
  }

  /** Takes a step. Returns {@code DONE} once the page is full, or is the last. */
  Task.Progress runStep(ActiveStream stream, ActiveModule module, GuestModule code) {
    if (isFinished || !takeFindings()) {
      return Task.Progress.DONE;
    }
    Task.Progress progress = batch.runStep(stream, module, code);
    if (progress != Task.Progress.DONE) {
      return progress;
    }
    BacktestedInstance finished = batch.findFirstCopy();
    if (finished != null) {
      finished.getReport().markComplete();
    } else if (batch.hasOmittedKeys()) {
      batch = batchFactory.apply(token);
    } else {
      isFinished = true;
    }
    return isFinished ? Task.Progress.DONE : Task.Progress.YIELDED;
  }

  /**
   * Moves the first copy's findings to the page, and returns whether that still has room. The page
   * with a key's last finding also ends that key, so a restart from its token repeats no skip.
   */
  private boolean takeFindings() {
    BacktestedInstance copy = batch.findFirstCopy();
    if (copy == null) {
      return pageBytes < Rebuild.PAGE_BYTES;
    }
    while (pageBytes < Rebuild.PAGE_BYTES) {
      BacktestFinding finding = batch.pollFinding(copy);
      if (finding == null) {
        break;
      }
      findings.add(finding);
      pageBytes += finding.getSizeBytes();
      token = token.withPartialKey(copy.getKey(), copy.getReport().getReportedCount());
    }
    if (copy.getReport().isFullyReported()) {
      counts = counts.add(copy.getReport().getCounts());
      token = token.withLastKey(copy.getKey());
      batch.removeCopy(copy);
    }
    return pageBytes < Rebuild.PAGE_BYTES;
  }

  boolean hasKey(String key) {
    return batch.hasKey(key) || findings.stream().anyMatch(finding -> finding.key().equals(key));
  }

  int getPageBytes() {
    return pageBytes;
  }

  /** Returns the findings and counts since the last page. */
  BacktestPage takePage() {
    BacktestPage page =
        new BacktestPage(
            List.copyOf(findings),
            counts,
            /* needsCode= */ false,
            isFinished ? Bytes.EMPTY : token.encode());
    findings.clear();
    counts = BacktestCounts.ZERO;
    pageBytes = 0;
    return page;
  }
}
