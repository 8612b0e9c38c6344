package dev.pawl.control.service;

import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.rpc.Responder;
import dev.pawl.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The two-phase change of a stream's modules, on the catalog's leader. One round runs at a time,
 * and serves every request that arrived during the round before it:
 *
 * <ol>
 *   <li>Commit a revision in which the streams are held.
 *   <li>Wait until every partition has logged that revision.
 *   <li>Commit the changes, or drop them after a timeout, and release the streams.
 * </ol>
 *
 * <p>The changes are only in this leader's memory, so the next leader aborts by releasing.
 */
final class RevisionRounds {
  private static final int MAX_NAMED_PARTITIONS = 8;

  private record HeldChange(
      int streamId, Responder responder, Function<Transaction, Record> command) {}

  private record Waiter(Runnable onConfirmed, Consumer<String> onUnconfirmed) {}

  private record Round(List<HeldChange> changes, List<Waiter> waiters) {
    Round() {
      this(new ArrayList<>(), new ArrayList<>());
    }
  }

  private final CatalogWriter writer;
  private final RevisionBarrier barrier;
  private Round next = new Round();
  private @Nullable Round running;
  private long confirmedRevision;

  RevisionRounds(CatalogWriter writer, RevisionBarrier barrier) {
    this.writer = writer;
    this.barrier = barrier;
    setHold(
        writer.getCatalog().getStreams().stream().map(stream -> stream.definition().id()).toList(),
        false);
  }

  /**
   * Runs {@code command} and answers, once no partition can work on the stream without its result.
   */
  void changeWhileHeld(int streamId, Responder responder, Function<Transaction, Record> command) {
    next.changes().add(new HeldChange(streamId, responder, command));
    startRound();
  }

  /**
   * Waits until every partition has seen the changes so far, and holds nothing.
   *
   * @param onUnconfirmed receives the reason if they have not
   */
  void awaitPartitions(Runnable onConfirmed, Consumer<String> onUnconfirmed) {
    if (confirmedRevision == writer.getCatalog().getRevision()) {
      onConfirmed.run();
    } else {
      next.waiters().add(new Waiter(onConfirmed, onUnconfirmed));
      startRound();
    }
  }

  /** Answers every request that is still waiting, when the term has ended. */
  void close() {
    for (Round round : running == null ? List.of(next) : List.of(running, next)) {
      round.changes().forEach(change -> CatalogWriter.failAsNotLeader(change.responder()));
      round
          .waiters()
          .forEach(waiter -> waiter.onUnconfirmed().accept("the catalog's leader changed"));
    }
  }

  private void startRound() {
    if (running != null || (next.changes().isEmpty() && next.waiters().isEmpty())) {
      return;
    }
    Round round = next;
    running = round;
    next = new Round();
    setHold(getStreamIds(round), true);
    long revision = writer.getCatalog().getRevision();
    writer.afterCommit(
        () -> barrier.await(revision, missing -> decideRound(round, revision, missing)));
  }

  private void decideRound(Round round, long revision, Set<Integer> missingPartitions) {
    if (missingPartitions.isEmpty()) {
      confirmedRevision = revision;
      round.changes().forEach(change -> writer.execute(change.responder(), change.command()));
      round.waiters().forEach(waiter -> waiter.onConfirmed().run());
    } else {
      String reason =
          "%d partitions, among them %s, did not answer within %d ms; see 'pawl cluster status'"
              .formatted(
                  missingPartitions.size(),
                  missingPartitions.stream().limit(MAX_NAMED_PARTITIONS).toList(),
                  RevisionBarrier.TIMEOUT_MILLIS);
      round
          .changes()
          .forEach(
              change ->
                  change.responder().fail(ErrorCode.UNAVAILABLE, "nothing was changed: " + reason));
      round.waiters().forEach(waiter -> waiter.onUnconfirmed().accept(reason));
    }
    setHold(getStreamIds(round), false);
    // The next round waits for the release to commit, so that partitions see it.
    running = new Round();
    writer.afterCommit(
        () -> {
          running = null;
          startRound();
        });
  }

  private void setHold(List<Integer> streamIds, boolean isHeld) {
    writer.update(
        transaction -> {
          for (int streamId : streamIds) {
            StreamRow stream = transaction.getCatalog().findStreamRow(streamId);
            if (stream != null && stream.definition().isHeld() != isHeld) {
              transaction.put(stream.withHold(isHeld));
            }
          }
        });
  }

  private static List<Integer> getStreamIds(Round round) {
    return round.changes().stream().map(HeldChange::streamId).toList();
  }
}
