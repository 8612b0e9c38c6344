package dev.pawl.engine.log;

import dev.pawl.protocol.wire.WireWriter;

/** The SplitMix64 generator. Replay depends on its exact values, so it must never change. */
public final class SplitMix {
  /** The step between successive states. */
  public static final long INCREMENT = 0x9e3779b97f4a7c15L;

  private SplitMix() {}

  /** Returns {@code seed} as an entry's inputs have it. */
  public static byte[] encodeSeed(long seed) {
    return new WireWriter(Long.BYTES).writeLong(seed).toByteArray();
  }

  /** Returns the random value of a state. */
  public static long mix(long state) {
    long value = (state ^ (state >>> 30)) * 0xbf58476d1ce4e5b9L;
    value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
    return value ^ (value >>> 31);
  }
}
