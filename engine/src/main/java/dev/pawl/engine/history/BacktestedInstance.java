package dev.pawl.engine.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.Origin;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.protocol.PartitionRequest.VersionUsage;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.StateVersions;
import java.time.Instant;
import java.util.zip.CRC32C;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a backtest. It decides which callbacks the tested code would have run, had it
 * been deployed at the start. Timers follow the rules of {@link RecordedTimers}.
 */
final class BacktestedInstance {
  /** A callback of the tested code, and the recorded one that it is compared with. */
  record Step(Invocation invocation, @Nullable RecordedCallback recorded) {}

  private static final int MAX_AVOIDED_TRAP_COUNT = 32_768;

  private final String key;
  private final BacktestReport report;
  private final RecordedTimers recordedTimers = new RecordedTimers();

  /** A hash of each input that became a dead letter, and that the tested code has applied. */
  private final LongArrayList avoidedTrapHashes = new LongArrayList(0, -1);

  private DetachedInstance instance = new DetachedInstance(Bytes.EMPTY, Bytes.EMPTY);
  private @Nullable DerivedSeeds seeds;
  private @Nullable HistoryEvent pendingEvent;
  private int layout;

  /** Of the last callback. */
  private long timeMillis;

  /** Unrecorded timers fire if they are due before this time. */
  private long horizonMillis;

  private int unrecordedFiringCount;

  BacktestedInstance(String key, BacktestReport report) {
    this.key = key;
    this.report = report;
  }

  void start(PastInstance past, ActiveModule module) {
    instance = new DetachedInstance(past.image().state(), past.image().timers());
    recordedTimers.setTimers(past.image().timers());
    seeds = new DerivedSeeds(past.location());
    layout = past.findLayout(module);
    timeMillis = past.timeMillis();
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
    Timer timer = recordedTimers.findUnrecordedTimer(instance, /* isFiringNext= */ false);
    long firingMillis =
        timer == null ? Long.MAX_VALUE : Math.max(timer.deadlineMillis(), timeMillis + 1);
    if (timer != null && firingMillis < horizonMillis) {
      return layout == layouts.current()
          ? planFiring(timer, firingMillis)
          : planConversion(layouts, firingMillis, null);
    }
    if (pendingEvent instanceof RecordedCallback recorded && layout != layouts.current()) {
      boolean isUpgrade = recorded.invocation().getCallback() == Callback.UPGRADE;
      if (isUpgrade) {
        takePendingEvent();
      }
      return planConversion(layouts, horizonMillis, isUpgrade ? recorded : null);
    }
    return switch (takePendingEvent()) {
      case RecordedCallback recorded -> planRepetition(recorded);
      case Start start -> {
        applyWrite(start, module);
        yield null;
      }
      case null, default -> null;
    };
  }

  private @Nullable HistoryEvent takePendingEvent() {
    HistoryEvent event = pendingEvent;
    pendingEvent = null;
    if (event != null) {
      recordedTimers.applyEvent(event);
    }
    return event;
  }

  /** A put keeps the timers. The tested code need not have deleted an instance that was created. */
  private void applyWrite(Start start, ActiveModule module) {
    if (start.origin() != Origin.CREATION) {
      byte[] timers = start.origin() == Origin.PUT ? instance.getEncodedTimers() : start.timers();
      instance = new DetachedInstance(start.state(), timers);
      layout = module.getUpgradePlan().getLayout(start.moduleVersion());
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
    return createStep(createEvent(Callback.UPGRADE, layout), atMillis, recorded);
  }

  private @Nullable Step planFiring(Timer timer, long firingMillis) {
    if (++unrecordedFiringCount > RecordedTimers.MAX_UNRECORDED_FIRING_COUNT) {
      skip(
          ErrorCode.TOO_LARGE,
          "the file sets over %d timers that are not in the instance's history"
              .formatted(RecordedTimers.MAX_UNRECORDED_FIRING_COUNT));
      return null;
    }
    timeMillis = firingMillis;
    return createStep(createEvent(Callback.TIMER, timer.id()), firingMillis, null);
  }

  private Invocation createEvent(Callback callback, int argument) {
    return new Invocation().setEvent(callback, argument, Slice.of(key.getBytes(UTF_8)));
  }

  private @Nullable Step planRepetition(RecordedCallback recorded) {
    Invocation invocation = recorded.invocation();
    if (!isRepeated(invocation)) {
      if (invocation.isResubmitted() && !recorded.isTrapped()) {
        avoidedTrapHashes.removeLong(hashInput(invocation));
      }
      report.addCallback(invocation, recorded, null);
      return null;
    }
    timeMillis = invocation.getTimeMillis();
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

  private boolean isRepeated(Invocation invocation) {
    if (invocation.getCallback() == Callback.UPGRADE) {
      return false;
    } else if (invocation.isResubmitted()) {
      return !avoidedTrapHashes.contains(hashInput(invocation));
    }
    return invocation.isMessage()
        || instance.getTimers().stream()
            .anyMatch(
                timer ->
                    timer.id() == invocation.getArgument()
                        && timer.deadlineMillis() <= invocation.getTimeMillis());
  }

  private Step createStep(
      Invocation invocation, long atMillis, @Nullable RecordedCallback recorded) {
    byte[] seed = recorded == null ? Bytes.EMPTY : recorded.invocation().getRecordedSeed();
    invocation.setRecordedValues(
        0, atMillis, seed.length == 0 ? requireNonNull(seeds).deriveSeed() : seed);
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
      avoidedTrapHashes.addLong(hashInput(invocation));
      if (avoidedTrapHashes.size() > MAX_AVOIDED_TRAP_COUNT) {
        skip(
            ErrorCode.TOO_LARGE,
            "over %d of the instance's inputs are dead letters".formatted(MAX_AVOIDED_TRAP_COUNT));
      }
    }
  }

  private static long hashInput(Invocation invocation) {
    CRC32C checksum = new CRC32C();
    Slice input = invocation.getInput();
    checksum.update(input.getArray(), input.getOffset(), input.getLength());
    int prefix = invocation.isMessage() ? ~input.getLength() : invocation.getArgument();
    return ((long) prefix << Integer.SIZE | checksum.getValue()) & Long.MAX_VALUE;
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
        + Long.BYTES * avoidedTrapHashes.size()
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
