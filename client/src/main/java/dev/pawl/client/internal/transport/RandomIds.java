package dev.pawl.client.internal.transport;

import java.security.SecureRandom;

/** Identifiers that must differ between processes, however alike their start. Thread-safe. */
public final class RandomIds {
  private static final SecureRandom RANDOM = new SecureRandom();

  private RandomIds() {}

  public static long createLong() {
    return RANDOM.nextLong();
  }
}
