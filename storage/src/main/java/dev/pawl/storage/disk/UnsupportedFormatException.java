package dev.pawl.storage.disk;

import java.io.IOException;
import java.nio.file.Path;

/** An intact file has a format version that this release cannot read. It is left unchanged. */
public final class UnsupportedFormatException extends IOException {
  public UnsupportedFormatException(Path path, int version, int supportedVersion) {
    super(
        "%s has format version %d, and this release reads only version %d; run the release that wrote it"
            .formatted(path, version, supportedVersion));
  }
}
