package dev.pawl.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.cli.options.RecordedTimes;
import dev.pawl.engine.guest.CallbackContext;
import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Route;
import dev.pawl.engine.log.Slice;
import dev.pawl.input.InputRow;
import dev.pawl.input.InstanceStateReader.ListedInstance;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.StateVersions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Runs one module's instances in memory, on a simulated clock and on the calling thread. */
final class ModuleRunner {
  private record Wakeup(long timeMillis, String key) {}

  private final GuestModule module;
  private final CallbackContext context;
  private final SplittableRandom seeds;
  private final ModuleRunReport report;
  private final Map<String, DetachedInstance> instancesByKey = new TreeMap<>();
  private final Map<String, Wakeup> wakeupsByKey = new HashMap<>();
  private final TreeSet<Wakeup> wakeups =
      new TreeSet<>(Comparator.comparingLong(Wakeup::timeMillis).thenComparing(Wakeup::key));

  /** The instances whose {@code on_upgrade} has yet to run. */
  private final Map<String, Integer> oldLayoutsByKey = new TreeMap<>();

  /** Those on which it trapped. A cluster would run an earlier binary on them. */
  private final Set<String> leftBehindKeys = new HashSet<>();

  private long nowMillis;
  private boolean hasStarted;

  ModuleRunner(GuestModule module, GuestExecutor executor, long seed, ModuleRunReport report) {
    this.module = module;
    this.report = report;
    context = new CallbackContext(executor);
    seeds = new SplittableRandom(seed);
  }

  /** Adds an instance, before the clock starts. Throws if a deploy would not accept its layout. */
  void putInstance(ListedInstance listed) {
    String key = listed.state().key();
    WireWriter timers = new WireWriter();
    listed.timers().forEach(timer -> timers.writeInt(timer.id()).writeLong(timer.deadlineMillis()));
    instancesByKey.put(key, new DetachedInstance(listed.state().state(), timers.toByteArray()));
    oldLayoutsByKey.compute(key, (_, _) -> findOldLayout(listed));
  }

  /** Returns null if the binary takes the state as it is. */
  private @Nullable Integer findOldLayout(ListedInstance listed) {
    StateVersions declared = module.getStateVersions();
    Integer layout = listed.layout();
    if (declared == null || (layout != null && layout == declared.current())) {
      return null;
    } else if (layout == null) {
      boolean isFromCluster = listed.state().moduleVersion() != PartitionRequest.UNCHECKED;
      if (isFromCluster && declared.oldest() < declared.current()) {
        throw createError(
            listed,
            "it has no layout, which decides whether on_upgrade runs; list the instances again, or add the field");
      }
    } else if (layout < declared.oldest() || layout > declared.current()) {
      throw createError(
          listed,
          "the state has layout %d, but the module accepts %d to %d"
              .formatted(layout, declared.oldest(), declared.current()));
    }
    return layout;
  }

  private static PawlException createError(ListedInstance listed, String reason) {
    return new PawlException(
        ErrorCode.INVALID_ARGUMENT, "--state: line " + listed.lineNumber() + ": " + reason);
  }

  /** Starts the clock, and fires the listed timers that are due. */
  void startClock(long startMillis) {
    hasStarted = true;
    nowMillis = startMillis - 1;
    instancesByKey.forEach((key, instance) -> scheduleWakeup(key, instance.getTimers()));
    advanceClock(1);
  }

  /**
   * Advances the clock. It first starts early enough for each listed timer to fire at its deadline,
   * unless that only stands for "at once", as 0 does.
   */
  void advanceClockTo(long timeMillis) {
    if (!hasStarted) {
      startClock(
          instancesByKey.values().stream()
              .flatMap(instance -> instance.getTimers().stream())
              .mapToLong(Timer::deadlineMillis)
              .filter(deadlineMillis -> deadlineMillis >= RecordedTimes.MIN_EPOCH_MILLIS)
              .reduce(timeMillis, Math::min));
    }
    advanceClock(timeMillis - nowMillis);
  }

  void deliverMessage(InputRow row) {
    String key = new String(row.key(), UTF_8);
    var cause = new ModuleRunReport.Cause(key, nowMillis, "line", row.lineNumber());
    tryConvertInstance(key);
    if (leftBehindKeys.contains(key)) {
      report.addSkippedMessage(cause);
    } else {
      runCallback(new Invocation().setMessage(Slice.of(row.key()), Slice.of(row.payload())), cause);
    }
  }

  /** Converts the instances that had no callback, as reading them from a cluster would. */
  void convertIdleInstances() {
    List.copyOf(oldLayoutsByKey.keySet()).forEach(this::tryConvertInstance);
  }

  /** Returns whether {@code on_upgrade} has run just now, which may have changed the timers. */
  private boolean tryConvertInstance(String key) {
    Integer layout = oldLayoutsByKey.remove(key);
    if (layout == null) {
      return false;
    }
    if (!runCallback(
        new Invocation().setEvent(Callback.UPGRADE, layout, Slice.of(key.getBytes(UTF_8))),
        new ModuleRunReport.Cause(key, nowMillis, "upgrade", layout))) {
      leftBehindKeys.add(key);
      scheduleWakeup(key, List.of());
    }
    return true;
  }

  /** Moves the clock forward, and fires each timer that becomes due at its own deadline. */
  void advanceClock(long durationMillis) {
    long endMillis = Math.addExact(nowMillis, durationMillis);
    while (!wakeups.isEmpty() && wakeups.first().timeMillis() <= endMillis) {
      Wakeup wakeup = wakeups.first();
      nowMillis = wakeup.timeMillis();
      String key = wakeup.key();
      if (tryConvertInstance(key) && !hasDueTimer(key)) {
        continue;
      }
      int timerId = getInstance(key).getTimers().getFirst().id();
      runCallback(
          new Invocation().setEvent(Callback.TIMER, timerId, Slice.of(key.getBytes(UTF_8))),
          new ModuleRunReport.Cause(key, nowMillis, "timer", timerId));
    }
    nowMillis = endMillis;
  }

  private boolean hasDueTimer(String key) {
    return wakeupsByKey.containsKey(key)
        && getInstance(key).getTimers().getFirst().deadlineMillis() <= nowMillis;
  }

  /** Returns the instances that have state or timers, in key order. */
  Map<String, DetachedInstance> getInstancesByKey() {
    return instancesByKey;
  }

  private DetachedInstance getInstance(String key) {
    return instancesByKey.computeIfAbsent(key, _ -> new DetachedInstance(Bytes.EMPTY, Bytes.EMPTY));
  }

  /** Returns false if the callback traps. */
  private boolean runCallback(Invocation invocation, ModuleRunReport.Cause cause) {
    DetachedInstance instance = getInstance(cause.key());
    List<String> streamNames = new ArrayList<>();
    invocation.setNewValues(1, nowMillis, seeds);
    invocation.setRouter(
        (streamName, _) -> {
          streamNames.add(streamName);
          return new Route(streamNames.size() - 1, 0, 1);
        });
    DetachedInstance.Result result =
        instance.run(context, module, "", invocation, line -> report.addLog(cause, line));
    report.addResult(cause, result);
    result
        .sends()
        .forEach(send -> report.addSend(cause, streamNames.get(send.route().streamId()), send));
    List<Timer> timers = instance.getTimers();
    scheduleWakeup(cause.key(), timers);
    if (timers.isEmpty() && instance.getState().length == 0) {
      instancesByKey.remove(cause.key());
    }
    return result.trap() == null;
  }

  private void scheduleWakeup(String key, List<Timer> timers) {
    Wakeup previous = wakeupsByKey.remove(key);
    if (previous != null) {
      wakeups.remove(previous);
    }
    if (!timers.isEmpty()) {
      // As on a cluster, an instance's overdue timers fire one per millisecond.
      Wakeup wakeup = new Wakeup(Math.max(timers.getFirst().deadlineMillis(), nowMillis + 1), key);
      wakeupsByKey.put(key, wakeup);
      wakeups.add(wakeup);
    }
  }
}
