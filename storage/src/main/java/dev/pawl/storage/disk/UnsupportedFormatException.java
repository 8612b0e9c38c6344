package dev.pawl.storage.disk;

import dev.pawl.protocol.node.FormatVersions;
import java.io.IOException;
import java.nio.file.Path;

/** An intact file has a format version that this release cannot read. It is left unchanged. */
public final class UnsupportedFormatException extends IOException {
  public UnsupportedFormatException(Path path, int version, int supportedVersion) {
    this(path, Integer.toString(version), supportedVersion);
  }

  public UnsupportedFormatException(Path path, String version, int supportedVersion) {
    super(FormatVersions.describeMismatch(path.toString(), version, supportedVersion));
  }
}
