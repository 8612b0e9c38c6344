package dev.pawl.storage.disk;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Checks, at start-up, that all files of a data directory have one owner. */
public final class OwnerCheck {
  /** The file that says the most about the owner so far. */
  private record Reference(Path path, FileOwner owner) {}

  private @Nullable Reference reference;

  public void addFile(Path path, FileOwner owner) throws ForeignDataException {
    if (reference != null && reference.owner.directoryId() != owner.directoryId()) {
      throw new ForeignDataException(path, owner, reference.path, reference.owner);
    }
    checkSameNode(path, owner);
    if (reference == null || (owner.hasCluster() && !reference.owner.hasCluster())) {
      reference = new Reference(path, owner);
    }
  }

  /** Checks a file that may be from another data directory of the same node. */
  public void checkSameNode(Path path, FileOwner owner) throws ForeignDataException {
    if (reference != null && reference.owner.isOtherNode(owner)) {
      throw new ForeignDataException(path, owner, reference.path, reference.owner);
    }
  }
}
