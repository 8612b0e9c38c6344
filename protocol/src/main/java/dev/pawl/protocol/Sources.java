package dev.pawl.protocol;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The identifiers and epochs of sources.
 *
 * <p>A <em>named</em> source is opened on a partition before it sends there. The open fences older
 * epochs, and its mark is kept as long as the stream. An <em>ephemeral</em> source needs no open,
 * fences nothing, and its mark is dropped after {@link #EPHEMERAL_RETENTION_MILLIS} without a
 * message; each of its messages carries an epoch from the time of its first attempt.
 */
public final class Sources {
  /** The previous sequence of a source's first message to a partition. Sequences start at 0. */
  public static final long NO_SEQUENCE = -1;

  public static final long EPHEMERAL_RETENTION_MILLIS = 10 * 60_000;

  /**
   * How long a mark outlives the retention, for clock errors and requests that are on their way.
   */
  public static final long EXPIRY_MARGIN_MILLIS = 60_000;

  private static final int EPOCH_RANDOM_BITS = 20;

  private Sources() {}

  public static long getNamedId(String name) {
    return hashName(name, "the source name") | 1;
  }

  /** Returns the id of an ephemeral source that is found again by name: an idempotency key. */
  public static long getEphemeralId(String name) {
    return getEphemeralId(hashName(name, "the idempotency key"));
  }

  public static long getEphemeralId(long randomBits) {
    return randomBits & ~1L;
  }

  public static boolean isNamed(long sourceId) {
    return (sourceId & 1) != 0;
  }

  /** Returns an epoch that orders by issue time; the random bits separate simultaneous opens. */
  public static long createEpoch(long issuedAtMillis, int randomBits) {
    return issuedAtMillis << EPOCH_RANDOM_BITS | (randomBits & ((1 << EPOCH_RANDOM_BITS) - 1));
  }

  public static long getIssueTimeMillis(long epoch) {
    return epoch >>> EPOCH_RANDOM_BITS;
  }

  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK provides SHA-256", e);
    }
  }

  private static long hashName(String name, String description) {
    return Bytes.getLong(createSha256().digest(Utf8.encode(name, description)), 0);
  }
}
