package dev.pawl.engine.history;

import dev.pawl.engine.log.HistoryEvent.Location;
import dev.pawl.engine.log.SplitMix;

/** Seeds for a copy's callbacks that have no recorded one. The same start gives the same seeds. */
final class DerivedSeeds {
  private final long base;
  private long count;

  DerivedSeeds(Location start) {
    base = SplitMix.mix(SplitMix.mix(start.entryIndex()) + start.recordIndex());
  }

  byte[] deriveSeed() {
    return SplitMix.encodeSeed(SplitMix.mix(base + ++count));
  }
}
