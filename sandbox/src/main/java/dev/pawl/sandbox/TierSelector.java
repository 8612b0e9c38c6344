package dev.pawl.sandbox;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Chooses how each callback of one thread runs, and reports on it to the {@link CompiledTier}. */
final class TierSelector {
  /** A burst lets a candidate warm the CPU's caches, as the code that it competes with has. */
  private static final int CALLBACKS_PER_BURST = 16;

  /** One in this many bursts is sampled for a first profile, or runs on a candidate. */
  private static final int BURSTS_PER_TRIAL = 8;

  /** Keeps a slice under a millisecond even while the JVM still interprets the translation. */
  private static final int MAX_TIMED_WORDS = 12_000;

  private final CompiledTier tier;

  private int callbackIndex;

  private boolean needsSample;
  private boolean isTimed;
  private boolean isCandidate;
  private long startNanos;

  TierSelector(CompiledTier tier) {
    this.tier = tier;
  }

  /** Returns the translation for a callback that is starting, or null to interpret all of it. */
  @Nullable Translation selectTranslation(CompiledModule module) {
    if (!ScriptEngine.usesCurrentEngine(module)) {
      needsSample = false;
      isTimed = false;
      return null;
    }
    callbackIndex = (callbackIndex + 1) % (CALLBACKS_PER_BURST * BURSTS_PER_TRIAL);
    int burstIndex = callbackIndex / CALLBACKS_PER_BURST;
    Translation candidate = tier.getCandidate();
    needsSample = burstIndex == 0 && tier.needsSamples();
    isCandidate = burstIndex == 0 && candidate != null;
    isTimed = burstIndex <= 1 && candidate != null;
    if (isTimed) {
      startNanos = tier.getNowNanos();
    }
    return isCandidate ? candidate : tier.getActive();
  }

  /** Returns how much of each slice of the current callback may run as translated code. */
  int getMaxTranslatedWords() {
    return isTimed ? MAX_TIMED_WORDS : TranslatedCall.MAX_WORDS;
  }

  boolean needsSample() {
    return needsSample;
  }

  void onFirstSliceEnd(long fuelUsed) {
    if (isTimed) {
      tier.addTiming(isCandidate, tier.getNowNanos() - startNanos, fuelUsed);
    }
  }

  void onSample(CompiledModule module, BitSet words) {
    if (ScriptEngine.usesCurrentEngine(module)) {
      tier.addSample(module, words);
    }
  }
}
