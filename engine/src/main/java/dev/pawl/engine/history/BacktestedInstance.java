package dev.pawl.engine.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.history.copies.DerivedSeeds;
import dev.pawl.engine.history.copies.PastInstance;
import dev.pawl.engine.history.copies.RecordedHolds;
import dev.pawl.engine.history.copies.RecordedTimers;
import dev.pawl.engine.history.copies.RecordedTimers.Firing;
import dev.pawl.engine.history.copies.ResolvedTraps;
import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.Origin;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.VersionUsage;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.StateVersions;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a backtest. It decides which callbacks the tested code would have run, had it
 * been deployed at the start. Timers follow the rules of {@link RecordedTimers}.
 */
final class BacktestedInstance {
  /** A callback of the tested code, and the recorded one that it is compared with. */
  record Step(Invocation invocation, @Nullable RecordedCallback recorded) {}

  private final String key;
  private final BacktestReport report;
  private final RecordedTimers recordedTimers;
  private final ResolvedTraps resolvedTraps = new ResolvedTraps();
  private final DerivedSeeds seeds;
  private DetachedInstance instance = new DetachedInstance(Bytes.EMPTY, Bytes.EMPTY);
  private @Nullable HistoryEvent pendingEvent;
  private int layout;

  /** Unrecorded timers fire if they are due before this time. */
  private long horizonMillis;

  BacktestedInstance(int moduleId, String key, BacktestReport report, RecordedHolds holds) {
    recordedTimers = new RecordedTimers(holds);
    seeds = new DerivedSeeds(moduleId, key);
    this.key = key;
    this.report = report;
  }

  void start(PastInstance past, ActiveModule module) {
    instance = new DetachedInstance(past.image().state(), past.image().timers());
    recordedTimers.setTimers(past.image().timers());
    layout = past.findLayout(module);
  }

  /** Takes the instance's next event. The caller then runs all of {@link #pollStep}. */
  void addEvent(HistoryEvent event) {
    pendingEvent = event;
    horizonMillis =
        event instanceof RecordedCallback callback
            ? callback.invocation().getTimeMillis()
            : event instanceof Start start && start.origin() != Origin.CREATION
                ? start.timeMillis()
                : horizonMillis;
  }

  /** Lets time pass after the last event. */
  void advanceTime(long untilMillis) {
    horizonMillis = untilMillis;
  }

  /** Returns the next callback to run on {@link #getInstance}, or null if none is due. */
  @Nullable Step pollStep(ActiveModule module, StateVersions layouts) {
    if (report.isSkipped()) {
      return null;
    } else if (instance.isEmpty()) {
      layout = layouts.current();
    }
    RecordedCallback recorded = pendingEvent instanceof RecordedCallback next ? next : null;
    Firing firing = recordedTimers.findFiring(instance, horizonMillis, recorded);
    if (firing != null) {
      return layout == layouts.current()
          ? planFiring(firing)
          : planConversion(layouts, firing.timeMillis(), null);
    } else if (recorded == null) {
      if (pendingEvent instanceof Start start && start.origin() != Origin.CREATION) {
        applyWrite(start, module);
      }
      pendingEvent = null;
      return null;
    }
    long timeMillis = recorded.invocation().getTimeMillis();
    if (layout != layouts.current() && recorded.invocation().getCallback() != Callback.UPGRADE) {
      return planConversion(layouts, timeMillis, null);
    }
    pendingEvent = null;
    recordedTimers.applyCallback(recorded);
    return layout == layouts.current()
        ? planRepetition(recorded)
        : planConversion(layouts, timeMillis, recorded);
  }

  /** A put keeps the timers. */
  private void applyWrite(Start start, ActiveModule module) {
    byte[] timers = start.origin() == Origin.PUT ? instance.getEncodedTimers() : start.timers();
    instance = new DetachedInstance(start.state(), timers);
    layout = module.getUpgradePlan().getLayout(start.moduleVersion());
    recordedTimers.setTimers(start.timers());
    recordedTimers.advanceTo(start.timeMillis());
    if (start.origin() == Origin.REBUILD) {
      // Its state lacks the input of each dead letter that it has left.
      resolvedTraps.clear();
    }
  }

  private @Nullable Step planConversion(
      StateVersions layouts, long atMillis, @Nullable RecordedCallback recorded) {
    if (layout == VersionUsage.UNKNOWN_LAYOUT) {
      skip(ErrorCode.HISTORY_EXPIRED, "the version that the instance had is no longer retained");
      return null;
    } else if (layout < layouts.oldest() || layout > layouts.current()) {
      skip(
          ErrorCode.GENERATION_MISMATCH,
          "the state had layout %d at %s, but the file takes layouts %d to %d"
              .formatted(
                  layout, Instant.ofEpochMilli(atMillis), layouts.oldest(), layouts.current()));
      return null;
    }
    recordedTimers.advanceTo(atMillis);
    return createStep(createEvent(Callback.UPGRADE, layout), atMillis, recorded);
  }

  private @Nullable Step planFiring(Firing firing) {
    if (!recordedTimers.tryAddFiring(firing)) {
      skip(
          ErrorCode.TOO_LARGE,
          "the file sets over %d timers that are not in the instance's history"
              .formatted(RecordedTimers.MAX_UNRECORDED_FIRING_COUNT));
      return null;
    }
    return createStep(createEvent(Callback.TIMER, firing.timerId()), firing.timeMillis(), null);
  }

  private Invocation createEvent(Callback callback, int argument) {
    return new Invocation().setEvent(callback, argument, Slice.of(key.getBytes(UTF_8)));
  }

  private @Nullable Step planRepetition(RecordedCallback recorded) {
    Invocation invocation = recorded.invocation();
    long timeMillis = invocation.getTimeMillis();
    boolean isFiring = RecordedTimers.isFiring(invocation);
    if (invocation.getCallback() == Callback.UPGRADE
        || resolvedTraps.consumeResubmission(recorded)
        || (isFiring && !RecordedTimers.isNextInCopy(invocation, instance))) {
      report.addCallback(invocation, recorded, null);
      if (isFiring && recorded.isTrapped()) {
        addResolvedTrap(invocation);
      }
      return null;
    } else if (isFiring) {
      recordedTimers.onFiring(timeMillis);
    }
    // A recorded callback has no trap for a missing on_timer, but the tested code must.
    Invocation copy =
        new Invocation()
            .set(
                invocation.getCallback(),
                invocation.getArgument(),
                invocation.getKey(),
                invocation.getInput());
    return createStep(
        invocation.isResubmitted() ? copy.markResubmitted() : copy, timeMillis, recorded);
  }

  private Step createStep(
      Invocation invocation, long atMillis, @Nullable RecordedCallback recorded) {
    byte[] seed = recorded == null ? Bytes.EMPTY : recorded.invocation().getRecordedSeed();
    invocation.setRecordedValues(0, atMillis, seed.length == 0 ? seeds.deriveSeed(atMillis) : seed);
    return new Step(invocation.markBacktest(), recorded);
  }

  void onResult(Step step, DetachedInstance.Result result, StateVersions layouts) {
    Invocation invocation = step.invocation();
    report.addCallback(invocation, step.recorded(), result);
    if (invocation.getCallback() == Callback.UPGRADE) {
      layout = layouts.current();
      if (result.trap() != null) {
        skip(ErrorCode.CALLBACK_TRAPPED, "on_upgrade traps on the state: " + result.trap());
      }
    } else if (result.trap() == null && step.recorded() != null && step.recorded().isTrapped()) {
      addResolvedTrap(invocation);
    }
  }

  private void addResolvedTrap(Invocation trapped) {
    if (!resolvedTraps.tryAdd(trapped)) {
      skip(
          ErrorCode.TOO_LARGE,
          "over %d of the instance's inputs are dead letters".formatted(ResolvedTraps.MAX_COUNT));
    }
  }

  private void skip(ErrorCode code, String message) {
    skip(Failure.of(code, message));
  }

  /** Ends the backtest of this instance. */
  void skip(Failure failure) {
    report.skipInstance(failure);
    instance = new DetachedInstance(Bytes.EMPTY, Bytes.EMPTY);
    pendingEvent = null;
  }

  int getSizeBytes() {
    return Rewind.getKeyBytes(key)
        + report.getSizeBytes()
        + recordedTimers.getSizeBytes()
        + resolvedTraps.getSizeBytes()
        + instance.getState().length
        + instance.getEncodedTimers().length;
  }

  DetachedInstance getInstance() {
    return instance;
  }

  BacktestReport getReport() {
    return report;
  }

  String getKey() {
    return key;
  }
}
