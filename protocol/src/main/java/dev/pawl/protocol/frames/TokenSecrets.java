package dev.pawl.protocol.frames;

import java.util.HexFormat;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** The form of a token's secret. The client that creates a token generates it. */
public final class TokenSecrets {
  private static final String PREFIX = "pawl_";
  private static final int SECRET_BYTES = 24;
  private static final Pattern FORM =
      Pattern.compile(PREFIX + "[0-9a-f]{" + 2 * SECRET_BYTES + "}");

  private TokenSecrets() {}

  /** Outside a simulation, {@code random} must be a {@link java.security.SecureRandom}. */
  public static String generateSecret(RandomGenerator random) {
    byte[] bytes = new byte[SECRET_BYTES];
    random.nextBytes(bytes);
    return PREFIX + HexFormat.of().formatHex(bytes);
  }

  public static boolean isWellFormed(String text) {
    return FORM.matcher(text).matches();
  }
}
