package dev.pawl.protocol.values;

/**
 * Everything that determines what a module version computes. Versions with equal ids share one
 * loaded module.
 *
 * @param configSha256 {@link #NO_CONFIG} for an empty configuration
 */
public record CodeId(String sha256, int executionLevel, String configSha256) {
  public static final String NO_CONFIG = "";

  public boolean hasConfig() {
    return !configSha256.equals(NO_CONFIG);
  }

  public CodeId withConfigOf(CodeId other) {
    return new CodeId(sha256, executionLevel, other.configSha256);
  }

  public CodeId withoutConfig() {
    return new CodeId(sha256, executionLevel, NO_CONFIG);
  }
}
