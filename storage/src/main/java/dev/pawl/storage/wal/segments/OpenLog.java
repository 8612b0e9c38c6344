package dev.pawl.storage.wal.segments;

/** A loop's view of one group's log, as the group's index sees it. */
public interface OpenLog {
  void onBaseRaised(long baseOrdinal);

  void onRelocationRequested(long lastOrdinal);

  void onFlushRequested(long ordinal);

  /** Returns the bytes of unreleased entries that were copied forward. */
  long getRelocatedBytes();

  /** Returns the bytes of entries that the group's store refers to. */
  long getReferencedBytes();
}
