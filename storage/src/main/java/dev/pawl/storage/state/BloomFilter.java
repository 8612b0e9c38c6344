package dev.pawl.storage.state;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * A Bloom filter that keeps all bits of a key in one word, so a probe is one cache miss. With 16
 * bits per key, about 0.5% of the probes for absent keys are false positives. Immutable.
 */
final class BloomFilter {
  private static final int KEYS_PER_WORD = 4;
  private static final int BITS_PER_PROBE = 6;
  private static final int BIT_INDEX_BITS = 6;

  private final long[] words;

  private BloomFilter(long[] words) {
    this.words = words;
  }

  static void encode(IntArrayList keyHashes, WireWriter writer) {
    long[] words = new long[keyHashes.size() / KEYS_PER_WORD + 1];
    for (int index = 0; index < keyHashes.size(); index++) {
      long hash = mixHash(keyHashes.getInt(index));
      words[getWordIndex(hash, words.length)] |= getMask(hash);
    }
    for (long word : words) {
      writer.writeLong(word);
    }
  }

  /** Decodes all whole words that remain in {@code reader}. */
  static BloomFilter decode(WireReader reader) {
    long[] words = new long[Math.max(1, reader.getRemaining() / Long.BYTES)];
    Arrays.setAll(words, index -> reader.readLong());
    return new BloomFilter(words);
  }

  boolean mayContain(int keyHash) {
    long hash = mixHash(keyHash);
    return (getMask(hash) & ~words[getWordIndex(hash, words.length)]) == 0;
  }

  private static long mixHash(int keyHash) {
    long product = keyHash * 0x9e3779b97f4a7c15L;
    product = (product ^ product >>> Integer.SIZE) * 0xbf58476d1ce4e5b9L;
    return product ^ product >>> Integer.SIZE;
  }

  private static int getWordIndex(long hash, int wordCount) {
    return (int) Math.unsignedMultiplyHigh(hash, wordCount);
  }

  private static long getMask(long hash) {
    long mask = 0;
    for (int probe = 0; probe < BITS_PER_PROBE; probe++) {
      mask |= 1L << (hash >>> (probe * BIT_INDEX_BITS));
    }
    return mask;
  }
}
