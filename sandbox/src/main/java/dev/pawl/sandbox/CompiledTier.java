package dev.pawl.sandbox;

import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the current JavaScript engine is translated, and when a translation takes over.
 * Thread-safe.
 *
 * <p>New JVM code is slower than the interpreter until the JIT compiler has finished with it. So a
 * translation is first a <em>candidate</em>, which runs a few of the callbacks, and becomes
 * <em>active</em> once it is measured to be the faster. Nothing here affects a callback's result.
 */
final class CompiledTier {
  static final int SAMPLES_PER_DECISION = 256;
  static final int TIMINGS_PER_DECISION = 256;
  static final long MIN_TRANSLATION_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A candidate that has lost this many comparisons is discarded. */
  static final int MAX_DECISIONS_PER_CANDIDATE = 8192;

  private static final System.Logger LOGGER = System.getLogger(CompiledTier.class.getName());

  private static final class Cost {
    double nanos;
    double fuel;
  }

  private final Executor translationExecutor;
  private final LongSupplier nanoClock;
  private int[] sampleCounts = new int[0];
  private final BitSet sampledWords = new BitSet();

  /** The value of {@link #sampledWords} at the last translation. */
  private final BitSet knownWords = new BitSet();

  private int sampleCount;
  private int novelSampleCount;
  private long lastTranslationNanos;
  private Cost activeCost = new Cost();
  private Cost candidateCost = new Cost();
  private int timingCount;
  private int remainingDecisionCount;

  private volatile boolean needsSamples = true;
  private volatile @Nullable Translation active;
  private volatile @Nullable Translation candidate;

  CompiledTier(Executor translationExecutor, LongSupplier nanoClock) {
    this.translationExecutor = translationExecutor;
    this.nanoClock = nanoClock;
  }

  long getNowNanos() {
    return nanoClock.getAsLong();
  }

  /** Returns whether the first translation is still waiting for its profile. */
  boolean needsSamples() {
    return needsSamples;
  }

  @Nullable Translation getActive() {
    return active;
  }

  @Nullable Translation getCandidate() {
    return candidate;
  }

  /** Adds the words that a callback ran, and translates if many callbacks run unknown words. */
  synchronized void addSample(CompiledModule module, BitSet words) {
    if (sampleCounts.length == 0) {
      sampleCounts = new int[module.code().length];
    }
    words.stream().forEach(pc -> sampleCounts[pc] = Math.min(sampleCounts[pc] + 1, 1 << 30));
    sampledWords.or(words);
    novelSampleCount += words.stream().allMatch(knownWords::get) ? 0 : 1;
    if (++sampleCount < SAMPLES_PER_DECISION) {
      return;
    }
    long nowNanos = getNowNanos();
    boolean isOutdated =
        novelSampleCount > SAMPLES_PER_DECISION / 8
            && nowNanos - lastTranslationNanos >= MIN_TRANSLATION_INTERVAL_NANOS;
    if (needsSamples || isOutdated) {
      needsSamples = false;
      lastTranslationNanos = nowNanos;
      knownWords.or(sampledWords);
      int[] profile = sampleCounts.clone();
      translationExecutor.execute(() -> translate(module, profile));
    }
    sampleCount = 0;
    novelSampleCount = 0;
  }

  /** Adds the time of a slice that ran on the candidate, or else as other callbacks do. */
  synchronized void addTiming(boolean isCandidate, long nanos, long fuel) {
    Cost cost = isCandidate ? candidateCost : activeCost;
    cost.nanos += (double) nanos;
    cost.fuel += (double) fuel;
    if (++timingCount < TIMINGS_PER_DECISION) {
      return;
    }
    if (candidate != null
        && candidateCost.nanos / candidateCost.fuel < activeCost.nanos / activeCost.fuel) {
      active = candidate;
      candidate = null;
    } else if (--remainingDecisionCount == 0) {
      candidate = null;
    }
    clearTimings();
  }

  private void translate(CompiledModule module, int[] profile) {
    try {
      Translation translation = ModuleTranslator.translate(module, profile);
      synchronized (this) {
        candidate = translation;
        remainingDecisionCount = MAX_DECISIONS_PER_CANDIDATE;
        clearTimings();
      }
    } catch (RuntimeException | LinkageError e) {
      LOGGER.log(System.Logger.Level.WARNING, "The JavaScript engine could not be translated", e);
    }
  }

  private void clearTimings() {
    activeCost = new Cost();
    candidateCost = new Cost();
    timingCount = 0;
  }
}
