package dev.pawl.server.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.protocol.Ledger;
import dev.pawl.protocol.PartitionRequest.BacktestFinding;
import dev.pawl.protocol.PartitionRequest.BacktestPage;
import dev.pawl.protocol.PartitionRequest.Destination;
import dev.pawl.protocol.PartitionRequest.OutputDifference;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayStep;
import dev.pawl.protocol.PartitionRequest.StepDetails;
import dev.pawl.protocol.PartitionRequest.StepOutput;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.ConnectorBinding;
import dev.pawl.protocol.wire.Bytes;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Empties the key and the payload of forwarded messages to erased keys, in what a replay or a
 * backtest shows of their sender. The sender's partition has no record of such an erasure, so the
 * catalog's {@link Ledger} decides.
 */
record ErasedDestinations(Catalog catalog, String tenant) {
  /** More than a partition's time may be ahead of the catalog's. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 10_000;

  static boolean hasDestination(BacktestPage page) {
    return page.findings().stream()
        .anyMatch(it -> it instanceof OutputDifference output && output.destination() != null);
  }

  static boolean hasDestination(Replay replay) {
    return replay.steps().stream()
        .flatMap(
            step -> step.details() == null ? Stream.empty() : step.details().outputs().stream())
        .anyMatch(output -> output.destination() != null);
  }

  BacktestPage redactPage(BacktestPage page) {
    List<BacktestFinding> findings = page.findings().stream().map(this::redactFinding).toList();
    return new BacktestPage(findings, page.counts(), page.needsCode(), page.nextPageToken());
  }

  private BacktestFinding redactFinding(BacktestFinding finding) {
    if (!(finding instanceof OutputDifference it)) {
      return finding;
    }
    Destination redacted = redactIfErased(it.destination(), it.timeMillis());
    return redacted == null
        ? finding
        : new OutputDifference(
            it.key(), it.timeMillis(), it.callback(), it.isAdded(), Bytes.EMPTY, redacted);
  }

  Replay redactReplay(Replay replay) {
    return new Replay(
        replay.isFromCreation(),
        replay.stepCount(),
        replay.steps().stream().map(this::redactStep).toList(),
        replay.replayedState(),
        replay.storedState(),
        replay.isMatch(),
        replay.skippedCount(),
        replay.isUnfinished(),
        replay.origin());
  }

  private ReplayStep redactStep(ReplayStep step) {
    StepDetails details = step.details();
    if (details == null) {
      return step;
    }
    List<StepOutput> outputs =
        details.outputs().stream().map(it -> redactOutput(it, step.timeMillis())).toList();
    return new ReplayStep(
        step.callback(),
        step.argument(),
        step.timeMillis(),
        step.moduleVersion(),
        step.input(),
        step.stateSize(),
        step.outputCount(),
        step.trap(),
        step.isMatch(),
        new StepDetails(details.state(), details.timers(), outputs, details.logLines()));
  }

  private StepOutput redactOutput(StepOutput output, long sentMillis) {
    Destination redacted = redactIfErased(output.destination(), sentMillis);
    return redacted == null ? output : new StepOutput(Bytes.EMPTY, redacted);
  }

  /** Returns null unless the key may have been erased since {@code sentMillis}. */
  private @Nullable Destination redactIfErased(@Nullable Destination destination, long sentMillis) {
    return destination != null
            && findErasureMillis(destination) >= sentMillis - MAX_CLOCK_SKEW_MILLIS
        ? new Destination(destination.stream(), "")
        : null;
  }

  /** Returns the latest time at which the key may have been erased, or {@link Long#MIN_VALUE}. */
  private long findErasureMillis(Destination destination) {
    StreamDefinition stream = catalog.findStream(tenant, destination.stream());
    if (stream == null) {
      return Long.MAX_VALUE; // The removal of a stream erases all of its keys.
    }
    byte[] key = destination.key().getBytes(UTF_8);
    Ledger.KeyDigest digest = Ledger.KeyDigest.compute(catalog.getPartitioner(), stream.id(), key);
    if (catalog.findLedgerEntry(digest.getEntryKey()) instanceof Ledger.ErasedKey erased) {
      return erased.timeMillis();
    }
    int bucket = Ledger.Eviction.getBucket(ConnectorBinding.hashName(tenant));
    return catalog.findLedgerEntry(new Ledger.Eviction(bucket, 0, 0).getKey())
            instanceof Ledger.Eviction eviction
        ? eviction.timeMillis()
        : Long.MIN_VALUE;
  }
}
