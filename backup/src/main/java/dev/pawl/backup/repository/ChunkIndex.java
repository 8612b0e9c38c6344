package dev.pawl.backup.repository;

import java.util.List;

/** The chunks whose concatenation is a partition's encoded items, and the packs that hold them. */
public record ChunkIndex(List<Pack> packs, List<Chunk> chunks) {
  public static final ChunkIndex EMPTY = new ChunkIndex(List.of(), List.of());

  /** {@code reuseCount} is the number of backups that have taken it over from the one before. */
  public record Pack(StoredObject object, int reuseCount) {}

  record Chunk(Digest digest, int packIndex, int offset, int length) {}

  /** The first half of a chunk's SHA-256. */
  record Digest(long high, long low) {}

  long getSizeBytes() {
    return chunks.stream().mapToLong(Chunk::length).sum();
  }
}
