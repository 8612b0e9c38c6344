package dev.pawl.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a format 1 state store, which names no owner, belongs with the WAL beside it. It runs
 * before anything is written, and only its caller knows what rows and hard states mean.
 */
public interface Format1Check {
  Format1Check NONE = _ -> {};

  /** Throws {@link dev.pawl.storage.disk.ForeignDataException} to refuse the directory. */
  void checkSameOwner(StoredGroups groups) throws IOException;

  /** Blocking reads of a directory that is not open yet. */
  interface StoredGroups {
    /** Returns an empty array if the group has no hard state. */
    byte[] getHardState(int groupId);

    /** Returns null if the row is absent or damaged. */
    byte @Nullable [] findRow(int groupId, byte[] key) throws IOException;
  }
}
