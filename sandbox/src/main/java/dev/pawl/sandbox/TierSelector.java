package dev.pawl.sandbox;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Chooses how each callback of one thread runs, and reports on it to the {@link CompiledTier}. */
final class TierSelector {
  /** One in this many callbacks is sampled for a first profile, or runs on a candidate. */
  private static final int CALLBACKS_PER_TRIAL = 8;

  private final CompiledTier tier;

  /** A fixed period could keep selecting the same tenant. */
  private final SplittableRandom random = new SplittableRandom(1);

  private boolean needsSample;
  private boolean isTimed;
  private boolean isCandidate;
  private long startNanos;

  TierSelector(CompiledTier tier) {
    this.tier = tier;
  }

  /** Returns the translation for a callback that is starting, or null to interpret all of it. */
  @Nullable Translation selectTranslation(CompiledModule module) {
    if (!module.isCodeShared()) {
      needsSample = false;
      isTimed = false;
      return null;
    }
    int draw = random.nextInt(CALLBACKS_PER_TRIAL);
    Translation candidate = tier.getCandidate();
    needsSample = draw == 0 && tier.needsSamples();
    isCandidate = draw == 0 && candidate != null;
    isTimed = draw <= 1 && candidate != null;
    if (isTimed) {
      startNanos = tier.getNowNanos();
    }
    return isCandidate ? candidate : tier.getActive();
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
    if (module.isCodeShared()) {
      tier.addSample(module, words);
    }
  }
}
