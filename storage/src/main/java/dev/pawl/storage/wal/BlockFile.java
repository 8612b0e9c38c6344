package dev.pawl.storage.wal;

import static dev.pawl.storage.wal.SegmentFormat.BLOCK_BYTES;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.pawl.storage.disk.DirectIo;
import dev.pawl.storage.disk.FileSyncer;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file accessed in whole blocks, bypassing the page cache where the file system allows it. */
final class BlockFile implements Closeable {
  private static final int CHUNK_BYTES = 1 << 20;

  private final FileChannel channel;

  private BlockFile(FileChannel channel) {
    this.channel = channel;
  }

  static BlockFile open(Path path, boolean direct) throws IOException {
    return new BlockFile(direct ? DirectIo.open(path) : FileChannel.open(path, READ, WRITE));
  }

  long getSizeBytes() throws IOException {
    return channel.size();
  }

  /** Reads {@code length} bytes from any offset, or fewer if the file ends first. */
  byte[] read(int offset, int length) throws IOException {
    byte[] bytes = new byte[Math.clamp(channel.size() - offset, 0, length)];
    int chunkBytes = Math.min(CHUNK_BYTES, SegmentFormat.roundUpToBlock(bytes.length));
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer chunk = arena.allocate(chunkBytes, BLOCK_BYTES).asByteBuffer();
      for (int copiedBytes = 0; copiedBytes < bytes.length; ) {
        int skippedBytes = (offset + copiedBytes) % BLOCK_BYTES;
        int readBytes = channel.read(chunk.clear(), (long) offset + copiedBytes - skippedBytes);
        int usedBytes = Math.min(readBytes - skippedBytes, bytes.length - copiedBytes);
        if (usedBytes <= 0) {
          throw new IOException(
              "file ended at offset " + (offset + copiedBytes) + " during a read");
        }
        chunk.get(skippedBytes, bytes, copiedBytes, usedBytes);
        copiedBytes += usedBytes;
      }
    }
    return bytes;
  }

  /** Writes whole blocks from an aligned buffer whose position is 0. */
  void write(ByteBuffer blocks, long offset) throws IOException {
    while (blocks.hasRemaining()) {
      channel.write(blocks, offset + blocks.position());
    }
  }

  /** Overwrites the file, so that later commits change no file system metadata. */
  void fillWithZeros() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer zeros = arena.allocate(CHUNK_BYTES, BLOCK_BYTES).asByteBuffer();
      long sizeBytes = channel.size();
      for (long offset = 0; offset < sizeBytes; offset += CHUNK_BYTES) {
        write(zeros.clear().limit((int) Math.min(CHUNK_BYTES, sizeBytes - offset)), offset);
      }
    }
    channel.force(true);
  }

  void sync(FileSyncer syncer) throws IOException {
    syncer.sync(channel);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
