package dev.pawl.control.service;

import dev.pawl.control.catalog.Assignment;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row.LossesRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.revisions.PartitionPoller;
import dev.pawl.control.revisions.RevisionBarrier;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.PartitionRequest.CheckLosses;
import dev.pawl.protocol.PartitionRequest.LossReport;
import dev.pawl.protocol.PartitionRequest.Pipeline;
import dev.pawl.protocol.values.CatalogLoss;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.PartitionLoss;
import dev.pawl.protocol.values.PartitionLoss.Stage;
import dev.pawl.protocol.values.Removal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the pipelines that a loss of data has left inconsistent, and repeats the removals that it
 * has undone, during one term of the catalog's leader. Each round asks every partition, and commits
 * one step:
 *
 * <ol>
 *   <li>The positions that a partition has skipped in a new history epoch.
 *   <li>The {@link UndoneRemovals}, and a hold of all streams that are connected to a trace of
 *       those positions, or of a stream that the catalog has lost.
 *   <li>Once a round finds nothing more, and so every hold is in force, that the loss is checked.
 * </ol>
 */
final class LossChecker {
  private static final Logger LOG = LoggerFactory.getLogger(LossChecker.class);
  private static final long INTERVAL_MILLIS = 250;

  /** After a loss of the catalog, partitions wait this long for the reports of the slower ones. */
  private static final long REPORT_TIMEOUT_MILLIS = 15_000;

  private final CatalogWriter writer;
  private final Timers timers;
  private final PartitionPoller poller;
  private long reportDeadlineMillis = Long.MAX_VALUE;
  private boolean isRequested;
  private boolean isRoundRunning;

  LossChecker(CatalogWriter writer, Timers timers, PartitionPoller poller) {
    this.writer = writer;
    this.timers = timers;
    this.poller = poller;
    startRoundIfDue();
    timers.repeatWhile(INTERVAL_MILLIS, writer::isOpen, this::startRoundIfDue);
  }

  /** A partition's leader has reported a history epoch that its catalog lacks. */
  void requestRound() {
    isRequested = true;
    startRoundIfDue();
  }

  private void startRoundIfDue() {
    Catalog catalog = writer.getCatalog();
    List<PartitionLoss> losses = catalog.getLosses();
    if (isRoundRunning || !catalog.isEnabled(ClusterFeature.INCARNATIONS)) {
      return;
    } else if (losses.isEmpty()
        && catalog.getAssignments().stream().skip(1).allMatch(Assignment::isNew)) {
      recordBaseline(Map.of());
    } else if (isRequested || losses.isEmpty() || !catalog.areLossesChecked()) {
      isRequested = false;
      isRoundRunning = true;
      Round round = new Round();
      writer.afterCommit(
          () ->
              poller.poll(
                  catalog.getPartitions(),
                  new CheckLosses(catalog.getRevision()),
                  RevisionBarrier.HEDGE_INTERVAL_MILLIS,
                  RevisionBarrier.TIMEOUT_MILLIS,
                  round::onReport,
                  silentPartitions -> finishRound(round, silentPartitions.isEmpty())));
    }
  }

  private void finishRound(Round round, boolean isComplete) {
    isRoundRunning = false;
    List<PartitionLoss> losses = writer.getCatalog().getLosses();
    if (losses.isEmpty()) {
      recordBaseline(round.lossesByPartition);
      return;
    }
    long version = writer.getCatalog().getVersion();
    holdStreams(round.findConnectedStreamIds());
    CatalogLoss catalogLoss = writer.getCatalog().findCatalogLoss();
    if (catalogLoss != null) {
      repeatRemovals(round, catalogLoss);
    }
    // A change is in force only once a further round has logged its revision.
    boolean hasChanged = writer.getCatalog().getVersion() != version;
    Stage reachedStage = isComplete ? Stage.CHECKED : Stage.PARTLY_CHECKED;
    List<PartitionLoss> next = new ArrayList<>();
    for (PartitionLoss known : losses) {
      next.add(computeNextLoss(round, next.size() + 1, known, hasChanged ? null : reachedStage));
    }
    CatalogLoss nextCatalogLoss =
        catalogLoss == null || hasChanged
            ? catalogLoss
            : computeNextLoss(round, catalogLoss, isComplete);
    if (!next.equals(losses) || !Objects.equals(nextCatalogLoss, catalogLoss)) {
      writer.update(
          transaction ->
              transaction.put(new LossesRow(next, transaction.getVersion(), nextCatalogLoss)));
    }
    if (writer.getCatalog().getVersion() != version) {
      startRoundIfDue();
    }
  }

  /** {@code reachedStage} is null if the round has changed something, and so proves nothing. */
  private PartitionLoss computeNextLoss(
      Round round, int partition, PartitionLoss known, @Nullable Stage reachedStage) {
    PartitionLoss reported = round.lossesByPartition.getOrDefault(partition, known);
    if (reported.historyEpoch() != known.historyEpoch()) {
      List<PartitionLoss.Range> earlier = known.isChecked() ? List.of() : known.lostPositions();
      return new PartitionLoss(
          reported.historyEpoch(),
          Stream.concat(earlier.stream(), reported.lostPositions().stream()).toList(),
          Stage.UNCHECKED);
    }
    return known.isChecked() || reachedStage == null
        ? known
        : new PartitionLoss(known.historyEpoch(), known.lostPositions(), reachedStage);
  }

  private @Nullable CatalogLoss computeNextLoss(
      Round round, CatalogLoss known, boolean isComplete) {
    long nowMillis = timers.getMonotonicMillis();
    if (!round.lossesByPartition.isEmpty()) {
      reportDeadlineMillis = Math.min(reportDeadlineMillis, nowMillis + REPORT_TIMEOUT_MILLIS);
    }
    if (isComplete) {
      return null;
    }
    return nowMillis < reportDeadlineMillis ? known : known.withStage(Stage.PARTLY_CHECKED);
  }

  /** A stream that has taken messages since a partial check is held instead of removed. */
  private void repeatRemovals(Round round, CatalogLoss catalogLoss) {
    UndoneRemovals removals = new UndoneRemovals(writer, round.removals);
    removals.revokeTokens();
    if (catalogLoss.stage() == Stage.UNCHECKED) {
      removals.removeObjects();
    } else {
      holdStreams(removals.listAffectedStreamIds());
    }
  }

  /** The pipelines have continued since the losses before cluster version 4, so none is held. */
  private void recordBaseline(Map<Integer, PartitionLoss> reportedByPartition) {
    int partitionCount = writer.getCatalog().getPartitionCount();
    List<PartitionLoss> losses =
        new ArrayList<>(Collections.nCopies(partitionCount, PartitionLoss.createChecked(0)));
    reportedByPartition.forEach(
        (partition, loss) ->
            losses.set(partition - 1, PartitionLoss.createChecked(loss.historyEpoch())));
    writer.update(
        transaction -> transaction.put(new LossesRow(losses, transaction.getVersion(), null)));
  }

  private void holdStreams(Collection<Integer> streamIds) {
    Transaction transaction = new Transaction(writer.getCatalog());
    for (int streamId : streamIds) {
      StreamRow stream = transaction.getCatalog().findStreamRow(streamId);
      if (stream != null && !stream.definition().isHeldAfterLoss()) {
        LOG.warn(
            "Holding stream {}/{}, because a loss of data has left it or its pipeline inconsistent",
            stream.definition().tenant(),
            stream.definition().name());
        transaction.put(new StreamRow(stream.definition().withHoldAfterLoss(true)));
      }
      if (transaction.getSizeBytes() > Transaction.MAX_BYTES / 2) {
        writer.propose(transaction);
        transaction = new Transaction(writer.getCatalog());
      }
    }
    writer.propose(transaction);
  }

  /** The sum of the partitions' reports. */
  private static final class Round {
    final Map<Integer, PartitionLoss> lossesByPartition = new HashMap<>();
    final Set<Removal> removals = new LinkedHashSet<>();
    private final Map<Integer, Set<Integer>> neighborIdsByStreamId = new HashMap<>();
    private final Set<Integer> brokenStreamIds = new TreeSet<>();

    void onReport(int partition, LossReport report) {
      lossesByPartition.put(
          partition,
          new PartitionLoss(report.historyEpoch(), report.lostPositions(), Stage.UNCHECKED));
      for (Pipeline pipeline : report.pipelines()) {
        getNeighborIds(pipeline.sendingStreamId()).add(pipeline.destinationStreamId());
        getNeighborIds(pipeline.destinationStreamId()).add(pipeline.sendingStreamId());
      }
      removals.addAll(report.removals());
      report.brokenPipelines().forEach(it -> brokenStreamIds.add(it.sendingStreamId()));
    }

    /** Returns the streams that forwarding connects to a broken pipeline, in either direction. */
    Set<Integer> findConnectedStreamIds() {
      Set<Integer> connectedIds = new TreeSet<>(brokenStreamIds);
      for (Deque<Integer> unvisited = new ArrayDeque<>(connectedIds); !unvisited.isEmpty(); ) {
        for (int neighborId : getNeighborIds(unvisited.remove())) {
          if (connectedIds.add(neighborId)) {
            unvisited.add(neighborId);
          }
        }
      }
      return connectedIds;
    }

    private Set<Integer> getNeighborIds(int streamId) {
      return neighborIdsByStreamId.computeIfAbsent(streamId, _ -> new HashSet<>());
    }
  }
}
