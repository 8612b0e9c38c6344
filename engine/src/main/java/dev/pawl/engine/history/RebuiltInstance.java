package dev.pawl.engine.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.UpgradePlan;
import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.Image;
import dev.pawl.engine.log.HistoryEvent.MissingInput;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.Timers;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.RebuildConfig;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.protocol.PartitionRequest.VersionUsage;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One instance of a {@link RebuildBatch}. It decides which callbacks each recorded event needs. */
final class RebuiltInstance {
  /** Also covers the key's entries in the maps of the batch and its history. */
  private static final int OVERHEAD_BYTES = 512;

  private final String key;
  private final int version;
  private final RebuildConfig config;
  private final RecordedTimers recordedTimers = new RecordedTimers();
  private @Nullable DetachedInstance instance;
  private @Nullable Failure failure;
  private @Nullable DerivedSeeds seeds;
  private @Nullable HistoryEvent pendingEvent;

  /** The version whose layout the state has. */
  private int stateVersion;

  private int stateLayout;
  private boolean isRewound;

  /** The version whose configuration the planned callback gets. */
  private int configVersion;

  /** Of the last callback. */
  private long timeMillis;

  /** Unrecorded timers fire if they are due before this time. */
  private long horizonMillis;

  private int unrecordedFiringCount;
  private long inputCount;

  /** The entry of the last rebuild that has changed the instance, or 0. */
  private long lastChangeIndex;

  private long skippedCount;

  RebuiltInstance(String key, ActiveModule module, RebuildConfig config) {
    this.config = config;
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

  /** Takes {@link StartSearch#getTrappedTimers}, before the first event. */
  void setTrappedTimers(Set<Timer> timers) {
    if (timers.size() > StartSearch.MAX_TRAPPED_TIMER_COUNT) {
      refuse(
          ErrorCode.TOO_LARGE,
          "over %d of the instance's timers have trapped"
              .formatted(StartSearch.MAX_TRAPPED_TIMER_COUNT));
    } else {
      recordedTimers.setTrappedTimers(timers);
    }
  }

  /** Takes the result of the instance's rewind, before the first event. */
  void startFrom(Rewind rewind, ActiveModule module) {
    isRewound = true;
    PastInstance past = rewind.findResult();
    if (failure == null && past != null) {
      start(past, module);
    } else if (failure == null) {
      failure = rewind.findFailure();
    }
  }

  private void start(PastInstance past, ActiveModule module) {
    instance = new DetachedInstance(past.image().state(), past.image().timers());
    recordedTimers.setTimers(past.image().timers());
    seeds = new DerivedSeeds(past.location());
    stateVersion = past.isEmpty() ? version : past.image().moduleVersion();
    stateLayout = past.findLayout(module);
    timeMillis = past.timeMillis();
  }

  /** Takes the instance's next event. The caller then runs all of {@link #pollCallback}. */
  void addEvent(HistoryEvent event, ActiveModule module) {
    switch (event) {
      case Start first when seeds == null ->
          start(new PastInstance(first, first.location()), module);
      // A callback had deleted the instance, which the current version need not have done.
      case Start later when isRewound && later.origin() == HistoryEvent.Origin.CREATION -> {}
      case Start later when later.origin() != HistoryEvent.Origin.REBUILD ->
          refuse(
              ErrorCode.GENERATION_MISMATCH,
              "the instance was reset, deleted or replaced during the rebuild");
      case Start earlierRebuild -> {
        if (isChange(earlierRebuild)) {
          lastChangeIndex = earlierRebuild.location().entryIndex();
        }
        pendingEvent = earlierRebuild;
        horizonMillis = earlierRebuild.timeMillis();
      }
      case RecordedCallback callback -> {
        pendingEvent = callback;
        horizonMillis = callback.invocation().getTimeMillis();
      }
      case MissingInput _ -> throw new IllegalArgumentException("cannot run " + event);
    }
  }

  private static boolean isChange(Start rebuild) {
    Image replaced = rebuild.replaced();
    return replaced != null
        && (!Arrays.equals(replaced.state(), rebuild.state())
            || !toTimerSet(replaced.timers()).equals(toTimerSet(rebuild.timers())));
  }

  private static Set<Timer> toTimerSet(byte[] timers) {
    return Set.copyOf(Timers.toList(Slice.of(timers)));
  }

  boolean wasChangedAfter(long index) {
    return lastChangeIndex > index;
  }

  /** Lets time pass after the last event, and returns whether that has made a callback due. */
  boolean advanceTime(long nowMillis) {
    horizonMillis = nowMillis;
    return stateVersion != version || findDueTimer() != null;
  }

  /** Returns the next callback to run on {@link #getInstance}, or null if none is due. */
  @Nullable Invocation pollCallback(ActiveModule module) {
    if (failure != null) {
      return null;
    } else if (stateVersion != version) {
      return planConversion(module);
    }
    Timer timer = findDueTimer();
    if (timer != null) {
      return planFiring(timer, module);
    }
    HistoryEvent event = pendingEvent;
    pendingEvent = null;
    if (event instanceof RecordedCallback callback && mayHaveFiredTrappedTimer(callback)) {
      refuse(
          ErrorCode.CALLBACK_TRAPPED,
          "timer %d of the instance trapped during the rebuild; run the rebuild again"
              .formatted(callback.invocation().getArgument()));
      return null;
    } else if (event != null) {
      recordedTimers.applyEvent(event);
    }
    return event instanceof RecordedCallback callback ? planRepetition(callback, module) : null;
  }

  /** The search knows only the traps before it, so the copy may have fired a later one's timer. */
  private boolean mayHaveFiredTrappedTimer(RecordedCallback callback) {
    return unrecordedFiringCount > 0
        && callback.isTrapped()
        && isFiring(callback.invocation())
        && !recordedTimers.willTrap(callback.invocation().getArgument());
  }

  private static boolean isFiring(Invocation invocation) {
    return invocation.getCallback() == Callback.TIMER && !invocation.isResubmitted();
  }

  /** A state that was put or rewound has the layout of the version that it was on. */
  private @Nullable Invocation planConversion(ActiveModule module) {
    UpgradePlan plan = module.getUpgradePlan(version);
    UpgradePlan.Step step =
        stateLayout == VersionUsage.UNKNOWN_LAYOUT
            ? new UpgradePlan.Stay()
            : stateVersion == 0 && stateLayout == plan.getLayout(version)
                ? new UpgradePlan.Adopt(version)
                : plan.getNextStep(stateVersion, stateLayout, stateVersion);
    switch (step) {
      case UpgradePlan.Stay _ ->
          refuse(
              ErrorCode.HISTORY_EXPIRED,
              "the instance starts from a state of layout %d, which no on_upgrade converts to that of version %d"
                  .formatted(stateLayout, version));
      case UpgradePlan.Adopt(int next) -> {
        stateVersion = next;
        stateLayout = plan.getLayout(next);
      }
      case UpgradePlan.Convert(int next, int argument) -> {
        stateVersion = next;
        stateLayout = plan.getLayout(next);
        configVersion = next;
        return createInvocation(Callback.UPGRADE, argument);
      }
    }
    return pollCallback(module);
  }

  private @Nullable Timer findDueTimer() {
    boolean isFiringNext =
        pendingEvent instanceof RecordedCallback callback && isFiring(callback.invocation());
    Timer timer = recordedTimers.findUnrecordedTimer(getInstance(), isFiringNext);
    return timer != null && getFiringMillis(timer) < horizonMillis ? timer : null;
  }

  private long getFiringMillis(Timer timer) {
    return Math.max(timer.deadlineMillis(), timeMillis + 1);
  }

  private @Nullable Invocation planFiring(Timer timer, ActiveModule module) {
    if (++unrecordedFiringCount > RecordedTimers.MAX_UNRECORDED_FIRING_COUNT) {
      refuse(
          ErrorCode.TOO_LARGE,
          "version %d sets over %d timers that are not in the instance's history"
              .formatted(version, RecordedTimers.MAX_UNRECORDED_FIRING_COUNT));
      return null;
    }
    timeMillis = getFiringMillis(timer);
    return selectConfig(module, module.findVersionAt(timeMillis, version))
        ? createInvocation(Callback.TIMER, timer.id())
        : null;
  }

  private Invocation createInvocation(Callback callback, int argument) {
    return new Invocation()
        .setEvent(callback, argument, encodeKey())
        .setRecordedValues(stateVersion, timeMillis, deriveSeed());
  }

  /** A recorded firing consumes the copy's timer if that is due, or if the firing trapped. */
  private @Nullable Invocation planRepetition(RecordedCallback recorded, ActiveModule module) {
    Invocation invocation = recorded.invocation();
    if (invocation.getCallback() == Callback.UPGRADE) {
      return null; // The copy has had the layout of its version from the start.
    }
    long dueMillis = recorded.isTrapped() ? Long.MAX_VALUE : invocation.getTimeMillis();
    boolean isTimerNotDue =
        isFiring(invocation) && !getInstance().removeDueTimer(invocation.getArgument(), dueMillis);
    if (isTimerNotDue || recorded.isTrapped()) {
      skippedCount++;
      return null;
    }
    inputCount++;
    timeMillis = invocation.getTimeMillis();
    byte[] seed = invocation.getRecordedSeed();
    return selectConfig(module, invocation.getModuleVersion())
        ? invocation.setRecordedValues(version, timeMillis, seed.length == 0 ? deriveSeed() : seed)
        : null;
  }

  /**
   * Chooses the configuration of a callback that ran, or would have, on {@code recordedVersion}.
   * Returns false if it has refused the instance.
   */
  private boolean selectConfig(ActiveModule module, int recordedVersion) {
    configVersion = version;
    if (config == RebuildConfig.CURRENT || recordedVersion == version) {
      return true;
    }
    String recordedSha256 = module.findConfigSha256(recordedVersion);
    if (recordedSha256 != null && recordedSha256.equals(module.findConfigSha256(version))) {
      return true;
    } else if (config == RebuildConfig.UNSPECIFIED) {
      refuse(
          ErrorCode.CONFIRMATION_REQUIRED,
          "the instance ran on version %d, whose configuration %s; choose --config recorded or --config current"
              .formatted(
                  recordedVersion,
                  recordedSha256 == null
                      ? "is no longer retained"
                      : "differs from that of version " + version));
    } else if (recordedSha256 == null) {
      refuse(
          ErrorCode.HISTORY_EXPIRED,
          "the instance ran on version %d, whose configuration is no longer retained"
              .formatted(recordedVersion));
    }
    configVersion = recordedVersion;
    return failure == null;
  }

  void onInvalidConfig(InvalidModuleException error) {
    refuse(
        ErrorCode.INVALID_MODULE,
        "version %d does not load with the configuration of version %d: %s"
            .formatted(version, configVersion, error.getMessage()));
  }

  /** A callback that drew no random value has no recorded seed. Every rebuild derives the same. */
  private byte[] deriveSeed() {
    return requireNonNull(seeds).deriveSeed();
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

  /** Ends the rebuild of this instance. */
  private void refuse(ErrorCode code, String message) {
    failure = Failure.of(code, message);
    instance = null;
    pendingEvent = null;
  }

  @Nullable Failure findFailure() {
    return failure;
  }

  /** Describes the result, which has replaced {@code before} as {@code generation}, or would. */
  Rebuilt describeResult(
      Instance before, long generation, @Nullable String etag, boolean wasChangedEarlier) {
    Instance after =
        new Instance(
            key, generation, version, getInstance().getState(), getInstance().getTimers(), etag);
    return new Rebuilt(before, after, inputCount, skippedCount, wasChangedEarlier);
  }

  int getSizeBytes() {
    return OVERHEAD_BYTES
        + 2 * key.length()
        + recordedTimers.getSizeBytes()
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

  int getConfigVersion() {
    return configVersion;
  }

  int getVersion() {
    return version;
  }
}
