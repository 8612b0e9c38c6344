package dev.pawl.verify.simulation.model;

import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.GuestOutput;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Violation;
import dev.pawl.verify.simulation.model.History.Clear;
import dev.pawl.verify.simulation.model.History.Read;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * Checks that one instance is linearizable: its reads, resets and deletes must fit between its
 * callbacks, whose order is known, each at some moment of its interval. This is the search of Wing
 * and Gong. It branches only on resets and deletes, since a read that fits can be taken at once.
 */
public final class InstanceChecker {
  private static final int CONTEXT_STEP_COUNT = 3;

  /**
   * The first {@code stepCount} steps and the set operations are linearized.
   *
   * @param isKept whether the instance exists although it is empty: a reset starts a lifetime,
   *     which the callbacks that leave the instance empty continue
   */
  private record Position(
      int stepCount, boolean isCleared, boolean isKept, BitSet reads, BitSet clears) {}

  private final InstanceId instance;
  private final List<Step> steps;
  private final List<Read> reads;
  private final List<Clear> clears;
  private final Position initial = new Position(0, false, false, new BitSet(), new BitSet());

  /** The steps that leave the instance empty, and whose generation the next step continues. */
  private final BitSet keepingSteps = new BitSet();

  private Position furthest = initial;

  public InstanceChecker(
      InstanceId instance, List<Step> steps, List<Read> reads, List<Clear> clears) {
    this.instance = instance;
    this.steps = steps;
    this.reads = reads;
    this.clears = clears;
  }

  public void checkInstance() {
    if (!findLinearization()) {
      InstanceChecker withoutReads = new InstanceChecker(instance, steps, List.of(), clears);
      throw withoutReads.findLinearization()
          ? createViolation(Invariant.LINEARIZABLE_READS)
          : withoutReads.createViolation(Invariant.P2_STATE_EQUALS_REPLAY);
    }
    checkGenerations();
    furthest = initial;
    if (!keepingSteps.isEmpty() && !findLinearization()) {
      throw createViolation(Invariant.P3_GENERATIONS_FENCE);
    }
  }

  private boolean findLinearization() {
    Set<Position> visited = new HashSet<>();
    Deque<Position> stack = new ArrayDeque<>(List.of(initial));
    while (!stack.isEmpty()) {
      Position position = takeReads(stack.pop());
      if (!visited.add(position)) {
        continue;
      }
      if (position.stepCount() >= furthest.stepCount()) {
        furthest = position;
      }
      long horizonNanos = getHorizonNanos(position);
      if (horizonNanos == Environment.NEVER) {
        return true;
      }
      for (int index : listNextClears(position, horizonNanos)) {
        BitSet taken = (BitSet) position.clears().clone();
        taken.set(index);
        stack.push(
            new Position(
                position.stepCount(),
                true,
                keepsInstance(index, position),
                position.reads(),
                taken));
      }
      if (position.stepCount() < steps.size()) {
        Step step = steps.get(position.stepCount());
        boolean isKept = position.isKept() && step.stateHash() == 0;
        if (step.interval().startNanos() <= horizonNanos
            && step.getContent().stateHash() == getStateHash(position)
            && (isKept || !keepingSteps.get(position.stepCount()))) {
          stack.push(
              new Position(
                  position.stepCount() + 1, false, isKept, position.reads(), position.clears()));
        }
      }
    }
    return false;
  }

  /**
   * Returns the indexes of the clears to try next. Trying every subset is exponential, so it omits
   * those that cannot enable another order: an empty instance needs no clear with an unknown
   * outcome except to keep it, and of the unconditional clears of one kind, the one that ends first
   * can replace any other.
   */
  private List<Integer> listNextClears(Position position, long horizonNanos) {
    boolean isEmpty = getStateHash(position) == 0;
    List<Integer> indexes = new ArrayList<>();
    Map<Boolean, Integer> unconditionalIndexesByKind = new TreeMap<>();
    BinaryOperator<Integer> firstEnding =
        BinaryOperator.minBy(
            Comparator.comparingLong(index -> clears.get(index).interval().endNanos()));
    for (int index = 0; index < clears.size(); index++) {
      Clear clear = clears.get(index);
      boolean isOptional = clear.interval().endNanos() == Environment.NEVER;
      boolean hasEffect = !isEmpty || (keepsInstance(index, position) && !position.isKept());
      if (!position.clears().get(index)
          && clear.interval().startNanos() <= horizonNanos
          && (hasEffect || !isOptional)
          && isConditionMet(clear, position)) {
        if (clear.condition() == null) {
          unconditionalIndexesByKind.merge(keepsInstance(index, position), index, firstEnding);
        } else {
          indexes.add(index);
        }
      }
    }
    indexes.addAll(unconditionalIndexesByKind.values());
    return indexes;
  }

  /** A reset differs from a delete only before one of the {@link #keepingSteps}. */
  private boolean keepsInstance(int clearIndex, Position position) {
    return clears.get(clearIndex).keepsInstance() && position.stepCount() < keepingSteps.length();
  }

  /** Reads are in order of their end, so taking one can admit only those after it. */
  private Position takeReads(Position start) {
    BitSet taken = (BitSet) start.reads().clone();
    Position position =
        new Position(start.stepCount(), start.isCleared(), start.isKept(), taken, start.clears());
    long stateHash = getStateHash(position);
    Map<Integer, Long> timers = stateHash == 0 ? Map.of() : getLastStep(position).timers();
    for (int index = taken.nextClearBit(0); index < reads.size(); index++) {
      Read read = reads.get(index);
      if (read.stateHash() == stateHash
          && (read.timers() == null || read.timers().equals(timers))
          && read.interval().startNanos() <= getHorizonNanos(position)) {
        taken.set(index);
      }
    }
    return position;
  }

  /** Returns the earliest end among the remaining operations: none that starts later is next. */
  private long getHorizonNanos(Position position) {
    long horizonNanos = Environment.NEVER;
    if (position.stepCount() < steps.size()) {
      horizonNanos = steps.get(position.stepCount()).interval().endNanos();
    }
    int readIndex = position.reads().nextClearBit(0);
    if (readIndex < reads.size()) {
      horizonNanos = Math.min(horizonNanos, reads.get(readIndex).interval().endNanos());
    }
    for (int index = 0; index < clears.size(); index++) {
      if (!position.clears().get(index)) {
        horizonNanos = Math.min(horizonNanos, clears.get(index).interval().endNanos());
      }
    }
    return horizonNanos;
  }

  /** A conditional write must not hit a lifetime that began after the state that it read. */
  private boolean isConditionMet(Clear clear, Position position) {
    Read condition = clear.condition();
    if (condition == null || getStateHash(position) == 0) {
      return true;
    }
    for (Step step : steps.subList(0, position.stepCount()).reversed()) {
      if (step.stateHash() == condition.stateHash()) {
        return true;
      }
      if (step.isCreation() || step.getContent().kind() == GuestOutput.Kind.UPGRADE) {
        break;
      }
    }
    return false;
  }

  private long getStateHash(Position position) {
    return position.isCleared() || position.stepCount() == 0
        ? 0
        : getLastStep(position).stateHash();
  }

  private Step getLastStep(Position position) {
    return steps.get(position.stepCount() - 1);
  }

  private void checkGenerations() {
    for (int index = 1; index < steps.size(); index++) {
      Step previous = steps.get(index - 1);
      Step step = steps.get(index);
      boolean mayBeKept = previous.isCreation() && previous.stateHash() == 0;
      keepingSteps.set(index - 1, mayBeKept && step.getGeneration() == previous.getGeneration());
      boolean isNewLifetime =
          (step.isCreation() && !mayBeKept)
              || step.getContent().version() != previous.getContent().version();
      Invariant.P3_GENERATIONS_FENCE.require(
          step.getGeneration() >= previous.getGeneration() + (isNewLifetime ? 1 : 0),
          "the generation of%n%s%nis too low after%n%s",
          step,
          previous);
    }
    for (Read read : reads) {
      if (read.generation() == 0) {
        continue;
      }
      for (Step step : steps) {
        boolean isStale =
            step.interval().precedes(read.interval()) && read.generation() < step.getGeneration();
        boolean isFenced =
            read.interval().precedes(step.interval()) && step.getGeneration() < read.generation();
        if (isStale || isFenced) {
          throw Invariant.P3_GENERATIONS_FENCE.createViolation(
              "the generation decreases between%n%s%nand%n%s", read, step);
        }
      }
    }
  }

  private Violation createViolation(Invariant invariant) {
    int stepCount = furthest.stepCount();
    List<Object> context = new ArrayList<>();
    context.addAll(
        steps.subList(
            Math.max(0, stepCount - CONTEXT_STEP_COUNT),
            Math.min(steps.size(), stepCount + CONTEXT_STEP_COUNT)));
    context.addAll(clears);
    reads.stream().skip(furthest.reads().nextClearBit(0)).limit(1).forEach(context::add);
    return invariant.createViolation(
        "no order explains %s past callback %d of %d. Nearby callbacks, all resets and deletes,"
            + " and the first remaining read:%n%s",
        instance,
        stepCount,
        steps.size(),
        context.stream().map(Object::toString).collect(Collectors.joining("\n")));
  }
}
