package dev.pawl.storage.disk;

import java.io.IOException;
import java.nio.file.Path;

/** A file cannot be created, because the volume is full. XFS allocates inodes on demand. */
public final class NoSpaceException extends IOException {
  public NoSpaceException(Path file) {
    super("no space left to create " + file);
  }
}
