package dev.pawl.storage.state;

import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.storage.disk.Checksums;
import dev.pawl.storage.disk.DamagedDataException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * An immutable file of sorted rows: its owner's label, blocks, then their index. Its range
 * tombstones apply to older runs only. Thread-safe.
 *
 * <p>The manifest has the checksum of the index, and the index has those of the blocks, so the old
 * content of a recycled file is never valid. The file is recycled with the last reference.
 */
final class Run {
  /**
   * What the manifest records of a run.
   *
   * @param dataOffset where the blocks start; 0 in format 1, which has no label
   */
  record Descriptor(
      long fileNumber, long dataBytes, int indexBytes, int indexChecksum, int dataOffset) {
    /** Returns how much of its file the run has written. */
    long getFileBytes() {
      return RunWriter.alignUp(dataOffset + dataBytes + indexBytes);
    }
  }

  private final RunFiles files;
  private final RunFiles.RunFile file;
  private final Descriptor descriptor;
  private final RunIndex index;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  Run(RunFiles files, RunFiles.RunFile file, Descriptor descriptor, RunIndex index) {
    this.files = files;
    this.file = file;
    this.descriptor = descriptor;
    this.index = index;
    files.addIndexBytes(getIndexMemoryBytes());
  }

  /** Reads and verifies the index of a run. The caller owns one reference. */
  static Run open(RunFiles files, Descriptor descriptor) throws IOException {
    RunFiles.RunFile file = files.getRecoveredFile(descriptor.fileNumber);
    Path path = file.getPath();
    if (file.getSizeBytes() < descriptor.getFileBytes()) {
      throw new DamagedDataException(path + " is truncated to " + file.getSizeBytes() + " bytes");
    }
    byte[] bytes = new byte[descriptor.indexBytes];
    try (RunFileReader reader = files.createReader(path, descriptor.dataOffset)) {
      reader.read(descriptor.dataBytes, bytes, bytes.length);
    }
    if (Checksums.compute(bytes, 0, bytes.length) != descriptor.indexChecksum) {
      throw new DamagedDataException(path + " has a checksum mismatch in its index");
    }
    try {
      RunIndex index = RunIndex.decode(new WireReader(bytes));
      long blocksEnd = index.getKeyIndex().getDataBytes();
      if (blocksEnd != descriptor.dataBytes) {
        throw new MalformedDataException("the blocks end at offset " + blocksEnd);
      }
      return new Run(files, file, descriptor, index);
    } catch (MalformedDataException error) {
      throw new DamagedDataException(path + " has an invalid index", error);
    }
  }

  Path getPath() {
    return file.getPath();
  }

  RunFiles.RunFile getFile() {
    return file;
  }

  RunFileReader createReader() {
    return files.createReader(getPath(), descriptor.dataOffset);
  }

  Descriptor getDescriptor() {
    return descriptor;
  }

  RunIndex getIndex() {
    return index;
  }

  long getSizeBytes() {
    return descriptor.dataBytes + descriptor.indexBytes;
  }

  /** Decoding adds the offsets of each block, which take about a quarter of the encoded size. */
  private long getIndexMemoryBytes() {
    return descriptor.indexBytes * 5L / 4;
  }

  void retain() {
    referenceCount.incrementAndGet();
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      files.addIndexBytes(-getIndexMemoryBytes());
      files.recycle(file);
    }
  }
}
