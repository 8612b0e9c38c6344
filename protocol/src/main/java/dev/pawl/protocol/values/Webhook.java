package dev.pawl.protocol.values;

import java.net.URI;
import java.net.URISyntaxException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Pattern;

/**
 * Where a subscription's outputs are posted.
 *
 * @param secret the key of their signatures, in the format of Standard Webhooks
 */
public record Webhook(String url, String secret) {
  public static final int MAX_URL_LENGTH = 1024;

  private static final int MAX_PORT = 65_535;
  private static final int KEY_BYTES = 32;
  private static final String SECRET_PREFIX = "whsec_";
  private static final Pattern SECRET = Pattern.compile(SECRET_PREFIX + "[A-Za-z0-9+/]{43}=");
  private static final Pattern URL = Pattern.compile("(?i)https?://[!-~]+");

  /** Returns a webhook with a random secret. */
  public static Webhook generate(String url) {
    byte[] key = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(key);
    return new Webhook(url, SECRET_PREFIX + Base64.getEncoder().encodeToString(key));
  }

  public boolean hasValidUrl() {
    return url.length() <= MAX_URL_LENGTH && URL.matcher(url).matches() && hasPlainAuthority();
  }

  public boolean hasValidSecret() {
    return SECRET.matcher(secret).matches();
  }

  private boolean hasPlainAuthority() {
    try {
      URI uri = new URI(url);
      return uri.getHost() != null
          && uri.getRawUserInfo() == null
          && uri.getRawFragment() == null
          && uri.getPort() != 0
          && uri.getPort() <= MAX_PORT;
    } catch (URISyntaxException e) {
      return false;
    }
  }

  /** Returns the URL without its path and query, which may contain a credential. */
  public String getOrigin() {
    URI uri = URI.create(url);
    return uri.getScheme() + "://" + uri.getRawAuthority();
  }

  public byte[] decodeKey() {
    return Base64.getDecoder().decode(secret.substring(SECRET_PREFIX.length()));
  }

  /** Omits the URL and the secret. */
  @Override
  public String toString() {
    return "Webhook";
  }
}
