package dev.pawl.backup.repository;

import dev.pawl.backup.repository.ChunkIndex.Chunk;
import dev.pawl.backup.repository.ChunkIndex.Digest;
import dev.pawl.backup.repository.ChunkIndex.Pack;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.Sha256;
import dev.pawl.protocol.wire.WireWriter;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Stores those chunks of one partition's bytes that its previous backup lacks. */
public final class PackWriter {
  static final int PACK_BYTES = 2 << 20;

  /** Bounds how many packs a reader needs at once, and how long deleted data stays in a pack. */
  public static final int MAX_REUSE_COUNT = 15;

  /** A pack of which less is in use is not reused, which bounds the space that garbage takes. */
  private static final double MIN_USED_SHARE = 0.25;

  private final ChunkIndex previous;
  private final Function<byte[], StoredObject> upload;
  private final Map<Digest, Chunk> reusableChunks = new HashMap<>();
  private final Map<Integer, Integer> packIndexesByPreviousIndex = new HashMap<>();
  private final Map<Integer, Pack> packsByIndex = new TreeMap<>();
  private final List<Chunk> chunks = new ArrayList<>();
  private final Chunker chunker = new Chunker(this::addChunk);
  private final WireWriter openPack = new WireWriter();
  private final MessageDigest sha256 = Sha256.createDigest();
  private int openPackIndex;
  private int packCount;

  public PackWriter(ChunkIndex previous, Function<byte[], StoredObject> upload) {
    this.previous = previous;
    this.upload = upload;
    long[] usedBytes = new long[previous.packs().size()];
    previous.chunks().forEach(chunk -> usedBytes[chunk.packIndex()] += chunk.length());
    for (Chunk chunk : previous.chunks()) {
      Pack pack = previous.packs().get(chunk.packIndex());
      if (pack.reuseCount() < MAX_REUSE_COUNT
          && usedBytes[chunk.packIndex()] >= MIN_USED_SHARE * pack.object().sizeBytes()) {
        reusableChunks.put(chunk.digest(), chunk);
      }
    }
  }

  public void addBytes(byte[] bytes) {
    chunker.addBytes(bytes);
  }

  public ChunkIndex finishIndex() {
    chunker.endChunk();
    uploadOpenPack();
    return new ChunkIndex(List.copyOf(packsByIndex.values()), chunks);
  }

  private void addChunk(byte[] buffer, int length) {
    sha256.update(buffer, 0, length);
    byte[] hash = sha256.digest();
    Digest digest = new Digest(Bytes.getLong(hash, 0), Bytes.getLong(hash, Long.BYTES));
    Chunk stored = reusableChunks.get(digest);
    if (stored != null) {
      int packIndex =
          packIndexesByPreviousIndex.computeIfAbsent(stored.packIndex(), this::reusePack);
      chunks.add(new Chunk(digest, packIndex, stored.offset(), length));
      return;
    }
    if (openPack.getSize() + length > PACK_BYTES) {
      uploadOpenPack();
    }
    if (openPack.getSize() == 0) {
      openPackIndex = packCount++;
    }
    chunks.add(new Chunk(digest, openPackIndex, openPack.getSize(), length));
    openPack.writeRaw(buffer, 0, length);
  }

  private int reusePack(int previousIndex) {
    Pack pack = previous.packs().get(previousIndex);
    packsByIndex.put(packCount, new Pack(pack.object(), pack.reuseCount() + 1));
    return packCount++;
  }

  private void uploadOpenPack() {
    if (openPack.getSize() > 0) {
      packsByIndex.put(openPackIndex, new Pack(upload.apply(openPack.toByteArray()), 0));
      openPack.truncate(0);
    }
  }
}
