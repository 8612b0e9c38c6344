package dev.pawl.storage;

import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Divides commands among the <i>owners</i> that share a node's history, so that the storage can
 * keep the history of light owners longer. Owner ids are not negative. Thread-safe.
 */
public interface HistorySplitter {
  /** Receives the sizes of a command's parts. An owner may have several. */
  interface SizeConsumer {
    void addBytes(int ownerId, int sizeBytes);
  }

  /** Reports every owner that {@link #splitCommand} can return. It runs on the writer thread. */
  void measureCommand(int groupId, byte[] payload, SizeConsumer sizes);

  /**
   * Returns the part of each owner that has one and passes {@code ownerFilter}. A {@link
   * GroupLog.HistoryVisitor} of that owner gets it as the payload of the command.
   */
  Map<Integer, byte[]> splitCommand(int groupId, byte[] payload, IntPredicate ownerFilter);
}
