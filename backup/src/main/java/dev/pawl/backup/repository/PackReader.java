package dev.pawl.backup.repository;

import dev.pawl.backup.repository.ChunkIndex.Chunk;
import java.util.LinkedHashMap;
import java.util.function.Function;

/** Reads the bytes of one partition, and checks each pack that it fetches. */
public final class PackReader {
  /** Each backup's packs are in the order of the bytes, so one per backup is in use at a time. */
  private static final int MAX_CACHED_PACKS = PackWriter.MAX_REUSE_COUNT + 5;

  private final ChunkIndex index;
  private final Function<StoredObject, byte[]> download;
  private final LinkedHashMap<Integer, byte[]> cachedPacksByIndex = new LinkedHashMap<>();
  private int chunkIndex;
  private int chunkOffset;

  public PackReader(ChunkIndex index, Function<StoredObject, byte[]> download) {
    this.index = index;
    this.download = download;
  }

  public boolean hasRemaining() {
    return chunkIndex < index.chunks().size();
  }

  public byte[] readBytes(int length) {
    byte[] bytes = new byte[length];
    for (int offset = 0; offset < length; ) {
      Chunk chunk = index.chunks().get(chunkIndex);
      int count = Math.min(length - offset, chunk.length() - chunkOffset);
      System.arraycopy(
          getPack(chunk.packIndex()), chunk.offset() + chunkOffset, bytes, offset, count);
      offset += count;
      chunkOffset += count;
      if (chunkOffset == chunk.length()) {
        chunkIndex++;
        chunkOffset = 0;
      }
    }
    return bytes;
  }

  private byte[] getPack(int packIndex) {
    byte[] pack =
        cachedPacksByIndex.computeIfAbsent(
            packIndex, _ -> download.apply(index.packs().get(packIndex).object()));
    cachedPacksByIndex.putLast(packIndex, pack);
    if (cachedPacksByIndex.size() > MAX_CACHED_PACKS) {
      cachedPacksByIndex.pollFirstEntry();
    }
    return pack;
  }
}
