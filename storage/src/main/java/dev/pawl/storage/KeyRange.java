package dev.pawl.storage;

import java.util.Arrays;

/** The keys in [{@code start}, {@code end}), in unsigned byte order. */
public record KeyRange(byte[] start, byte[] end) {
  /** Returns the range of keys that begin with {@code prefix}, which has a byte below 0xff. */
  public static KeyRange ofPrefix(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xff) {
      length--;
    }
    byte[] end = Arrays.copyOf(prefix, length);
    end[length - 1]++;
    return new KeyRange(prefix, end);
  }

  public boolean isEmpty() {
    return Arrays.compareUnsigned(start, end) >= 0;
  }

  /** Returns the part of this range that follows {@code key}. */
  public KeyRange startAfter(byte[] key) {
    return new KeyRange(Arrays.copyOf(key, key.length + 1), end);
  }
}
