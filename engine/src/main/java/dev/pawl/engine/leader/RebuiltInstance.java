package dev.pawl.engine.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.MissingInput;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.SplitMix;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.sandbox.Callback;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One instance of a {@link RebuildBatch}. It decides which callbacks each recorded event needs. */
final class RebuiltInstance {
  /** Also covers the key's entries in the maps of the batch and its history. */
  private static final int OVERHEAD_BYTES = 384;

  private final String key;
  private final int version;
  private @Nullable DetachedInstance instance;
  private @Nullable Failure failure;
  private long inputCount;
  private long skippedCount;

  RebuiltInstance(String key, ActiveModule module) {
    this.key = key;
    version = getTargetVersion(module);
  }

  /** Returns false if a rollout has reached the key since this copy began. */
  boolean hasTargetVersion(ActiveModule module) {
    return version == getTargetVersion(module);
  }

  private int getTargetVersion(ActiveModule module) {
    return module.getTargetVersion(encodeKey());
  }

  /** Takes the instance's next event, and returns the callbacks to run on {@link #getInstance}. */
  List<Invocation> planCallbacks(HistoryEvent event, ActiveModule module) {
    return switch (event) {
      case Start _ when instance != null ->
          refuse(
              ErrorCode.GENERATION_MISMATCH,
              "the instance was reset, deleted or replaced during the rebuild");
      case Start start -> {
        instance = new DetachedInstance(start.state(), start.timers());
        boolean isEmpty = start.state().length + start.timers().length == 0;
        yield isEmpty ? List.of() : planConversions(start, module);
      }
      case RecordedCallback recorded ->
          // The copy has had the layout of its version from the start.
          recorded.invocation().getCallback() == Callback.UPGRADE
              ? List.of()
              : planRepetition(recorded);
      case MissingInput _ -> throw new IllegalArgumentException("cannot run " + event);
    };
  }

  /** A state that was put has the layout of the version that was current then. */
  private List<Invocation> planConversions(Start put, ActiveModule module) {
    List<Invocation> conversions = new ArrayList<>();
    for (int reached = put.moduleVersion(); reached != version; ) {
      UpgradePlan.Step step =
          module.hasVersion(reached)
              ? module.getUpgradePlan(version).getNextStep(reached, reached)
              : new UpgradePlan.Stay();
      switch (step) {
        case UpgradePlan.Stay _ -> {
          return refuse(
              ErrorCode.HISTORY_EXPIRED,
              "the instance starts from a state that was put on version %d, which no retained on_upgrade converts to version %d"
                  .formatted(put.moduleVersion(), version));
        }
        case UpgradePlan.Adopt(int next) -> reached = next;
        case UpgradePlan.Convert(int next, int previous) -> {
          conversions.add(
              new Invocation()
                  .setEvent(Callback.UPGRADE, previous, encodeKey())
                  .setRecordedValues(next, put.timeMillis(), deriveSeed(put, -next)));
          reached = next;
        }
      }
    }
    return conversions;
  }

  /** A recorded firing consumes its timer, even if it trapped, so that no timer fires again. */
  private List<Invocation> planRepetition(RecordedCallback recorded) {
    Invocation invocation = recorded.invocation();
    boolean isUnsetTimer =
        invocation.getCallback() == Callback.TIMER
            && !invocation.isResubmitted()
            && !getInstance().removeTimer(invocation.getArgument());
    if (isUnsetTimer || recorded.isTrapped()) {
      skippedCount++;
      return List.of();
    }
    inputCount++;
    long seed = invocation.getSeed() == 0 ? deriveSeed(recorded, inputCount) : invocation.getSeed();
    return List.of(invocation.setRecordedValues(version, invocation.getTimeMillis(), seed));
  }

  /** A callback that drew no random value has no recorded seed. Every rebuild derives the same. */
  private static long deriveSeed(HistoryEvent event, long ordinal) {
    long entrySeed = SplitMix.mix(event.location().entryIndex());
    return SplitMix.mix(SplitMix.mix(entrySeed + event.location().recordIndex()) + ordinal);
  }

  /** The input was acknowledged and is no dead letter, so a state without it would lose it. */
  void onTrap(Invocation invocation, String reason) {
    refuse(
        ErrorCode.CALLBACK_TRAPPED,
        "version %d traps on the instance's %s of %s: %s"
            .formatted(
                invocation.getModuleVersion(),
                ReplayRequests.describeCallback(invocation.getCallback()),
                Instant.ofEpochMilli(invocation.getTimeMillis()),
                reason));
  }

  /** Ends the rebuild of this instance, and returns that no callback is left to run. */
  private List<Invocation> refuse(ErrorCode code, String message) {
    failure = Failure.of(code, message);
    instance = null;
    return List.of();
  }

  @Nullable Failure findFailure() {
    return failure;
  }

  /** Describes the result, which has replaced {@code before} as {@code generation}, or would. */
  Rebuilt describeResult(Instance before, long generation) {
    Instance after =
        new Instance(key, generation, version, getInstance().getState(), getInstance().getTimers());
    return new Rebuilt(before, after, inputCount, skippedCount);
  }

  int getSizeBytes() {
    return OVERHEAD_BYTES
        + 2 * key.length()
        + (failure == null ? 0 : 2 * failure.message().length())
        + (instance == null ? 0 : instance.getState().length + instance.getEncodedTimers().length);
  }

  DetachedInstance getInstance() {
    return requireNonNull(instance);
  }

  String getKey() {
    return key;
  }

  Slice encodeKey() {
    return Slice.of(key.getBytes(UTF_8));
  }

  int getVersion() {
    return version;
  }
}
