package dev.pawl.verify.faults;

import java.util.SplittableRandom;

/** Gives each sequence its key, with a fifth of all messages on a few hot keys. */
record KeyDistribution(long seed, int keyCount) {
  private static final int HOT_KEY_COUNT = 16;

  String getKey(int sequence) {
    SplittableRandom random = new SplittableRandom(seed + sequence);
    int bound = random.nextInt(5) == 0 ? Math.min(HOT_KEY_COUNT, keyCount) : keyCount;
    return "key-" + random.nextInt(bound);
  }
}
