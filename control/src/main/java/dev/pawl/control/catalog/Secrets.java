package dev.pawl.control.catalog;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Hashes the secrets of tokens. They are random, so an unsalted hash is enough. */
public final class Secrets {
  private static final int TOKEN_ID_LENGTH = 16;

  private Secrets() {}

  public static String getTokenId(String secretSha256) {
    return secretSha256.substring(0, TOKEN_ID_LENGTH);
  }

  public static String computeSha256(String text) {
    return computeSha256(text.getBytes(StandardCharsets.UTF_8));
  }

  public static String computeSha256(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java runtime has SHA-256", e);
    }
  }
}
