package dev.pawl.control.revisions;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row.EnforcementRow;
import dev.pawl.control.rpc.Responder;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Brings committed changes into force on every partition and node, during one term of the catalog's
 * leader. One round runs at a time, and covers every change before it. Rounds continue, with or
 * without a waiting request, until the catalog's {@link EnforcementRow} has nothing pending.
 */
public final class RevisionPropagator {
  private static final long RETRY_INTERVAL_MILLIS = 5_000;

  private record Waiter(long version, Responder responder, Runnable onEnforced) {}

  private final CatalogWriter writer;
  private final RevisionBarrier partitions;
  private final NodeBarrier nodes;
  private final List<Waiter> waiters = new ArrayList<>();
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
   */
  public void await(long version, Responder responder, Runnable onEnforced) {
    if (version <= writer.getCatalog().getEnforcement().enforcedVersion()) {
      onEnforced.run();
    } else {
      waiters.add(new Waiter(version, responder, onEnforced));
      startRound();
    }
  }

  /** Answers every request that is still waiting, when the term has ended. */
  public void close() {
    removeWaiters(Long.MAX_VALUE, waiter -> fail(waiter, "the catalog's leader changed"));
  }

  private void startRound() {
    Catalog catalog = writer.getCatalog();
    if (isRoundRunning || !catalog.getEnforcement().isPending()) {
      return;
    }
    isRoundRunning = true;
    Round round = new Round(catalog.getVersion());
    writer.afterCommit(
        () -> {
          partitions.await(
              catalog.getRevision(), ids -> round.onBarrierDone(ids, RevisionBarrier::describeLag));
          nodes.await(
              catalog.getVersion(), ids -> round.onBarrierDone(ids, NodeBarrier::describeLag));
        });
  }

  private void finishRound(long version, List<String> lags) {
    isRoundRunning = false;
    if (lags.isEmpty()) {
      long requiredVersion = writer.getCatalog().getEnforcement().requiredVersion();
      writer.update(transaction -> transaction.put(new EnforcementRow(requiredVersion, version)));
      removeWaiters(version, waiter -> waiter.onEnforced().run());
    } else {
      String reason = String.join("; ", lags);
      removeWaiters(version, waiter -> fail(waiter, reason));
    }
    if (!waiters.isEmpty()) {
      startRound();
    }
  }

  private void removeWaiters(long throughVersion, Consumer<Waiter> action) {
    List<Waiter> removed =
        waiters.stream().filter(waiter -> waiter.version() <= throughVersion).toList();
    waiters.removeIf(waiter -> waiter.version() <= throughVersion);
    removed.forEach(action);
  }

  private static void fail(Waiter waiter, String reason) {
    waiter
        .responder()
        .fail(
            ErrorCode.OUTCOME_UNKNOWN,
            "this change, or an earlier one, is committed but not yet in force everywhere, and the"
                + " cluster finishes it by itself: "
                + reason);
  }

  private final class Round {
    private final long version;
    private final List<String> lags = new ArrayList<>();
    private int remainingBarrierCount = 2;

    Round(long version) {
      this.version = version;
    }

    void onBarrierDone(Set<Integer> laggingIds, Function<Set<Integer>, String> describeLag) {
      if (!laggingIds.isEmpty()) {
        lags.add(describeLag.apply(laggingIds));
      }
      if (--remainingBarrierCount == 0) {
        finishRound(version, lags);
      }
    }
  }
}
