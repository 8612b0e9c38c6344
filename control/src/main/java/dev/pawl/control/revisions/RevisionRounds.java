package dev.pawl.control.revisions;

import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The two-phase change of a stream's modules, on the catalog's leader. One round runs at a time,
 * and serves every request that arrived during the round before it:
 *
 * <ol>
 *   <li>Commit a revision in which the streams are held.
 *   <li>Wait until every partition has logged that revision, and then for the checks that changes
 *       need.
 *   <li>Commit the changes, or drop them after a timeout, and release the streams.
 * </ol>
 *
 * <p>The changes are only in this leader's memory, so the next leader aborts by releasing.
 */
public final class RevisionRounds {
  /** Reads a held stream, and then passes {@code onChecked} the action that decides the change. */
  public interface Check {
    void start(Consumer<Runnable> onChecked);
  }

  private record HeldChange(int streamId, Consumer<Failure> onFailure, Check check) {}

  private final CatalogWriter writer;
  private final RevisionBarrier barrier;
  private List<HeldChange> next = new ArrayList<>();
  private @Nullable List<HeldChange> running;

  public RevisionRounds(CatalogWriter writer, RevisionBarrier barrier) {
    this.writer = writer;
    this.barrier = barrier;
    setHold(
        writer.getCatalog().getStreams().stream().map(stream -> stream.definition().id()).toList(),
        false);
  }

  /** Runs {@code onHeld} while no partition can work on the stream, or else {@code onFailure}. */
  public void changeWhileHeld(int streamId, Consumer<Failure> onFailure, Runnable onHeld) {
    checkWhileHeld(streamId, onFailure, onChecked -> onChecked.accept(onHeld));
  }

  /** Like {@link #changeWhileHeld}, for a change that first reads the held stream. */
  public void checkWhileHeld(int streamId, Consumer<Failure> onFailure, Check check) {
    next.add(new HeldChange(streamId, onFailure, check));
    startRound();
  }

  /** Answers every request that is still waiting, when the term has ended. */
  public void close() {
    if (running != null) {
      next.addAll(running);
    }
    next.forEach(change -> change.onFailure().accept(CatalogWriter.NOT_LEADER));
  }

  private void startRound() {
    if (running != null || next.isEmpty()) {
      return;
    }
    List<HeldChange> round = next;
    running = round;
    next = new ArrayList<>();
    setHold(getStreamIds(round), true);
    long revision = writer.getCatalog().getRevision();
    writer.afterCommit(() -> barrier.await(revision, lagging -> decideRound(round, lagging)));
  }

  private void decideRound(List<HeldChange> round, Set<Integer> laggingPartitions) {
    if (laggingPartitions.isEmpty()) {
      List<Runnable> decisions = new ArrayList<>();
      Consumer<Runnable> onChecked =
          decision -> {
            decisions.add(decision);
            if (decisions.size() == round.size()) {
              decisions.forEach(Runnable::run);
              finishRound(round);
            }
          };
      round.forEach(change -> change.check().start(onChecked));
    } else {
      Failure failure = createLagFailure(laggingPartitions);
      round.forEach(change -> change.onFailure().accept(failure));
      finishRound(round);
    }
  }

  private void finishRound(List<HeldChange> round) {
    setHold(getStreamIds(round), false);
    // The next round waits for the release to commit, so that partitions see it.
    running = List.of();
    writer.afterCommit(
        () -> {
          running = null;
          startRound();
        });
  }

  /** Uses as many transactions as the size of the streams' rows requires. */
  private void setHold(List<Integer> streamIds, boolean isHeld) {
    Transaction transaction = new Transaction(writer.getCatalog());
    for (int streamId : streamIds) {
      StreamRow stream = transaction.getCatalog().findStreamRow(streamId);
      if (stream != null && stream.definition().isHeld() != isHeld) {
        transaction.put(stream.withHold(isHeld));
      }
      if (transaction.getSizeBytes() > Transaction.MAX_BYTES / 2) {
        writer.propose(transaction);
        transaction = new Transaction(writer.getCatalog());
      }
    }
    writer.propose(transaction);
  }

  public static Failure createLagFailure(Set<Integer> laggingPartitions) {
    return Failure.of(
        ErrorCode.UNAVAILABLE,
        "nothing was changed: " + RevisionBarrier.describeLag(laggingPartitions));
  }

  private static List<Integer> getStreamIds(List<HeldChange> round) {
    return round.stream().map(HeldChange::streamId).toList();
  }
}
