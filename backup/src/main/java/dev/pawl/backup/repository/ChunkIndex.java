package dev.pawl.backup.repository;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The chunks whose concatenation is a partition's encoded items, and the packs that hold them. */
public record ChunkIndex(List<Pack> packs, List<Chunk> chunks) {
  public static final ChunkIndex EMPTY = new ChunkIndex(List.of(), List.of());

  /** {@code reuseCount} is the number of backups that have taken it over from the one before. */
  public record Pack(StoredObject object, int reuseCount) {}

  record Chunk(Digest digest, int packIndex, int offset, int length) {}

  /** The first half of a chunk's SHA-256. */
  record Digest(long high, long low) {}

  /**
   * Returns this index for the next backup of an unchanged partition, or null if a pack must not be
   * shared again.
   */
  public @Nullable ChunkIndex tryReuse() {
    return packs.stream().anyMatch(pack -> pack.reuseCount() >= PackWriter.MAX_REUSE_COUNT)
        ? null
        : new ChunkIndex(
            packs.stream().map(pack -> new Pack(pack.object(), pack.reuseCount() + 1)).toList(),
            chunks);
  }

  public long getSizeBytes() {
    return chunks.stream().mapToLong(Chunk::length).sum();
  }
}
