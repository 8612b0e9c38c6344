package dev.pawl.control.revisions;

import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * The two-phase change of a stream's modules, on the catalog's leader. A stream has one round at a
 * time, which serves every request that arrived during the round before it:
 *
 * <ol>
 *   <li>Commit a revision in which the stream is held.
 *   <li>Wait until each of its partitions has logged that revision, and then for the checks that
 *       changes need.
 *   <li>Commit the changes, or drop them after a timeout, and release the stream.
 * </ol>
 *
 * <p>The changes are only in this leader's memory, so the next leader aborts by releasing.
 */
public final class RevisionRounds {
  /** Reads a held stream, and then passes {@code onChecked} the action that decides the change. */
  public interface Check {
    void start(Consumer<Runnable> onChecked);
  }

  private record HeldChange(Consumer<Failure> onFailure, Check check) {}

  /** One request's part in the rounds of several streams. */
  private static final class JointHold {
    private final int streamCount;
    private final Consumer<Failure> onFailure;
    private final Check check;
    private final List<Consumer<Runnable>> waitingRounds = new ArrayList<>();
    private boolean isEnded;

    JointHold(int streamCount, Consumer<Failure> onFailure, Check check) {
      this.streamCount = streamCount;
      this.onFailure = onFailure;
      this.check = check;
    }

    void onHeld(Consumer<Runnable> onChecked) {
      waitingRounds.add(onChecked);
      if (isEnded) {
        releaseRounds();
      } else if (waitingRounds.size() == streamCount) {
        check.start(this::finish);
      }
    }

    void onFailed(Failure failure) {
      finish(() -> onFailure.accept(failure));
    }

    private void finish(Runnable action) {
      if (!isEnded) {
        isEnded = true;
        action.run();
        releaseRounds();
      }
    }

    private void releaseRounds() {
      while (!waitingRounds.isEmpty()) {
        waitingRounds.removeLast().accept(() -> {});
      }
    }
  }

  private final CatalogWriter writer;
  private final RevisionBarrier barrier;

  /** A stream's unanswered changes. */
  private static final class Rounds {
    List<HeldChange> running = List.of();
    List<HeldChange> next = new ArrayList<>();
  }

  private final Map<Integer, Rounds> roundsByStreamId = new LinkedHashMap<>();

  // The holds and releases that arrive during a commit share the next one, and its revision.
  private final Map<Integer, Boolean> unwrittenHolds = new LinkedHashMap<>();
  private final List<LongConsumer> holdListeners = new ArrayList<>();
  private boolean isCommitting;
  private boolean isClosed;

  public RevisionRounds(CatalogWriter writer, RevisionBarrier barrier) {
    this.writer = writer;
    this.barrier = barrier;
    writer
        .getCatalog()
        .getStreams()
        .forEach(stream -> unwrittenHolds.put(stream.definition().id(), false));
    proposeHolds();
  }

  /** Runs {@code onHeld} while no partition can work on the stream, or else {@code onFailure}. */
  public void changeWhileHeld(int streamId, Consumer<Failure> onFailure, Runnable onHeld) {
    checkWhileHeld(streamId, onFailure, onChecked -> onChecked.accept(onHeld));
  }

  /** Like {@link #changeWhileHeld}, for a change that first reads the held stream. */
  public void checkWhileHeld(int streamId, Consumer<Failure> onFailure, Check check) {
    boolean isIdle = !roundsByStreamId.containsKey(streamId);
    Rounds rounds = roundsByStreamId.computeIfAbsent(streamId, _ -> new Rounds());
    rounds.next.add(new HeldChange(onFailure, check));
    if (isIdle) {
      startRound(streamId, rounds);
    }
  }

  /**
   * Like {@link #checkWhileHeld}, for several streams, of which there is at least one. The action
   * runs at once, since the rounds end at different times. They cannot deadlock: a request joins
   * all of its rounds together, and waits only for rounds of earlier requests.
   */
  public void checkWhileAllHeld(List<Integer> streamIds, Consumer<Failure> onFailure, Check check) {
    JointHold hold = new JointHold(streamIds.size(), onFailure, check);
    streamIds.forEach(streamId -> checkWhileHeld(streamId, hold::onFailed, hold::onHeld));
  }

  /** Answers every request that is still waiting, when the term has ended. */
  public void close() {
    isClosed = true;
    roundsByStreamId.values().stream()
        .flatMap(rounds -> Stream.concat(rounds.next.stream(), rounds.running.stream()))
        .toList()
        .forEach(change -> change.onFailure().accept(CatalogWriter.NOT_LEADER));
  }

  private void startRound(int streamId, Rounds rounds) {
    if (rounds.next.isEmpty()) {
      roundsByStreamId.remove(streamId);
      return;
    }
    rounds.running = rounds.next;
    rounds.next = new ArrayList<>();
    setHold(
        streamId,
        true,
        revision ->
            barrier.await(
                revision,
                writer.getCatalog().getStreamPartitions(streamId),
                lagging -> decideRound(streamId, rounds, lagging)));
  }

  private void decideRound(int streamId, Rounds rounds, Set<Integer> laggingPartitions) {
    List<HeldChange> round = rounds.running;
    if (laggingPartitions.isEmpty()) {
      List<Runnable> decisions = new ArrayList<>();
      Consumer<Runnable> onChecked =
          decision -> {
            decisions.add(decision);
            if (decisions.size() == round.size() && !isClosed) {
              decisions.forEach(Runnable::run);
              finishRound(streamId, rounds);
            }
          };
      round.forEach(change -> change.check().start(onChecked));
    } else {
      Failure failure = createLagFailure(laggingPartitions);
      round.forEach(change -> change.onFailure().accept(failure));
      finishRound(streamId, rounds);
    }
  }

  private void finishRound(int streamId, Rounds rounds) {

    rounds.running = List.of();
    // The next round waits for the release to commit, so that partitions see it.
    setHold(streamId, false, _ -> startRound(streamId, rounds));
  }

  /** Passes {@code onCommitted} a revision that has the change. */
  private void setHold(int streamId, boolean isHeld, LongConsumer onCommitted) {
    unwrittenHolds.put(streamId, isHeld);
    holdListeners.add(onCommitted);
    commitHolds();
  }

  private void commitHolds() {
    if (isCommitting || holdListeners.isEmpty()) {
      return;
    }
    isCommitting = true;
    List<LongConsumer> listeners = List.copyOf(holdListeners);
    holdListeners.clear();
    proposeHolds();
    long revision = writer.getCatalog().getRevision();
    writer.afterCommit(
        () -> {
          listeners.forEach(listener -> listener.accept(revision));
          isCommitting = false;
          commitHolds();
        });
  }

  /** Uses as many transactions as the size of the streams' rows requires. */
  private void proposeHolds() {
    Transaction transaction = new Transaction(writer.getCatalog());
    for (Map.Entry<Integer, Boolean> hold : unwrittenHolds.entrySet()) {
      boolean isHeld = hold.getValue();
      StreamRow stream = transaction.getCatalog().findStreamRow(hold.getKey());
      if (stream != null && stream.definition().isHeld() != isHeld) {
        transaction.put(stream.withHold(isHeld));
      }
      if (transaction.getSizeBytes() > Transaction.MAX_BYTES / 2) {
        writer.propose(transaction);
        transaction = new Transaction(writer.getCatalog());
      }
    }
    unwrittenHolds.clear();
    writer.propose(transaction);
  }

  public static Failure createLagFailure(Set<Integer> laggingPartitions) {
    return Failure.of(
        ErrorCode.UNAVAILABLE,
        "nothing was changed: " + RevisionBarrier.describeLag(laggingPartitions));
  }
}
