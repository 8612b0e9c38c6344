package dev.pawl.bench.workload;

import java.io.IOException;
import java.util.List;

/**
 * A seeded workload. Keys, tenants and streams are numbered from 0. Unless it overrides the methods
 * on streams, tenant N has only stream N. Immutable, and shared by all threads.
 *
 * <p>A payload depends only on its key and its ordinal within that key, apart from the send time,
 * which affects no state. So a checker needs only each key's message count to regenerate its input.
 * Ordinal 0 creates the instance at its full size.
 */
public interface Workload {
  int getKeyCount();

  int getTenantCount();

  int getTenant(int key);

  default int getStreamCount() {
    return getTenantCount();
  }

  default int getStream(int key) {
    return getTenant(key);
  }

  default List<Integer> listStreams(int tenant) {
    return List.of(tenant);
  }

  /** Returns the names of the modules. Each stream has the first {@link #getModuleCount}. */
  List<String> getModuleNames();

  default int getModuleCount(int stream) {
    return getModuleNames().size();
  }

  /** Returns the WebAssembly binary or script of one of a stream's modules. */
  byte[] createModule(int stream, int moduleIndex);

  /** Returns whether each module forwards every message to a second stage; see {@code depot.c}. */
  default boolean hasDepots() {
    return false;
  }

  /** Returns whether an instance has its final state only once it has no timer left. */
  default boolean hasExpiringTimers() {
    return false;
  }

  /** Creates the share of the traffic that goes to {@code keys}. */
  KeySelector createKeySelector(int[] keys);

  int getMaxPayloadSize();

  /**
   * Writes a payload to the start of {@code payload}, and returns its size. Each output of this
   * message ends with {@code sendTime}.
   */
  int writePayload(int key, int ordinal, long sendTime, byte[] payload);

  /** Returns how many bytes at the end of each output have the send time. */
  default int getSendTimeSize() {
    return Long.BYTES;
  }

  default long getSendTime(byte[] output) {
    return GuestMath.getSendTime(output);
  }

  /** Throws if {@link #createOracle} could not work here, so that a run fails before it starts. */
  default void prepareOracle() throws IOException, InterruptedException {}

  Oracle createOracle();
}
