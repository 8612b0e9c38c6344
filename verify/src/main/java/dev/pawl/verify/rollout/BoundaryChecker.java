package dev.pawl.verify.rollout;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.protocol.Rollout;
import dev.pawl.verify.rollout.RolloutHistory.Message;
import dev.pawl.verify.rollout.RolloutHistory.Phase;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each change of a rollout is one boundary for every key, and the same moment for all.
 * Each message must have run in a phase that explains its binary, and that is no earlier than the
 * phase of its key's previous message, or of any message that was acknowledged before it was sent.
 */
public final class BoundaryChecker {
  private static final class KeyState {
    final int percent;
    int phaseIndex;
    int layout;
    int appliedCount;

    KeyState(int keyIndex) {
      byte[] key = RolloutHistory.getKey(keyIndex).getBytes(UTF_8);
      percent = Rollout.computeKeyPercent(key, 0, key.length);
    }
  }

  private final List<Phase> phases;
  private final Map<Integer, Binary> binariesByNumber = new HashMap<>();
  private final Map<Integer, KeyState> keysByIndex = new HashMap<>();

  /** For each phase, the earliest time at which a client knew that it had begun. */
  private final long[] observedAtNanos;

  private BoundaryChecker(List<Phase> phases) {
    this.phases = phases;
    phases.forEach(phase -> binariesByNumber.put(phase.next().number(), phase.next()));
    observedAtNanos = phases.stream().mapToLong(Phase::endNanos).toArray();
  }

  /** Describes the first violation in a finished history, or returns null. */
  public static @Nullable String findViolation(RolloutHistory history) {
    BoundaryChecker checker = new BoundaryChecker(history.phases);
    for (Message message : history.messages) {
      String problem = checker.checkMessage(message);
      if (problem != null) {
        return "the message of %s from %d to %d ns, on binary %d, %s; phases %s were observed at %s"
            .formatted(
                RolloutHistory.getKey(message.keyIndex),
                message.sentAtNanos,
                message.acknowledgedAtNanos,
                message.binaryNumber,
                problem,
                history.phases,
                Arrays.toString(checker.observedAtNanos));
      }
    }
    return null;
  }

  private @Nullable String checkMessage(Message message) {
    if (message.resultCount != 1 || message.acknowledgedAtNanos == Long.MAX_VALUE) {
      return "is unacknowledged, or has " + message.resultCount + " results";
    }
    KeyState key = keysByIndex.computeIfAbsent(message.keyIndex, KeyState::new);
    Binary binary = binariesByNumber.get(message.binaryNumber);
    if (binary == null
        || message.appliedCount != (binary.alwaysTraps() ? 0 : key.appliedCount + 1)) {
      return "has the count %d after %d".formatted(message.appliedCount, key.appliedCount);
    } else if (binary.layout() < key.layout) {
      return "ran on a state of layout " + key.layout;
    }
    key.appliedCount = Math.max(key.appliedCount, message.appliedCount);
    key.layout = binary.layout();

    int firstIndex = phases.size() - 1;
    while (firstIndex > key.phaseIndex && observedAtNanos[firstIndex] >= message.sentAtNanos) {
      firstIndex--;
    }
    for (int index = firstIndex;
        index < phases.size() && phases.get(index).startNanos() <= message.acknowledgedAtNanos;
        index++) {
      if (mayRun(key, binary, index)) {
        key.phaseIndex = index;
        observedAtNanos[index] = Math.min(observedAtNanos[index], message.acknowledgedAtNanos);
        return null;
      }
    }
    return "fits no phase from index %d for a key at %d%%".formatted(firstIndex, key.percent);
  }

  /** A key stays on an aborted binary that has converted it, until a later layout reaches it. */
  private boolean mayRun(KeyState key, Binary binary, int phaseIndex) {
    Binary target = getTarget(key, phases.get(phaseIndex));
    return binary.equals(target)
        || (binary.layout() > target.layout()
            && phases.subList(0, phaseIndex).stream()
                .anyMatch(phase -> binary.equals(getTarget(key, phase))));
  }

  private static Binary getTarget(KeyState key, Phase phase) {
    return key.percent <= phase.percent() ? phase.next() : phase.previous();
  }
}
