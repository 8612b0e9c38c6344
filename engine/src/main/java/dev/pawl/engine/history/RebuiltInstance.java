package dev.pawl.engine.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.UpgradePlan;
import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.history.copies.DerivedSeeds;
import dev.pawl.engine.history.copies.PastInstance;
import dev.pawl.engine.history.copies.RecordedHolds;
import dev.pawl.engine.history.copies.RecordedTimers;
import dev.pawl.engine.history.copies.RecordedTimers.Firing;
import dev.pawl.engine.history.copies.ResolvedTraps;
import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.Image;
import dev.pawl.engine.log.HistoryEvent.Location;
import dev.pawl.engine.log.HistoryEvent.MissingInput;
import dev.pawl.engine.log.HistoryEvent.Origin;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.RebuildNote;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.Timers;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.RebuildConfig;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.protocol.PartitionRequest.VersionUsage;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One instance of a {@link RebuildBatch}. It decides which callbacks each recorded event needs. */
final class RebuiltInstance {
  /**
   * A callback of the copy.
   *
   * @param configVersion the version whose configuration it gets
   * @param recorded the callback that it repeats, or null
   */
  record Step(Invocation invocation, int configVersion, @Nullable RecordedCallback recorded) {}

  static final Failure TOO_MANY_TRAPS =
      Failure.of(
          ErrorCode.TOO_LARGE,
          "over %d of the instance's inputs have trapped; resubmit them, and choose a later time with --since"
              .formatted(ResolvedTraps.MAX_COUNT));

  /** Also covers the key's entries in the maps of the batch and its history. */
  private static final int OVERHEAD_BYTES = 512;

  private final String key;
  private final int version;
  private final RebuildConfig config;
  private final RecordedTimers recordedTimers;
  private final ResolvedTraps resolvedTraps = new ResolvedTraps();
  private final DerivedSeeds seeds;

  /** The entries after this one may have the same rebuild, by an earlier leader. */
  private final long startIndex;

  private @Nullable DetachedInstance instance;
  private @Nullable Failure failure;
  private @Nullable RecordedCallback pendingEvent;

  /** That of the first event after the starting state. */
  private @Nullable Location firstLocation;

  /** The version whose layout the state has. */
  private int stateVersion;

  private int stateLayout;
  private boolean isStarted;
  private boolean isRewound;

  /** Unrecorded timers fire if they are due before this time. */
  private long horizonMillis;

  private long firstResolvedTrapMillis = Long.MAX_VALUE;
  private long inputCount;
  private long skippedCount;
  private boolean wasChangedEarlier;
  private long earlierRemovedCount;

  /** {@code startIndex} is the partition's last entry at the rebuild's start, or 0 if unknown. */
  RebuiltInstance(
      String key, ActiveModule module, RebuildConfig config, long startIndex, RecordedHolds holds) {
    recordedTimers = new RecordedTimers(holds);
    this.config = config;
    this.key = key;
    this.startIndex = startIndex == 0 ? Long.MAX_VALUE : startIndex;
    version = getTargetVersion(module);
    seeds = new DerivedSeeds(module.getId(), key);
  }

  /** Returns false if a rollout has reached the key since this copy began. */
  boolean hasTargetVersion(ActiveModule module) {
    return version == getTargetVersion(module);
  }

  private int getTargetVersion(ActiveModule module) {
    return module.getTargetVersion(encodeKey());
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
    isStarted = true;
    stateVersion = past.isEmpty() ? version : past.image().moduleVersion();
    stateLayout = past.findLayout(module);
  }

  /** Takes the instance's next event. The caller then runs all of {@link #pollStep}. */
  void addEvent(HistoryEvent event, ActiveModule module) {
    boolean isCreation = event instanceof Start start && start.origin() == Origin.CREATION;
    if (firstLocation == null && (isStarted || isCreation)) {
      firstLocation = event.location();
    }
    switch (event) {
      case Start first when !isStarted -> start(new PastInstance(first, first.location()), module);
      // A callback had deleted the instance, which the current version need not have done.
      case Start _ when isRewound && isCreation -> {}
      case Start later when later.origin() != Origin.REBUILD ->
          refuse(
              ErrorCode.GENERATION_MISMATCH,
              "the instance was reset, deleted or replaced during the rebuild");
      case Start earlierRebuild -> addEarlierRebuild(earlierRebuild);
      case RecordedCallback callback -> {
        pendingEvent = callback;
        horizonMillis = callback.invocation().getTimeMillis();
      }
      case MissingInput _ -> throw new IllegalArgumentException("cannot run " + event);
    }
  }

  /** The copy discards the result of {@code rebuild}, and so must cover all of its inputs. */
  private void addEarlierRebuild(Start rebuild) {
    recordedTimers.setTimers(rebuild.timers());
    RebuildNote note = rebuild.note();
    if (rebuild.location().entryIndex() > startIndex) {
      wasChangedEarlier |= isChange(rebuild);
      earlierRemovedCount += note == null ? 0 : note.removedDeadLetterCount();
    }
    if (note == null) {
      return;
    } else if (note.firstLocation() != null
        && note.firstLocation().isBefore(requireNonNull(firstLocation))) {
      refuse(
          ErrorCode.GENERATION_MISMATCH,
          "the instance was rebuilt from an earlier state during the rebuild");
    } else if (!Arrays.stream(note.resolvedTrapHashes()).allMatch(resolvedTraps::remove)) {
      refuse(
          ErrorCode.CALLBACK_TRAPPED,
          "version %d traps on an input that the instance's rebuild of %s has applied"
              .formatted(version, Instant.ofEpochMilli(rebuild.timeMillis())));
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

  /** Lets time pass after the last event. The caller then runs all of {@link #pollStep}. */
  void advanceTime(long untilMillis) {
    horizonMillis = untilMillis;
  }

  /**
   * Returns the next callback to run on {@link #getInstance}, or null if none is due. As on the
   * live path, a state converts just before its first callback, and stays unconverted without one.
   */
  @Nullable Step pollStep(ActiveModule module) {
    UpgradePlan.Convert conversion = failure == null ? adoptVersions(module) : null;
    if (failure != null) {
      return null;
    }
    RecordedCallback recorded = pendingEvent;
    Firing firing = recordedTimers.findFiring(getInstance(), horizonMillis, recorded);
    if (firing != null) {
      int liveVersion = module.findVersionAt(firing.timeMillis(), version);
      return conversion == null
          ? planFiring(firing, liveVersion, module)
          : planConversion(conversion, firing.timeMillis(), liveVersion, null, module);
    } else if (recorded == null) {
      return null;
    }
    Invocation invocation = recorded.invocation();
    boolean isUpgrade = invocation.getCallback() == Callback.UPGRADE;
    if (conversion == null || isUpgrade) {
      pendingEvent = null;
      recordedTimers.applyCallback(recorded);
    }
    if (conversion != null) {
      return planConversion(
          conversion,
          invocation.getTimeMillis(),
          invocation.getModuleVersion(),
          isUpgrade ? recorded : null,
          module);
    }
    return isUpgrade ? null : planRepetition(recorded, module);
  }

  /** Passes the state to later versions of its layout. Returns the conversion that must follow. */
  private UpgradePlan.@Nullable Convert adoptVersions(ActiveModule module) {
    while (stateVersion != version) {
      UpgradePlan plan = module.getUpgradePlan(version);
      UpgradePlan.Step step =
          getInstance().isEmpty() || (stateVersion == 0 && stateLayout == plan.getLayout(version))
              ? new UpgradePlan.Adopt(version)
              : stateLayout == VersionUsage.UNKNOWN_LAYOUT
                  ? new UpgradePlan.Stay()
                  : plan.getNextStep(stateVersion, stateLayout, stateVersion);
      switch (step) {
        case UpgradePlan.Stay _ -> {
          refuse(
              ErrorCode.HISTORY_EXPIRED,
              "the instance starts from a state of layout %d, which no on_upgrade converts to that of version %d"
                  .formatted(stateLayout, version));
          return null;
        }
        case UpgradePlan.Adopt(int next) -> setStateVersion(next, module);
        case UpgradePlan.Convert conversion -> {
          return conversion;
        }
      }
    }
    return null;
  }

  private void setStateVersion(int next, ActiveModule module) {
    stateVersion = next;
    stateLayout = module.getUpgradePlan(version).getLayout(next);
  }

  /** A binary from before declared layouts may convert in several steps, with earlier versions. */
  private @Nullable Step planConversion(
      UpgradePlan.Convert conversion,
      long timeMillis,
      int liveVersion,
      @Nullable RecordedCallback recorded,
      ActiveModule module) {
    setStateVersion(conversion.version(), module);
    recordedTimers.advanceTo(timeMillis);
    Invocation invocation =
        new Invocation().setEvent(Callback.UPGRADE, conversion.argument(), encodeKey());
    return createStep(invocation, timeMillis, liveVersion, recorded, module);
  }

  private @Nullable Step planFiring(Firing firing, int liveVersion, ActiveModule module) {
    if (!recordedTimers.tryAddFiring(firing)) {
      refuse(
          ErrorCode.TOO_LARGE,
          "version %d sets over %d timers that are not in the instance's history"
              .formatted(version, RecordedTimers.MAX_UNRECORDED_FIRING_COUNT));
      return null;
    }
    Invocation invocation =
        new Invocation().setEvent(Callback.TIMER, firing.timerId(), encodeKey());
    return createStep(invocation, firing.timeMillis(), liveVersion, null, module);
  }

  private @Nullable Step planRepetition(RecordedCallback recorded, ActiveModule module) {
    Invocation invocation = recorded.invocation();
    long timeMillis = invocation.getTimeMillis();
    if (resolvedTraps.consumeResubmission(recorded)) {
      return null;
    } else if (RecordedTimers.isFiring(invocation)) {
      if (!RecordedTimers.isNextInCopy(invocation, getInstance())) {
        skippedCount++;
        addResolvedTrap(recorded);
        return null;
      }
      recordedTimers.onFiring(timeMillis);
    }
    return createStep(invocation, timeMillis, invocation.getModuleVersion(), recorded, module);
  }

  /**
   * Returns null if it has refused the instance.
   *
   * @param liveVersion the version on which the callback ran, or would have
   */
  private @Nullable Step createStep(
      Invocation invocation,
      long timeMillis,
      int liveVersion,
      @Nullable RecordedCallback recorded,
      ActiveModule module) {
    byte[] seed = recorded == null ? Bytes.EMPTY : recorded.invocation().getRecordedSeed();
    invocation.setRecordedValues(
        stateVersion, timeMillis, seed.length == 0 ? seeds.deriveSeed(timeMillis) : seed);
    int configVersion =
        stateVersion == version ? selectConfigVersion(module, liveVersion) : stateVersion;
    return failure == null ? new Step(invocation, configVersion, recorded) : null;
  }

  /** Refuses the instance if the request leaves the choice open, or the choice is not retained. */
  private int selectConfigVersion(ActiveModule module, int recordedVersion) {
    if (config == RebuildConfig.CURRENT || recordedVersion == version) {
      return version;
    }
    String recordedSha256 = module.findConfigSha256(recordedVersion);
    if (recordedSha256 != null && recordedSha256.equals(module.findConfigSha256(version))) {
      return version;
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
    return recordedVersion;
  }

  void onInvalidConfig(Step step, InvalidModuleException error) {
    refuse(
        ErrorCode.INVALID_MODULE,
        "version %d does not load with the configuration of version %d: %s"
            .formatted(version, step.configVersion(), error.getMessage()));
  }

  /** Only an input that is a dead letter may trap: a state without any other would lose it. */
  void onResult(Step step, @Nullable String trap) {
    Invocation invocation = step.invocation();
    RecordedCallback recorded =
        invocation.getCallback() == Callback.UPGRADE ? null : step.recorded();
    if (trap == null && recorded != null) {
      inputCount++;
      addResolvedTrap(recorded);
    } else if (trap != null && recorded != null && recorded.isTrapped()) {
      skippedCount++;
    } else if (trap != null) {
      refuse(
          ErrorCode.CALLBACK_TRAPPED,
          "version %d traps on the instance's %s of %s: %s"
              .formatted(
                  invocation.getModuleVersion(),
                  ReplayRequests.describeCallback(invocation.getCallback()),
                  Instant.ofEpochMilli(invocation.getTimeMillis()),
                  trap));
    }
  }

  /** Takes a recorded callback that has not trapped in the copy. */
  private void addResolvedTrap(RecordedCallback recorded) {
    if (!recorded.isTrapped()) {
      return;
    }
    firstResolvedTrapMillis =
        Math.min(firstResolvedTrapMillis, recorded.invocation().getTimeMillis());
    if (!resolvedTraps.tryAdd(recorded.invocation())) {
      refuse(TOO_MANY_TRAPS.code(), TOO_MANY_TRAPS.message());
    }
  }

  /** Returns whether the copy has resolved a dead letter's input. An older one is not its own. */
  boolean hasResolvedTrap(long inputHash, long timeMillis) {
    return timeMillis >= firstResolvedTrapMillis && resolvedTraps.getCount(inputHash) > 0;
  }

  ResolvedTraps getResolvedTraps() {
    return resolvedTraps;
  }

  @Nullable Location findFirstLocation() {
    return firstLocation;
  }

  /** Ends the rebuild of this instance. */
  private void refuse(ErrorCode code, String message) {
    failure = Failure.of(code, message);
    instance = null;
    resolvedTraps.clear();
    pendingEvent = null;
  }

  @Nullable Failure findFailure() {
    return failure;
  }

  /** Describes the result, which has replaced {@code before} as {@code generation}, or would. */
  Rebuilt describeResult(
      Instance before, long generation, @Nullable String etag, int removedDeadLetterCount) {
    Instance after =
        new Instance(
            key,
            generation,
            stateVersion,
            getInstance().getState(),
            getInstance().getTimers(),
            etag);
    return new Rebuilt(
        before,
        after,
        inputCount,
        skippedCount,
        wasChangedEarlier,
        earlierRemovedCount + removedDeadLetterCount);
  }

  int getSizeBytes() {
    return OVERHEAD_BYTES
        + 2 * key.length()
        + recordedTimers.getSizeBytes()
        + resolvedTraps.getSizeBytes()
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

  int getStateVersion() {
    return stateVersion;
  }
}
