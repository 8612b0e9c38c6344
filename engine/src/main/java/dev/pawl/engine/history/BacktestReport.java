package dev.pawl.engine.history;

import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.history.copies.CallbackOutput;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.Invocation;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.BacktestCounts;
import dev.pawl.protocol.PartitionRequest.BacktestFinding;
import dev.pawl.protocol.PartitionRequest.NewTrap;
import dev.pawl.protocol.PartitionRequest.OutputDifference;
import dev.pawl.protocol.PartitionRequest.SkippedInstance;
import dev.pawl.protocol.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares one instance's callbacks in a backtest with the recorded ones. */
final class BacktestReport {
  private final String key;
  private final StreamDirectory directory;
  private final Deque<BacktestFinding> findings = new ArrayDeque<>(0);
  private long findingCount;
  private long omittedCount;
  private int sizeBytes;
  private long inputCount;
  private long unchangedCount;
  private long addedCount;
  private long removedCount;
  private long trapCount;
  private long recordedTrapCount;
  private long totalFuel;
  private long maxFuel;
  private boolean isSkipped;
  private boolean isComplete;

  BacktestReport(String key, StreamDirectory directory) {
    this.key = key;
    this.directory = directory;
  }

  /** Omits the first {@code count} findings, which the client has from an earlier attempt. */
  void omitFindings(long count) {
    omittedCount = count;
  }

  /** Takes a callback that was recorded, or that the tested code has run, or both. */
  void addCallback(
      Invocation invocation,
      @Nullable RecordedCallback recorded,
      DetachedInstance.@Nullable Result result) {
    boolean wasTrapped = recorded != null && recorded.isTrapped();
    inputCount += recorded == null ? 0 : 1;
    recordedTrapCount += wasTrapped ? 1 : 0;
    if (result != null) {
      totalFuel += result.fuelUsed();
      maxFuel = Math.max(maxFuel, result.fuelUsed());
      trapCount += result.trap() == null ? 0 : 1;
      if (result.trap() != null && !wasTrapped) {
        addFinding(
            new NewTrap(
                key,
                invocation.getTimeMillis(),
                ReplayRequests.describeCallback(invocation.getCallback()),
                invocation.getInput().toByteArray(),
                result.trap()));
      }
    }
    compareOutputs(
        invocation,
        CallbackOutput.listOutputs(recorded == null ? Bytes.EMPTY : recorded.effects()),
        CallbackOutput.listOutputs(result == null ? Bytes.EMPTY : result.effects()));
  }

  private void compareOutputs(
      Invocation invocation, List<CallbackOutput> recorded, List<CallbackOutput> tested) {
    List<CallbackOutput> added = new ArrayList<>();
    for (CallbackOutput output : tested) {
      if (!recorded.remove(output)) {
        added.add(output);
      }
    }
    // A stream that was removed and created again has another id.
    added.removeIf(
        output ->
            recorded.stream()
                .filter(it -> it.hasRemovedDestination(directory) && it.hasKeyAndPayloadOf(output))
                .findFirst()
                .map(recorded::remove)
                .isPresent());
    unchangedCount += tested.size() - added.size();
    removedCount += recorded.size();
    addedCount += added.size();
    recorded.forEach(output -> addDifference(invocation, output, /* isAdded= */ false));
    added.forEach(output -> addDifference(invocation, output, /* isAdded= */ true));
  }

  private void addDifference(Invocation invocation, CallbackOutput output, boolean isAdded) {
    addFinding(
        new OutputDifference(
            key,
            invocation.getTimeMillis(),
            ReplayRequests.describeCallback(invocation.getCallback()),
            isAdded,
            output.payload().array(),
            output.findDestination(directory)));
  }

  /** Ends the report. */
  void skipInstance(Failure failure) {
    isSkipped = isComplete = true;
    omittedCount = 0;
    addFinding(new SkippedInstance(key, failure));
  }

  /** Notes that the instance has had all of its callbacks. */
  void markComplete() {
    isComplete = true;
  }

  boolean isFullyReported() {
    return isComplete && findings.isEmpty();
  }

  private void addFinding(BacktestFinding finding) {
    if (++findingCount > omittedCount) {
      findings.add(finding);
      sizeBytes += finding.getSizeBytes();
    }
  }

  /** Removes and returns the oldest finding, or returns null. */
  @Nullable BacktestFinding pollFinding() {
    BacktestFinding finding = findings.poll();
    sizeBytes -= finding == null ? 0 : finding.getSizeBytes();
    return finding;
  }

  /** Returns how many findings were polled or omitted. */
  long getReportedCount() {
    return findingCount - findings.size();
  }

  boolean isSkipped() {
    return isSkipped;
  }

  /** An instance with no input, which an erasure leaves, does not count. */
  BacktestCounts getCounts() {
    return new BacktestCounts(
        isSkipped || inputCount == 0 ? 0 : 1,
        isSkipped ? 1 : 0,
        inputCount,
        unchangedCount,
        addedCount,
        removedCount,
        trapCount,
        recordedTrapCount,
        totalFuel,
        maxFuel);
  }

  int getSizeBytes() {
    return sizeBytes;
  }
}
