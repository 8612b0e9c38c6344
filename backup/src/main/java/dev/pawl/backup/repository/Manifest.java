package dev.pawl.backup.repository;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Ledger;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.wire.Sha256;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The root of one backup, which is written last.
 *
 * @param indexes a {@link ChunkIndex} for each partition, in order
 * @param sizeBytes of all partitions' items and all binaries
 * @param copiedBytes what this backup has added to its target, besides this manifest
 * @param unusedEpoch a history epoch above the generations and output ids of every partition
 * @param recordedMillis the latest time that a callback may have seen
 * @param ledger as of before the cut; null before cluster version 4, and from earlier releases
 * @param pausePositions each partition's {@code CutHolder.pausePosition}; none before release 0.4.0
 */
public record Manifest(
    long createdAtMillis,
    CatalogBackup catalog,
    List<StoredObject> binaries,
    List<StoredObject> indexes,
    long sizeBytes,
    long copiedBytes,
    long unusedEpoch,
    long recordedMillis,
    @Nullable Ledger ledger,
    List<Long> pausePositions) {
  private static final byte[] MAGIC = "PAWLBACK".getBytes(UTF_8);

  /**
   * All formats have one encoding. A release refuses a later format, since it would drop fields, or
   * could not run the modules. Formats 2, 3 and 4 need cluster versions 3, 4 and 6.
   */
  private static final int LATEST_FORMAT_VERSION = 4;

  private static final int SHA256_LENGTH = 64;
  private static final int VERSION_OFFSET = MAGIC.length + SHA256_LENGTH;

  public List<Integer> listPartitions() {
    return IntStream.rangeClosed(1, indexes.size()).boxed().toList();
  }

  public Manifest withCatalog(CatalogBackup newCatalog) {
    return new Manifest(
        createdAtMillis,
        newCatalog,
        binaries,
        indexes,
        sizeBytes,
        copiedBytes,
        unusedEpoch,
        recordedMillis,
        ledger,
        pausePositions);
  }

  /** Returns the earliest format whose releases can restore all of the backup. */
  private int getFormatVersion() {
    if (catalog.clusterVersion() >= ClusterFeature.COMPLETE_RESTORES.getVersion()) {
      return 4;
    } else if (catalog.clusterVersion() >= ClusterFeature.THIRD_SCRIPT_ENGINE.getVersion()) {
      return 3;
    }
    return catalog.streams().stream()
            .anyMatch(stream -> stream.getRequiredClusterVersion() > ClusterFeature.FIRST_VERSION)
        ? 2
        : 1;
  }

  /** Returns the magic, the SHA-256 of the rest in hexadecimal, the format version and this. */
  byte[] encode() {
    WireWriter content = new WireWriter().writeInt(getFormatVersion());
    RecordCodec.write(content, Manifest.class, this);
    byte[] bytes = content.toByteArray();
    return ByteBuffer.allocate(VERSION_OFFSET + bytes.length)
        .put(MAGIC)
        .put(Sha256.computeHex(bytes).getBytes(UTF_8))
        .put(bytes)
        .array();
  }

  static Manifest decode(String name, byte[] encoded) {
    if (encoded.length < VERSION_OFFSET
        || !Arrays.equals(encoded, 0, MAGIC.length, MAGIC, 0, MAGIC.length)) {
      throw new DamagedBackupException(name + " is not a manifest");
    }
    byte[] content = Arrays.copyOfRange(encoded, VERSION_OFFSET, encoded.length);
    new StoredObject(name, new String(encoded, MAGIC.length, SHA256_LENGTH, UTF_8), content.length)
        .checkContent(content);
    WireReader reader = new WireReader(content);
    int version = reader.readInt();
    if (version < 1 || version > LATEST_FORMAT_VERSION) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "%s has backup format %d, but this release reads formats up to %d"
              .formatted(name, version, LATEST_FORMAT_VERSION));
    }
    return RecordCodec.read(reader, Manifest.class);
  }
}
