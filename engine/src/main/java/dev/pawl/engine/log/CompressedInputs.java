package dev.pawl.engine.log;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.util.Native;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.HistorySplitter.SizeConsumer;
import io.airlift.compress.v3.zstd.ZstdJavaDecompressor;
import java.util.Arrays;
import org.slf4j.LoggerFactory;

/**
 * Compresses the inputs of one leader's entries. Followers store them as they are, and only a
 * reader of history decompresses them. It uses no native code for that, so every node can.
 *
 * <pre>
 * inputs: | sized: pairs of a tenant and its bytes of the entry | original size | Zstandard frame |
 * </pre>
 */
public final class CompressedInputs {
  /** The format version of an entry whose inputs are compressed. It differs in nothing else. */
  static final byte FORMAT_VERSION = 3;

  /** Smaller inputs repeat too little, and their commit is padded to 4 KiB. */
  private static final int MIN_INPUT_BYTES = 1024;

  private static final int LEVEL = 1;
  private static final int MAX_SKIPPED_COUNT = 256;
  private static final boolean IS_AVAILABLE = loadLibrary();
  private static final ThreadLocal<ZstdCompressCtx> CONTEXT =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(LEVEL));

  /** How many entries to skip after the next one that does not shrink by a quarter. */
  private int backoffCount = 1;

  private int remainingSkipCount;

  private static boolean loadLibrary() {
    try {
      Native.load();
      return true;
    } catch (LinkageError e) {
      LoggerFactory.getLogger(CompressedInputs.class)
          .warn(
              "This node does not compress inputs, because it cannot load zstd-jni from java.io.tmpdir: {}",
              e.toString());
      return false;
    }
  }

  /** Initializes this class, and so loads the native library, which no turn should wait for. */
  public static void initialize() {}

  /** Returns {@code entry} with compressed inputs, or itself if that would gain too little. */
  public byte[] compressEntry(byte[] entry) {
    int recordsEnd = RecordCursor.getRecordsEnd(entry);
    int inputBytes = entry.length - recordsEnd;
    if (inputBytes < MIN_INPUT_BYTES || !IS_AVAILABLE) {
      return entry;
    } else if (remainingSkipCount > 0) {
      remainingSkipCount--;
      return entry;
    }
    byte[] frame = new byte[(int) Zstd.compressBound(inputBytes)];
    int frameBytes =
        CONTEXT.get().compressByteArray(frame, 0, frame.length, entry, recordsEnd, inputBytes);
    WireWriter prefix = new WireWriter();
    int maxBytes = inputBytes - inputBytes / 4;
    if (frameBytes <= maxBytes) {
      writeTenantSizes(entry, prefix);
    }
    if (prefix.writeVarint(inputBytes).getSize() + frameBytes > maxBytes) {
      remainingSkipCount = backoffCount;
      backoffCount = Math.min(2 * backoffCount, MAX_SKIPPED_COUNT);
      return entry;
    }
    backoffCount = 1;
    byte[] compressed = Arrays.copyOf(entry, recordsEnd + prefix.getSize() + frameBytes);
    compressed[0] = FORMAT_VERSION;
    System.arraycopy(prefix.getArray(), 0, compressed, recordsEnd, prefix.getSize());
    System.arraycopy(frame, 0, compressed, recordsEnd + prefix.getSize(), frameBytes);
    return compressed;
  }

  /** Every replica counts these as it writes the entry; see {@link TenantExtracts}. */
  private static void writeTenantSizes(byte[] entry, WireWriter writer) {
    int start = writer.beginSized();
    TenantExtracts.measureEntry(
        entry, (tenantId, sizeBytes) -> writer.writeVarint(tenantId).writeVarint(sizeBytes));
    writer.endSized(start);
  }

  static boolean isCompressed(byte[] entry) {
    return entry[0] == FORMAT_VERSION;
  }

  /** Reports what {@link TenantExtracts#measureEntry} did before the entry was compressed. */
  static void readTenantSizes(byte[] entry, SizeConsumer sizes) {
    WireReader reader = new WireReader(entry, RecordCursor.getRecordsEnd(entry), entry.length);
    for (int end = reader.readCount() + reader.getPosition(); reader.getPosition() < end; ) {
      sizes.addBytes(reader.readCount(), reader.readCount());
    }
  }

  /** Undoes {@link #compressEntry}. */
  public static byte[] decompressEntry(byte[] stored) {
    if (!isCompressed(stored)) {
      return stored;
    }
    int recordsEnd = RecordCursor.getRecordsEnd(stored);
    WireReader reader = new WireReader(stored, recordsEnd, stored.length);
    reader.skip(reader.readCount());
    int inputBytes = reader.readCount();
    byte[] entry = Arrays.copyOf(stored, recordsEnd + inputBytes);
    entry[0] = RecordCursor.FORMAT_VERSION;
    new ZstdJavaDecompressor()
        .decompress(
            stored, reader.getPosition(), reader.getRemaining(), entry, recordsEnd, inputBytes);
    return entry;
  }
}
