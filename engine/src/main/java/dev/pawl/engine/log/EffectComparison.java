package dev.pawl.engine.log;

import dev.pawl.protocol.wire.WireReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Compares the effects of replayed callbacks with recorded ones, which may cover several. */
public final class EffectComparison {

  private byte @Nullable [] mergedEffects;

  /**
   * Takes the effects of the next replayed callback, and returns whether they match so far.
   *
   * @param recorded null if the callback's delta was merged with that of the next one
   */
  public boolean addCallback(byte[] replayed, byte[] replayedState, byte @Nullable [] recorded) {
    byte[] total = mergedEffects == null ? replayed.clone() : mergedEffects;
    boolean isMerged = mergedEffects == null || tryMergeEffects(replayed, total);
    mergedEffects = recorded == null ? total : null;
    if (recorded != null && FullState.isNext(new WireReader(recorded))) {
      total = FullState.replaceDelta(replayed, replayedState);
    } else if (recorded != null && EditDelta.isNext(new WireReader(recorded))) {
      return isMerged && EditDelta.areEffectsEquivalent(recorded, replayed, replayedState);
    }
    return isMerged && (recorded == null || Arrays.equals(recorded, total));
  }

  /**
   * Merges {@code later} into {@code earlier}, and returns whether both only change the same bytes
   * of the state. If not, {@code earlier} is undefined afterwards.
   */
  private static boolean tryMergeEffects(byte[] later, byte[] earlier) {
    WireReader reader = new WireReader(later);
    if (later.length != earlier.length || Delta.readIsResized(reader)) {
      return false;
    }
    int runEnd = 0;
    for (int length = reader.readCount(); length > 0; length = reader.readCount()) {
      reader.readCount();
      int start = reader.skip(length);
      if (!Arrays.equals(later, runEnd, start, earlier, runEnd, start)) {
        return false;
      }
      Delta.xorBytes(later, start, earlier, start, earlier, start, length);
      runEnd = start + length;
    }
    boolean areTimersUnchanged = !Delta.readIsResized(reader) && reader.readCount() == 0;
    return areTimersUnchanged
        && !reader.hasRemaining()
        && Arrays.equals(later, runEnd, later.length, earlier, runEnd, earlier.length);
  }
}
