package dev.pawl.protocol.node;

import dev.pawl.protocol.wire.MalformedDataException;

/** The refusal of stored data that a later release wrote. */
public final class FormatVersions {
  private FormatVersions() {}

  /**
   * Returns {@code version} if it is from 1 to {@code newestVersion}. It throws no {@link
   * MalformedDataException}, which callers treat as damage or as bad input.
   */
  public static int requireSupported(String subject, int version, int newestVersion) {
    if (version < 1 || version > newestVersion) {
      throw new IllegalStateException(
          describeMismatch(subject, Integer.toString(version), newestVersion));
    }
    return version;
  }

  public static String describeMismatch(String subject, String version, int newestVersion) {
    return "%s has format version %s, and this release reads only versions up to %d; run the release that wrote it"
        .formatted(subject, version, newestVersion);
  }
}
