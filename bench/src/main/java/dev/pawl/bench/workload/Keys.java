package dev.pawl.bench.workload;

import java.nio.charset.StandardCharsets;

/** Converts between key numbers and key names, which are "v" and nine digits. */
public final class Keys {
  public static final int NAME_SIZE = 10;

  private Keys() {}

  /** Writes the name of {@code key} to the first {@link #NAME_SIZE} bytes of {@code name}. */
  public static void writeName(int key, byte[] name) {
    name[0] = 'v';
    int remaining = key;
    for (int index = NAME_SIZE - 1; index > 0; index--) {
      name[index] = (byte) ('0' + remaining % 10);
      remaining /= 10;
    }
  }

  public static String formatName(int key) {
    byte[] name = new byte[NAME_SIZE];
    writeName(key, name);
    return new String(name, StandardCharsets.US_ASCII);
  }

  public static int parseName(String name) {
    return Integer.parseInt(name, 1, name.length(), 10);
  }
}
