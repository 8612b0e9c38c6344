package dev.pawl.control.revisions;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row.EnforcementRow;
import dev.pawl.control.rpc.Responder;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Brings committed changes into force on their partitions and on every node, during one term of the
 * catalog's leader. Rounds continue, with or without a waiting request, until the catalog's {@link
 * EnforcementRow} has nothing pending. A request waits only for the partitions that concern it.
 */
public final class RevisionPropagator {
  private static final long RETRY_INTERVAL_MILLIS = 5_000;

  private record NodeWait(long version, Consumer<Set<Integer>> onDone) {}

  private final CatalogWriter writer;
  private final RevisionBarrier partitions;
  private final NodeBarrier nodes;
  private final List<Responder> responders = new ArrayList<>();
  private final List<NodeWait> nodeWaits = new ArrayList<>();
  private boolean isAskingNodes;
  private boolean isRoundRunning;

  public RevisionPropagator(
      CatalogWriter writer, Timers timers, RevisionBarrier partitions, NodeBarrier nodes) {
    this.writer = writer;
    this.nodes = nodes;
    this.partitions = partitions;
    timers.repeatWhile(RETRY_INTERVAL_MILLIS, writer::isOpen, this::startRound);
  }

  /**
   * Runs {@code onEnforced} once the committed {@code version} is in force. If a round ends without
   * that, the request fails with {@link ErrorCode#OUTCOME_UNKNOWN} instead.
   *
   * @param scope the partitions that could contradict the answer, or null if any could
   */
  public void await(
      long version, @Nullable BitSet scope, Responder responder, Runnable onEnforced) {
    Catalog catalog = writer.getCatalog();
    if (version <= catalog.getEnforcement().enforcedVersion()) {
      onEnforced.run();
      return;
    }
    BitSet asked = catalog.getPendingPartitions();
    if (scope != null) {
      asked.and(scope);
    }
    responders.add(responder);
    startRound();
    awaitCatalog(
        catalog,
        asked,
        lags -> {
          responders.remove(responder);
          if (lags.isEmpty()) {
            onEnforced.run();
          } else {
            fail(responder, String.join("; ", lags));
          }
        });
  }

  /** Answers every request that is still waiting, when the term has ended. */
  public void close() {
    responders.forEach(responder -> fail(responder, "the catalog's leader changed"));
    responders.clear();
  }

  private void startRound() {
    Catalog catalog = writer.getCatalog();
    if (isRoundRunning || !catalog.getEnforcement().isPending()) {
      return;
    }
    isRoundRunning = true;
    awaitCatalog(
        catalog,
        catalog.getPendingPartitions(),
        lags -> {
          isRoundRunning = false;
          if (lags.isEmpty()) {
            EnforcementRow row =
                writer.getCatalog().getEnforcement().withEnforcedVersion(catalog.getVersion());
            writer.update(transaction -> transaction.put(row));
            if (row.isPending()) {
              startRound();
            }
          }
        });
  }

  /** Passes {@code onDone} a description of the nodes and partitions that stay behind. */
  private void awaitCatalog(Catalog catalog, BitSet asked, Consumer<List<String>> onDone) {
    Barriers barriers = new Barriers(onDone);
    writer.afterCommit(
        () -> {
          partitions.await(
              catalog.getRevision(),
              asked,
              ids -> barriers.onBarrierDone(ids, RevisionBarrier::describeLag));
          nodeWaits.add(
              new NodeWait(
                  catalog.getVersion(),
                  ids -> barriers.onBarrierDone(ids, NodeBarrier::describeLag)));
          askNodes();
        });
  }

  /** One attempt runs at a time, and serves every wait for its version or an earlier one. */
  private void askNodes() {
    if (isAskingNodes || nodeWaits.isEmpty()) {
      return;
    }
    isAskingNodes = true;
    long version = nodeWaits.stream().mapToLong(NodeWait::version).max().orElseThrow();
    nodes.await(
        version,
        laggingIds -> {
          List<NodeWait> served =
              nodeWaits.stream().filter(wait -> wait.version() <= version).toList();
          nodeWaits.removeIf(wait -> wait.version() <= version);
          served.forEach(wait -> wait.onDone().accept(laggingIds));
          isAskingNodes = false;
          askNodes();
        });
  }

  private static void fail(Responder responder, String reason) {
    responder.fail(
        ErrorCode.OUTCOME_UNKNOWN,
        "this change, or an earlier one, is committed but not yet in force everywhere, and the"
            + " cluster finishes it by itself: "
            + reason);
  }

  private static final class Barriers {
    private final Consumer<List<String>> onDone;
    private final List<String> lags = new ArrayList<>();
    private int remainingBarrierCount = 2;

    Barriers(Consumer<List<String>> onDone) {
      this.onDone = onDone;
    }

    void onBarrierDone(Set<Integer> laggingIds, Function<Set<Integer>, String> describeLag) {
      if (!laggingIds.isEmpty()) {
        lags.add(describeLag.apply(laggingIds));
      }
      if (--remainingBarrierCount == 0) {
        onDone.accept(lags);
      }
    }
  }
}
