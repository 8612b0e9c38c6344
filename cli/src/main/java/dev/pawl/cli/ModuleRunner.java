package dev.pawl.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.engine.guest.CallbackContext;
import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Route;
import dev.pawl.engine.log.Slice;
import dev.pawl.input.InputRow;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;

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
  private long nowMillis;
  private boolean hasStarted;

  ModuleRunner(GuestModule module, GuestExecutor executor, long seed, ModuleRunReport report) {
    this.module = module;
    this.report = report;
    context = new CallbackContext(executor);
    seeds = new SplittableRandom(seed);
  }

  /** Adds an instance, before the clock starts. */
  void putInstance(InstanceState instance, List<Timer> timers) {
    WireWriter encoded = new WireWriter();
    timers.forEach(timer -> encoded.writeInt(timer.id()).writeLong(timer.deadlineMillis()));
    instancesByKey.put(
        instance.key(), new DetachedInstance(instance.state(), encoded.toByteArray()));
  }

  void startClock(long startMillis) {
    hasStarted = true;
    nowMillis = startMillis;
    instancesByKey.forEach((key, instance) -> scheduleWakeup(key, instance.getTimers()));
  }

  /** Starts or advances the clock. As on a cluster, it never goes back for a late message. */
  void advanceClockTo(long timeMillis) {
    if (hasStarted) {
      advanceClock(Math.max(0, timeMillis - nowMillis));
    } else {
      startClock(timeMillis);
    }
  }

  void deliverMessage(InputRow row) {
    String key = new String(row.key(), UTF_8);
    runCallback(
        new Invocation().setMessage(Slice.of(row.key()), Slice.of(row.payload())),
        new ModuleRunReport.Cause(key, nowMillis, "line", row.lineNumber()));
  }

  /** Moves the clock forward, and fires each timer that becomes due at its own deadline. */
  void advanceClock(long durationMillis) {
    long endMillis = Math.addExact(nowMillis, durationMillis);
    while (!wakeups.isEmpty() && wakeups.first().timeMillis() <= endMillis) {
      Wakeup wakeup = wakeups.first();
      nowMillis = wakeup.timeMillis();
      int timerId = getInstance(wakeup.key()).getTimers().getFirst().id();
      runCallback(
          new Invocation()
              .setEvent(Callback.TIMER, timerId, Slice.of(wakeup.key().getBytes(UTF_8))),
          new ModuleRunReport.Cause(wakeup.key(), nowMillis, "timer", timerId));
    }
    nowMillis = endMillis;
  }

  /** Returns the instances that have state or timers, in key order. */
  Map<String, DetachedInstance> getInstancesByKey() {
    return instancesByKey;
  }

  private DetachedInstance getInstance(String key) {
    return instancesByKey.computeIfAbsent(key, _ -> new DetachedInstance(Bytes.EMPTY, Bytes.EMPTY));
  }

  private void runCallback(Invocation invocation, ModuleRunReport.Cause cause) {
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
