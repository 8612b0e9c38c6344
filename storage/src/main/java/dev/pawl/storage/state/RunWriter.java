package dev.pawl.storage.state;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.Row;
import dev.pawl.storage.disk.Checksums;
import dev.pawl.storage.disk.FileOwner;
import dev.pawl.storage.disk.FileSystem;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes rows, in ascending key order, as a new run. One thread at a time calls it. */
final class RunWriter implements Closeable {
  /** The size of one write, which is what a WAL commit may find ahead of it on the disk. */
  static final int WRITE_BYTES = 256 << 10;

  private static final int BLOCK_BYTES = 8 << 10;

  /** A run gets key blocks if they take at most this share of it, and of memory. */
  private static final int MIN_BYTES_PER_KEY_BYTE = 8;

  private static final int MAX_KEY_BYTES = 16 << 20;

  /** A smaller run is read with one or two requests anyway. */
  private static final int MIN_BYTES_FOR_KEY_BLOCKS = 4 * BLOCK_BYTES;

  /** The index keeps the last key of each block in memory, so a long key gets a larger block. */
  private static final int BLOCK_BYTES_PER_KEY_BYTE = 128;

  private final RunFiles files;
  private final long expectedBytes;
  private final RunIndex.Builder index = new RunIndex.Builder();
  private final Row lastRow = new Row();

  /** The bytes that follow the first {@link #writtenBytes} of the file. */
  private final WireWriter pending;

  /** The rows without their values, until these are too large for key blocks. */
  private @Nullable WireWriter keys = new WireWriter();

  private boolean isWritingKeys;
  private long writtenBytes;
  private int blockStart;
  private int lastRowStart;
  private RunFiles.@Nullable Output output;

  /** {@code expectedBytes} is an estimate of the run's size, which selects a file to reuse. */
  RunWriter(RunFiles files, long expectedBytes) {
    this.files = files;
    this.expectedBytes = expectedBytes;
    pending = new WireWriter(Math.clamp(expectedBytes, 0, WRITE_BYTES) + 2 * BLOCK_BYTES);
    pending.writeRaw(files.getOwner().encodeLabel(), 0, FileOwner.LABEL_BYTES);
    blockStart = pending.getSize();
  }

  static long alignUp(long sizeBytes) {
    return Math.ceilDiv(sizeBytes, FileSystem.BLOCK_BYTES) * FileSystem.BLOCK_BYTES;
  }

  void add(Row row) throws IOException {
    index.addKey(row);
    if (keys != null) {
      row.writeKeyTo(keys);
      if (keys.getSize() > Math.min(MAX_KEY_BYTES, expectedBytes / MIN_BYTES_PER_KEY_BYTE)) {
        keys = null;
      }
    }
    appendRow(row);
  }

  private void appendRow(Row row) throws IOException {
    lastRowStart = pending.getSize();
    row.writeTo(pending);
    if (pending.getSize() - blockStart
        >= Math.max(BLOCK_BYTES, BLOCK_BYTES_PER_KEY_BYTE * row.getKeyLength())) {
      finishBlock();
    }
  }

  void addDeletedRange(KeyRange range) {
    index.addDeletedRange(range);
  }

  /** Syncs the file and returns the run, with one reference; or no run if nothing was added. */
  List<Run> finish() throws IOException {
    if (index.isEmpty()) {
      return List.of();
    }
    finishBlock();
    if (keys != null && writtenBytes + pending.getSize() >= MIN_BYTES_FOR_KEY_BLOCKS) {
      writeKeyBlocks(keys);
    }
    int indexStart = pending.getSize();
    long dataBytes = writtenBytes + indexStart - FileOwner.LABEL_BYTES;
    index.encode(pending);
    int indexBytes = pending.getSize() - indexStart;
    int checksum = Checksums.compute(pending.getArray(), indexStart, indexBytes);
    RunIndex runIndex =
        RunIndex.decode(new WireReader(pending.getArray(), indexStart, pending.getSize()));
    int paddingBytes = (int) alignUp(pending.getSize()) - pending.getSize();
    pending.writeRaw(new byte[paddingBytes], 0, paddingBytes);
    writePending(pending.getSize());
    RunFiles.RunFile file = getOutput().finish();
    Run.Descriptor descriptor =
        new Run.Descriptor(
            file.getNumber(), dataBytes, indexBytes, checksum, FileOwner.LABEL_BYTES);
    return List.of(new Run(files, file, descriptor, runIndex));
  }

  /** Discards the file, unless {@link #finish} has returned. */
  @Override
  public void close() throws IOException {
    if (output != null) {
      output.close();
    }
  }

  private void writeKeyBlocks(WireWriter keyRows) throws IOException {
    isWritingKeys = true;
    Row key = new Row();
    for (int offset = 0; offset < keyRows.getSize(); offset = key.getEnd()) {
      appendRow(key.wrap(keyRows.getArray(), offset, keyRows.getSize()));
    }
    finishBlock();
  }

  private void finishBlock() throws IOException {
    int length = pending.getSize() - blockStart;
    if (length == 0) {
      return;
    }
    lastRow.wrap(pending.getArray(), lastRowStart, pending.getSize());
    int checksum = Checksums.compute(pending.getArray(), blockStart, length);
    if (isWritingKeys) {
      index.addKeyBlock(length, checksum, lastRow);
    } else {
      index.addBlock(length, checksum, lastRow);
    }
    if (pending.getSize() >= WRITE_BYTES) {
      writePending(pending.getSize() - pending.getSize() % WRITE_BYTES);
    }
    blockStart = pending.getSize();
  }

  private void writePending(int length) throws IOException {
    byte[] bytes = pending.getArray();
    ByteBuffer buffer = files.acquireBuffer();
    for (int offset = 0; offset < length; offset += WRITE_BYTES) {
      buffer.clear().put(bytes, offset, Math.min(WRITE_BYTES, length - offset));
      getOutput().append(buffer.flip());
    }
    files.releaseBuffer(buffer);
    writtenBytes += length;
    System.arraycopy(bytes, length, bytes, 0, pending.getSize() - length);
    pending.truncate(pending.getSize() - length);
  }

  private RunFiles.Output getOutput() throws IOException {
    if (output == null) {
      output = files.openOutput(alignUp(expectedBytes));
    }
    return output;
  }
}
