package dev.pawl.storage.local;

import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileSystem;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** An open file of a {@link LocalFileSystem}. */
final class LocalFile implements FileHandle {
  private static final int DIRECT_READ_BYTES = 2 << 20;

  /** Bounds the native buffer that the JDK keeps for each thread. */
  private static final int CACHED_READ_BYTES = 256 << 10;

  /** The content is discarded, so threads may overwrite each other's. */
  private static final ByteBuffer PREFETCH_BUFFER = ByteBuffer.allocateDirect(CACHED_READ_BYTES);

  /**
   * Serves one large direct read at a time. New memory would cost a page fault and a segment of the
   * device's request for each 4 KiB.
   */
  private static final AtomicReference<@Nullable ByteBuffer> IDLE_READ_BUFFER =
      new AtomicReference<>(WriteBuffers.allocate(DIRECT_READ_BYTES));

  private final FileChannel channel;
  private final boolean isDirect;

  LocalFile(FileChannel channel, boolean isDirect) {
    this.channel = channel;
    this.isDirect = isDirect;
  }

  @Override
  public long getSizeBytes() throws IOException {
    return channel.size();
  }

  @Override
  public int read(long offset, byte[] target, int length) throws IOException {
    try {
      return isDirect ? readDirect(offset, target, length) : readCached(offset, target, length);
    } catch (ClosedChannelException closed) {
      InterruptedIOException interruption =
          new InterruptedIOException("the read at offset " + offset + " was interrupted");
      interruption.initCause(closed);
      throw interruption;
    }
  }

  @Override
  public void prefetch(long offset, int length) throws IOException {
    for (long start = offset; start < offset + length; start += CACHED_READ_BYTES) {
      channel.read(PREFETCH_BUFFER.duplicate(), start);
    }
  }

  @Override
  public void write(ByteBuffer bytes, long offset) throws IOException {
    while (bytes.hasRemaining()) {
      channel.write(bytes, offset + bytes.position());
    }
  }

  @Override
  public void truncate(long sizeBytes) throws IOException {
    channel.truncate(sizeBytes);
  }

  @Override
  public void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private int readCached(long offset, byte[] target, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(target);
    while (buffer.position() < length) {
      buffer.limit(Math.min(length, buffer.position() + CACHED_READ_BYTES));
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        break;
      }
    }
    return buffer.position();
  }

  private int readDirect(long offset, byte[] target, int length) throws IOException {
    int blockBytes = FileSystem.BLOCK_BYTES;
    int chunkBytes = Math.min(DIRECT_READ_BYTES, Math.ceilDiv(length, blockBytes) * blockBytes);
    ByteBuffer shared = chunkBytes > CACHED_READ_BYTES ? IDLE_READ_BUFFER.getAndSet(null) : null;
    if (shared == null) {
      try (Arena arena = Arena.ofConfined()) {
        return readBlocks(
            offset, target, length, arena.allocate(chunkBytes, blockBytes).asByteBuffer());
      }
    }
    try {
      return readBlocks(offset, target, length, shared.slice(0, chunkBytes));
    } finally {
      IDLE_READ_BUFFER.set(shared);
    }
  }

  /** Reads whole blocks into the aligned {@code chunk}, and copies the requested part. */
  private int readBlocks(long offset, byte[] target, int length, ByteBuffer chunk)
      throws IOException {
    int copiedBytes = 0;
    while (copiedBytes < length) {
      int skippedBytes = (int) ((offset + copiedBytes) % FileSystem.BLOCK_BYTES);
      int readBytes = channel.read(chunk.clear(), offset + copiedBytes - skippedBytes);
      int usedBytes = Math.min(readBytes - skippedBytes, length - copiedBytes);
      if (usedBytes <= 0) {
        break;
      }
      chunk.get(skippedBytes, target, copiedBytes, usedBytes);
      copiedBytes += usedBytes;
    }
    return copiedBytes;
  }
}
