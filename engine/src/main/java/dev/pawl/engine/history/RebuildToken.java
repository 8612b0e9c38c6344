package dev.pawl.engine.history;

import dev.pawl.protocol.frames.RecordCodec;
import org.jspecify.annotations.Nullable;

/**
 * The page token of a rebuild. Any later leader can continue from it.
 *
 * @param id random, and the same in all tokens of the rebuild
 * @param moduleVersion the module's current version at the start
 * @param startPosition the partition's position at the start
 * @param lastKey the last key that has its result, or null before the first
 * @param startIndex the partition's last entry at the start, or 0 from release 0.2.0
 */
record RebuildToken(
    long id,
    int moduleId,
    int moduleVersion,
    long startPosition,
    @Nullable String lastKey,
    long startIndex) {
  RebuildToken withLastKey(String key) {
    return new RebuildToken(id, moduleId, moduleVersion, startPosition, key, startIndex);
  }

  byte[] encode() {
    return RecordCodec.encode(RebuildToken.class, this);
  }
}
