package dev.pawl.client;

import java.security.SecureRandom;

/** Identifiers that must differ between processes, however alike their start. Thread-safe. */
final class RandomIds {
  private static final SecureRandom RANDOM = new SecureRandom();

  private RandomIds() {}

  static long createLong() {
    return RANDOM.nextLong();
  }
}
