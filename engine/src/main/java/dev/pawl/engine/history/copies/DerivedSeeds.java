package dev.pawl.engine.history.copies;

import dev.pawl.engine.log.SplitMix;

/**
 * Seeds for a copy's callbacks that have no recorded one. They follow from the instance and the
 * callback's time, so they do not depend on where the copy started.
 */
public final class DerivedSeeds {
  private final long base;
  private long lastMillis;
  private long countAtLastMillis;

  public DerivedSeeds(int moduleId, String key) {
    base = key.chars().asLongStream().reduce(moduleId, (hash, next) -> SplitMix.mix(hash) + next);
  }

  public byte[] deriveSeed(long timeMillis) {
    countAtLastMillis = timeMillis == lastMillis ? countAtLastMillis + 1 : 0;
    lastMillis = timeMillis;
    long timeHash = SplitMix.mix(SplitMix.mix(base) + timeMillis);
    return SplitMix.encodeSeed(SplitMix.mix(timeHash + countAtLastMillis));
  }
}
