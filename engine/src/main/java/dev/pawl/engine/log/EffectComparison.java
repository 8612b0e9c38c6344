package dev.pawl.engine.log;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Compares the effects of replayed callbacks with recorded ones, which may cover several. */
public final class EffectComparison {
  private final DeltaMerger merger = new DeltaMerger();
  private byte @Nullable [] mergedEffects;

  /**
   * Takes the effects of the next replayed callback, and returns whether they match so far.
   *
   * @param recorded null if the callback's delta was merged with that of the next one
   */
  public boolean addCallback(byte[] replayed, byte @Nullable [] recorded) {
    byte[] total = mergedEffects == null ? replayed.clone() : mergedEffects;
    boolean isMerged = mergedEffects == null || merger.tryMergeEffects(replayed, total);
    mergedEffects = recorded == null ? total : null;
    return isMerged && (recorded == null || Arrays.equals(recorded, total));
  }
}
