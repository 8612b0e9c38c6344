package dev.pawl.sandbox;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Chooses how each callback of one thread runs, and reports on it to its {@link TieredCode}. */
final class TierSelector {
  /** One in this many callbacks is sampled for a first profile, or runs on a candidate. */
  private static final int CALLBACKS_PER_TRIAL = 8;

  private final CompiledTier tier;

  /** A fixed period could keep selecting the same tenant. */
  private final SplittableRandom random = new SplittableRandom(1);

  private @Nullable TieredCode code;
  private boolean needsSample;
  private boolean isTimed;
  private boolean isCandidate;
  private long startNanos;

  TierSelector(CompiledTier tier) {
    this.tier = tier;
  }

  /** Returns the translation for a callback that is starting, or null to interpret all of it. */
  @Nullable Translation selectTranslation(CompiledModule module) {
    code = tier.findCode(module);
    needsSample = false;
    if (code == null) {
      return null;
    }
    int draw = random.nextInt(CALLBACKS_PER_TRIAL);
    Translation candidate = code.getCandidate();
    needsSample = draw == 0 && code.needsSamples();
    isCandidate = draw == 0 && candidate != null;
    isTimed = draw <= 1 && candidate != null;
    if (isTimed) {
      startNanos = tier.getNowNanos();
    }
    return isCandidate ? candidate : code.getActive();
  }

  boolean needsSample() {
    return needsSample;
  }

  void onFirstSliceEnd(long fuelUsed) {
    if (code != null && isTimed) {
      code.addTiming(isCandidate, tier.getNowNanos() - startNanos, fuelUsed);
    }
  }

  void onSample(CompiledModule module, BitSet words) {
    if (code != null) {
      code.addSample(module, words, tier.getNowNanos());
    }
  }
}
