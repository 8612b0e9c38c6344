package dev.pawl.control.catalog;

import dev.pawl.protocol.wire.Sha256;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Hashes the secrets of tokens. They are random, so an unsalted hash is enough. */
public final class Secrets {
  private static final int TOKEN_ID_LENGTH = 16;

  private Secrets() {}

  public static String getTokenId(String secretSha256) {
    return secretSha256.substring(0, TOKEN_ID_LENGTH);
  }

  /**
   * Returns what the catalog stores of a token's secret. If an earlier release drops the token's
   * stream, as in a restore, no secret matches, so the token never reaches the whole tenant.
   */
  public static String bindToStream(String secretSha256, @Nullable String stream) {
    return stream == null ? secretSha256 : computeSha256(secretSha256 + "/" + stream);
  }

  public static String computeSha256(String text) {
    return computeSha256(text.getBytes(StandardCharsets.UTF_8));
  }

  public static String computeSha256(byte[] bytes) {
    return Sha256.computeHex(bytes);
  }
}
