package dev.pawl.storage.state;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.storage.Row;
import dev.pawl.storage.disk.Checksums;
import dev.pawl.storage.disk.DamagedDataException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;

/** A position among the rows of one run. It verifies each block that it enters. */
final class RunCursor implements Closeable {
  private static final int MAX_READ_AHEAD_BYTES = 128 << 10;

  /** Most queries read a block or two from each run, so each thread reuses buffers of this size. */
  private static final int REUSED_BUFFER_BYTES = 32 << 10;

  private static final ThreadLocal<Deque<byte[]>> FREE_BUFFERS =
      ThreadLocal.withInitial(ArrayDeque::new);

  private final Path path;
  private final RunIndex index;
  private final RunFileReader reader;
  private final Row row = new Row();
  private final Row indexRow = new Row();

  /** Holds the file's bytes in [{@link #bufferStart}, {@link #bufferEnd}). */
  private byte[] buffer = Bytes.EMPTY;

  private long bufferStart;
  private long bufferEnd;
  private int block;
  private int blockLimit;

  /** {@code index} is that of the run's rows or of its keys. */
  RunCursor(Run run, RunIndex index) {
    path = run.getPath();
    this.index = index;
    reader = run.createReader();
    block = index.getBlockCount();
  }

  RunIndex getIndex() {
    return index;
  }

  boolean hasRow() {
    return block < index.getBlockCount();
  }

  /** Returns the current row, which is valid until the cursor moves. */
  Row getRow() {
    return row;
  }

  /** Moves to the first row whose key is at least {@code key}. */
  void seek(Row key) throws IOException {
    boolean isForward = hasRow() && row.compareKey(key) <= 0;
    if (!isForward || !reachesKey(block, key)) {
      int firstBlock = isForward ? block + 1 : 0;
      enterBlock(
          BinarySearch.findFirst(firstBlock, index.getBlockCount(), at -> reachesKey(at, key)));
    }
    while (hasRow() && row.compareKey(key) < 0) {
      advance();
    }
  }

  void advance() throws IOException {
    if (row.getEnd() < blockLimit) {
      decodeRow(row.getEnd());
    } else {
      enterBlock(block + 1);
    }
  }

  @Override
  public void close() throws IOException {
    releaseBuffer();
    reader.close();
  }

  private boolean reachesKey(int candidateBlock, Row key) {
    return index.viewLastRow(candidateBlock, indexRow).compareKey(key) >= 0;
  }

  private void enterBlock(int target) throws IOException {
    block = target;
    if (!hasRow()) {
      return;
    }
    long start = index.getBlockOffset(block);
    long end = index.getBlockOffset(block + 1);
    if (start < bufferStart || end > bufferEnd) {
      fillBuffer(start, end);
    }
    int offset = (int) (start - bufferStart);
    blockLimit = (int) (end - bufferStart);
    if (Checksums.compute(buffer, offset, blockLimit - offset) != index.getChecksum(block)) {
      throw new DamagedDataException(path + " has a checksum mismatch at offset " + start);
    }
    decodeRow(offset);
  }

  /** Reads one block. While blocks are read in sequence, each read is twice as long as the last. */
  private void fillBuffer(long start, long end) throws IOException {
    boolean isSequential = start > bufferStart && start <= bufferEnd;
    long readAheadBytes =
        isSequential ? Math.min(2 * (bufferEnd - bufferStart), MAX_READ_AHEAD_BYTES) : 0;
    bufferStart = start;
    bufferEnd = Math.clamp(start + readAheadBytes, end, index.getDataBytes());
    int length = (int) (bufferEnd - bufferStart);
    if (buffer.length < length) {
      releaseBuffer();
      buffer = acquireBuffer(length);
    }
    reader.read(start, buffer, length);
  }

  private static byte[] acquireBuffer(int length) {
    if (length > REUSED_BUFFER_BYTES) {
      return new byte[(int) RunWriter.alignUp(length)];
    }
    Deque<byte[]> freeBuffers = FREE_BUFFERS.get();
    return freeBuffers.isEmpty() ? new byte[REUSED_BUFFER_BYTES] : freeBuffers.pop();
  }

  private void releaseBuffer() {
    if (buffer.length == REUSED_BUFFER_BYTES) {
      FREE_BUFFERS.get().push(buffer);
    }
    buffer = Bytes.EMPTY;
  }

  private void decodeRow(int offset) throws DamagedDataException {
    try {
      row.wrap(buffer, offset, blockLimit);
    } catch (MalformedDataException error) {
      throw new DamagedDataException(path + " has an invalid row in block " + block, error);
    }
  }
}
