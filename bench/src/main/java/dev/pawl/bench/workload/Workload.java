package dev.pawl.bench.workload;

import java.util.List;

/**
 * A seeded workload. Keys and tenants are numbered from 0. Immutable, and shared by all threads.
 *
 * <p>A payload depends only on its key and its ordinal within that key, apart from the send time,
 * which affects no state. So a checker needs only each key's message count to regenerate its input.
 * Ordinal 0 creates the instance at its full size.
 */
public interface Workload {
  int getKeyCount();

  int getTenantCount();

  int getTenant(int key);

  /** Returns the names of the modules on every tenant's stream. */
  List<String> getModuleNames();

  /** Returns the WebAssembly binary of one of a tenant's modules. */
  byte[] createModule(int tenant, int moduleIndex);

  /** Returns whether each module forwards every message to a second stage; see {@code depot.c}. */
  default boolean hasDepots() {
    return false;
  }

  /** Creates the share of the traffic that goes to {@code keys}. */
  KeySelector createKeySelector(int[] keys);

  int getPayloadSize();

  /** Fills {@code payload}. Each output of this message ends with {@code sendTime}. */
  void writePayload(int key, int ordinal, long sendTime, byte[] payload);

  /** Creates the model of an instance that has received no message. */
  InstanceModel createModel(int key, int moduleIndex);
}
