package dev.pawl.bench.workload;

import org.jspecify.annotations.Nullable;

/** A Java implementation of one guest instance, sharing no code with the server. */
public interface InstanceModel {
  /** Applies a message and returns its output, if any. */
  byte @Nullable [] apply(byte[] payload);

  byte[] getState();
}
