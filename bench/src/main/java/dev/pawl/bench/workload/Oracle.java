package dev.pawl.bench.workload;

import java.io.IOException;
import java.util.function.Consumer;

/**
 * Computes the expected state and outputs of one instance at a time, and shares no code with the
 * server. Used by one thread.
 */
public interface Oracle extends AutoCloseable {
  /**
   * Starts an instance that has received no message.
   *
   * @param outputs receives its outputs in order, by the time that {@link #finishInstance} returns
   */
  void startInstance(int key, int moduleIndex, Consumer<byte[]> outputs)
      throws IOException, InterruptedException;

  /** Applies the first {@code size} bytes of {@code payload}. */
  void apply(byte[] payload, int size) throws IOException;

  /** Returns the instance's state. */
  byte[] finishInstance() throws IOException;

  @Override
  default void close() {}
}
