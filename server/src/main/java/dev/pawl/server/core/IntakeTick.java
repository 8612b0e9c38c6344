package dev.pawl.server.core;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * The times at which a node's loops take client frames. Each time costs a WAL commit on three
 * nodes, a round trip to two of them and a dozen thread wake-ups, whatever it carries. The loops
 * share the ticks, and so those costs. Thread-safe. See journal/intake-tick.md.
 *
 * <p>The interval is 0 unless waiting pays, which takes both enough bytes and frequent arrivals. So
 * a client that awaits each answer, whose arrivals a tick would slow, keeps it short. It also uses
 * only the time that commits leave: it shrinks while more than 1% of the batches are late. A load
 * that the tick does not slow gets it at lower rates; see {@link OpenLoopDetector}. Calls alone get
 * a shorter one; see {@link CallTick}.
 */
final class IntakeTick {

  /** Frames that arrive this soon after a burst's first belong to that burst. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final double AVERAGING_SECONDS = 0.2;
  private static final double MIN_LOAD = 1.0 / 3;

  // By how much the bytes and the bursts of an open-loop load count more.
  private static final double OPEN_LOOP_BYTE_FACTOR = 10;
  private static final double OPEN_LOOP_BURST_FACTOR = 1.5;

  /** A shorter tick would slow clients that await their answers by too little to be detected. */
  private static final double MIN_OPEN_LOOP_FRACTION = 0.5;

  /** From a batch's arrival to its answer. It leaves 16 ms to the client and to disturbances. */
  static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(34);

  /** A late batch lowers the scale by this much, and a hundred timely ones restore it. */
  private static final double SCALE_STEP = 0.02;

  private static final double LATE_FRACTION = 0.01;
  private static final double INITIAL_SCALE = 0.5;

  /** With expensive callbacks, running a tick's messages takes most of the interval again. */
  private static final double MIN_SCALE = 0.25;

  /**
   * The fraction of an interval between the ticks of consecutive node ids. Nodes on one machine
   * share a clock, and would otherwise all need its CPUs and its disk at the same moment.
   */
  private static final double PHASE_STEP = 0.35;

  private final TickConfig config;
  private final double phase;
  private final OpenLoopDetector detector;
  private final CallTick callTick;
  private final AtomicLong burstStartNanos;
  private final LongAdder burstBytes = new LongAdder();
  private double bytesPerSecond;
  private double burstsPerSecond;
  private double scale = INITIAL_SCALE;
  private volatile long intervalNanos;

  IntakeTick(TickConfig config, int nodeId, long nowNanos) {
    phase = (nodeId - 1) * PHASE_STEP % 1;
    this.config = config;
    detector = new OpenLoopDetector(nowNanos);
    callTick = new CallTick(nowNanos);
    burstStartNanos = new AtomicLong(nowNanos);
  }

  void onBatchArrived(int sizeBytes, long nowNanos) {
    long startNanos = burstStartNanos.get();
    if (nowNanos - startNanos >= BURST_NANOS
        && burstStartNanos.compareAndSet(startNanos, nowNanos)) {
      endBurst(nowNanos - startNanos, nowNanos);
    }
    burstBytes.add(sizeBytes);
  }

  void onCallArrived(long nowNanos) {
    callTick.onCallArrived(nowNanos);
  }

  /** Takes the time from the arrival of a sampled batch to its answer. */
  synchronized void onBatchAnswered(long latencyNanos) {
    double step = latencyNanos > LATE_NANOS ? -SCALE_STEP : SCALE_STEP * LATE_FRACTION;
    scale = Math.clamp(scale + step, MIN_SCALE, 1);
  }

  /** Returns the first tick after {@code nowNanos}, or that time itself while the interval is 0. */
  long getNextTickNanos(long nowNanos) {
    // Only batches update their interval, and reads must not wait once those have ended.
    long batchInterval = nowNanos - burstStartNanos.get() > IDLE_NANOS ? 0 : intervalNanos;
    long interval = Math.max(batchInterval, callTick.getIntervalNanos(nowNanos));
    long shiftedNanos = nowNanos + (long) (phase * interval);
    return interval == 0 ? nowNanos : nowNanos + interval - Math.floorMod(shiftedNanos, interval);
  }

  private synchronized void endBurst(long elapsedNanos, long nowNanos) {
    double decay = StrictMath.exp(-elapsedNanos / 1e9 / AVERAGING_SECONDS);
    long sizeBytes = burstBytes.sumThenReset();
    bytesPerSecond = (bytesPerSecond + sizeBytes / AVERAGING_SECONDS) * decay;
    burstsPerSecond = (burstsPerSecond + 1 / AVERAGING_SECONDS) * decay;
    double byteLoad = bytesPerSecond / config.bytesPerSecond();
    double burstLoad = burstsPerSecond / config.burstsPerSecond();
    double openLoopFraction =
        computeFraction(
            Math.min(byteLoad * OPEN_LOOP_BYTE_FACTOR, burstLoad * OPEN_LOOP_BURST_FACTOR));
    double fraction =
        detector.recordArrivals(sizeBytes, nowNanos, openLoopFraction >= MIN_OPEN_LOOP_FRACTION)
            ? openLoopFraction
            : computeFraction(Math.min(byteLoad, burstLoad));
    long intervalMillis = Math.round(fraction * scale * config.maxIntervalMillis());
    intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMillis);
  }

  private static double computeFraction(double load) {
    return Math.clamp((load - MIN_LOAD) / (1 - MIN_LOAD), 0, 1);
  }
}
