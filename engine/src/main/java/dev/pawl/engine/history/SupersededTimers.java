package dev.pawl.engine.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.log.HistoryEvent.TimerTrap;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.Retained;
import dev.pawl.engine.state.RetainedBodies.DeadLetterBody;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.replication.Replica;
import dev.pawl.sandbox.api.Callback;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out from the history whether a timer's dead letter is <em>superseded</em>: its id was set
 * again after the trap, or its instance was reset or deleted. One scan also covers the dead letters
 * that follow, since a client resubmits them in order. Their own checks read only the newer
 * entries.
 */
public final class SupersededTimers {
  private static final int PAGE_COUNT = 512;
  private static final int PAGE_BYTES = 256 << 10;
  private static final int MAX_VERDICT_COUNT = 4 * PAGE_COUNT;

  /** What the entries up to {@code checkedIndex} say about a dead letter. */
  private record Verdict(long checkedIndex, boolean isSuperseded) {}

  private record Candidate(long sequence, String key, TimerTrap trap) {
    Candidate(Retained entry, DeadLetterBody body) {
      this(entry.getSequence(), body.key(), new TimerTrap(body.argument(), body.timeMillis()));
    }
  }

  private final int partitionId;
  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final WaitingWork waiting;
  private final Map<Long, Verdict> verdictsBySequence = new HashMap<>();

  public SupersededTimers(
      int partitionId, Replica replica, PartitionState state, LeaderLog log, WaitingWork waiting) {
    this.partitionId = partitionId;
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.waiting = waiting;
  }

  /** The check of one timer's dead letter, for one request. */
  public final class Check {
    private final Candidate candidate;
    private final String moduleName;
    private final Deque<Candidate> unloaded = new ArrayDeque<>();
    private final Map<Long, TimerRewind.Target> targetsBySequence = new HashMap<>();
    private @Nullable Supplier<List<Candidate>> following;
    private @Nullable Verdict verdict;
    private boolean hasStarted;
    private boolean isReading;
    private long checkedIndex;

    public Check(Retained entry, DeadLetterBody body) {
      candidate = new Candidate(entry, body);
      moduleName = body.module();
    }

    /** Takes a step. After {@code DONE}, {@link #isSuperseded} has the answer. */
    public Task.Progress runStep(ActiveStream stream, int moduleId) {
      if (!hasStarted) {
        hasStarted = true;
        startCheck(stream.id());
      }
      if (verdict != null || isReading) {
        return isReading ? Task.Progress.BLOCKED : Task.Progress.DONE;
      } else if (following != null) {
        unloaded.addAll(following.get());
        following = null;
      }
      if (loadTimers(moduleId)) {
        isReading = true;
        continueScan(
            new TimerRewind(
                new HistoryScope(partitionId, stream, moduleId, 0),
                replica.getAppliedIndex(),
                List.copyOf(targetsBySequence.values())));
      }
      return Task.Progress.BLOCKED;
    }

    public boolean isSuperseded() {
      return verdict != null && verdict.isSuperseded();
    }

    private void startCheck(int streamId) {
      unloaded.add(candidate);
      Verdict earlier = verdictsBySequence.get(candidate.sequence());
      if (earlier != null) {
        checkedIndex = earlier.checkedIndex();
        verdict = earlier.isSuperseded() ? earlier : null;
        return;
      }
      isReading = true;
      state
          .getRetained()
          .listDeadLetters(
              streamId,
              candidate.sequence(),
              PAGE_COUNT,
              page -> readBodies(page.select(candidate.sequence(), PAGE_BYTES).entries()));
    }

    private void readBodies(List<Retained> entries) {
      state
          .getRetained()
          .readDeadLetters(
              entries,
              bodies -> {
                following = () -> selectTimers(entries, bodies.get());
                endRead();
              });
    }

    private List<Candidate> selectTimers(List<Retained> entries, List<DeadLetterBody> bodies) {
      return IntStream.range(0, entries.size())
          .filter(index -> bodies.get(index).callback() == Callback.TIMER)
          .filter(index -> bodies.get(index).module().equals(moduleName))
          .mapToObj(index -> new Candidate(entries.get(index), bodies.get(index)))
          .toList();
    }

    /** Returns false while an instance is being loaded. */
    private boolean loadTimers(int moduleId) {
      log.propose();
      unloaded.removeIf(
          next -> {
            byte[] instance =
                state.getInstances().find(moduleId, Slice.of(next.key().getBytes(UTF_8)));
            if (instance != null) {
              byte[] timers = Instances.viewTimers(instance, new Slice()).toByteArray();
              targetsBySequence.put(
                  next.sequence(),
                  new TimerRewind.Target(
                      next.key(), next.trap(), checkedIndex, replica.getAppliedIndex(), timers));
            }
            return instance != null;
          });
      return unloaded.isEmpty();
    }

    /** It goes on if the request times out, so that a repeat finds the verdict. */
    private void continueScan(TimerRewind scan) {
      scan.readMore(
          replica,
          hasEnded -> {
            if (!hasEnded && !log.isClosed()) {
              continueScan(scan);
              return;
            } else if (verdictsBySequence.size() + targetsBySequence.size() > MAX_VERDICT_COUNT) {
              verdictsBySequence.clear();
            }
            targetsBySequence.forEach(
                (sequence, target) ->
                    verdictsBySequence.put(
                        sequence, new Verdict(target.loadedIndex, target.isSuperseded())));
            verdict = verdictsBySequence.get(candidate.sequence());
            endRead();
          });
    }

    private void endRead() {
      isReading = false;
      waiting.wakeBlockedQueues();
    }
  }
}
