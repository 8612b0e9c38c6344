package dev.pawl.protocol.wire;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The hash that identifies binaries, tokens, source names and the objects of a backup. */
public final class Sha256 {
  private Sha256() {}

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java runtime has SHA-256", e);
    }
  }

  /** Returns the hash of {@code bytes} in lower-case hexadecimal. */
  public static String computeHex(byte[] bytes) {
    return HexFormat.of().formatHex(createDigest().digest(bytes));
  }

  /** Like {@link #computeHex}, for the bytes that {@code digest} has taken. */
  public static String finishHex(MessageDigest digest) {
    return HexFormat.of().formatHex(digest.digest());
  }
}
