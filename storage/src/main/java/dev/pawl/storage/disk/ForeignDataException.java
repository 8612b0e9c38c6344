package dev.pawl.storage.disk;

import java.io.IOException;
import java.nio.file.Path;

/** A node's directory mixes the files of several nodes or clusters. They are left unchanged. */
public final class ForeignDataException extends IOException {
  public ForeignDataException(String conflict) {
    super(
        conflict
            + "; restore this node's own files, or move the whole data directory away so that the"
            + " node rebuilds its replicas from peers");
  }

  public ForeignDataException(Path path, FileOwner owner, Path otherPath, FileOwner otherOwner) {
    this("%s belongs to %s, but %s belongs to %s".formatted(path, owner, otherPath, otherOwner));
  }
}
