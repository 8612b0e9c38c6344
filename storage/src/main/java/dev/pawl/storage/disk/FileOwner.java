package dev.pawl.storage.disk;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The data directory that wrote a file, and the node that used that directory.
 *
 * <pre>
 * owner  directory id 8 | cluster id 8 | node id 4
 * label  "PAWO" | owner | CRC32C 4
 * </pre>
 *
 * @param directoryId a random value that is drawn when the directory is created
 * @param clusterId 0, like {@code nodeId}, in a file from before the node knew its cluster
 */
public record FileOwner(long directoryId, long clusterId, int nodeId) {
  public static final int LABEL_BYTES = 28;

  private static final int LABEL_MAGIC = 0x4f574150;
  private static final int LABEL_CHECKSUM_OFFSET = LABEL_BYTES - Integer.BYTES;

  public static FileOwner ofDirectory(long directoryId) {
    return new FileOwner(directoryId, 0, 0);
  }

  public static FileOwner decode(WireReader reader) {
    return new FileOwner(reader.readLong(), reader.readLong(), reader.readInt());
  }

  /** Returns the owner in the label at the start of {@code bytes}, if that label is valid. */
  public static @Nullable FileOwner findInLabel(byte[] bytes) {
    boolean isValid =
        bytes.length >= LABEL_BYTES
            && Bytes.getInt(bytes, 0) == LABEL_MAGIC
            && Bytes.getInt(bytes, LABEL_CHECKSUM_OFFSET)
                == Checksums.compute(bytes, 0, LABEL_CHECKSUM_OFFSET);
    return isValid ? decode(new WireReader(bytes, Integer.BYTES, LABEL_CHECKSUM_OFFSET)) : null;
  }

  public WireWriter encode(WireWriter writer) {
    return writer.writeLong(directoryId).writeLong(clusterId).writeInt(nodeId);
  }

  public byte[] encodeLabel() {
    WireWriter writer = encode(new WireWriter().writeInt(LABEL_MAGIC));
    return writer.writeInt(Checksums.compute(writer.getArray(), 0, writer.getSize())).toByteArray();
  }

  public boolean hasCluster() {
    return clusterId != 0;
  }

  /** Returns whether both owners have a cluster, and differ in it or in the node. */
  public boolean isOtherNode(FileOwner other) {
    return hasCluster()
        && other.hasCluster()
        && (clusterId != other.clusterId || nodeId != other.nodeId);
  }

  @Override
  public String toString() {
    String directory = "data directory " + Long.toHexString(directoryId);
    return hasCluster()
        ? "node " + nodeId + " of cluster " + Long.toHexString(clusterId) + " (" + directory + ")"
        : directory;
  }
}
