package dev.pawl.control.catalog;

import dev.pawl.protocol.wire.Sha256;
import java.nio.charset.StandardCharsets;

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
    return Sha256.computeHex(bytes);
  }
}
