package dev.pawl.engine.history;

import dev.pawl.protocol.frames.RecordCodec;
import org.jspecify.annotations.Nullable;

/**
 * The page token of a backtest. Any later leader can continue from it, since the same entries give
 * the same findings.
 *
 * @param id random, and the same in all tokens of the backtest
 * @param lastIndex the last entry that is tested, whose time is at most that of the start
 * @param untilMillis timers fire before it. It is the time of the start, or of a hold's at the
 *     start
 * @param layout that of code that declares none
 * @param lastKey the last key that has all its findings, or null before the first
 * @param partialKey the key that has only its first {@code partialCount} findings, or null
 */
record BacktestToken(
    long id,
    long lastIndex,
    long untilMillis,
    int layout,
    @Nullable String lastKey,
    @Nullable String partialKey,
    long partialCount) {
  BacktestToken withLayout(int newLayout) {
    return new BacktestToken(
        id, lastIndex, untilMillis, newLayout, lastKey, partialKey, partialCount);
  }

  BacktestToken withLastKey(String key) {
    return new BacktestToken(id, lastIndex, untilMillis, layout, key, null, 0);
  }

  BacktestToken withPartialKey(String key, long count) {
    return new BacktestToken(id, lastIndex, untilMillis, layout, lastKey, key, count);
  }

  byte[] encode() {
    return RecordCodec.encode(BacktestToken.class, this);
  }
}
