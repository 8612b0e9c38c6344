package dev.pawl.storage.disk;

import dev.pawl.protocol.wire.Bytes;
import java.io.IOException;
import java.util.function.Predicate;

/**
 * A few bytes of memory that outlive a process, but not its machine's kernel, and that no copy of
 * the node's disk includes. One process at a time has them.
 */
public interface MarkerMemory extends AutoCloseable {
  /** That of a machine that has no such memory. */
  MarkerMemory NONE =
      new MarkerMemory() {
        @Override
        public byte[] read() {
          return Bytes.EMPTY;
        }

        @Override
        public void write(byte[] content) {}

        @Override
        public long readUptimeMillis() {
          return 0;
        }
      };

  /** Returns the last content that an earlier process has written, or an empty array. */
  byte[] read();

  /** Replaces the content atomically, without blocking, or throws an unchecked exception. */
  void write(byte[] content);

  /** Returns the time since the kernel's boot, suspensions included, without blocking. */
  long readUptimeMillis();

  /**
   * Deletes this node's other markers on this machine, unless a running process has them.
   *
   * @param isOfSameDisk whether a marker's content was written for a copy of this node's disk
   */
  default void deleteOtherMarkers(Predicate<byte[]> isOfSameDisk) throws IOException {}

  @Override
  default void close() {}
}
