package dev.pawl.control.catalog;

import dev.pawl.replication.HistoryEpochs;

/**
 * The catalog's first transaction in a new {@linkplain HistoryEpochs history epoch}. Transactions
 * that nodes, partitions and clients have already seen may be lost, so it supersedes them all:
 *
 * <ul>
 *   <li>The version and the revision skip to a range that belongs to the epoch. So every node
 *       adopts this catalog, and no partition waits for a revision that it has logged.
 *   <li>Ids skip to a floor. Partitions then treat the objects of lost transactions as removed.
 *   <li>After an accepted loss, the next version number of each existing module skips too.
 *   <li>Every assignment is issued again, so that it overrules the moves that were lost.
 * </ul>
 */
public final class EpochStart {
  /** The ids that lie between the highest known one and the next floor. */
  private static final int ID_GAP = 1 << 20;

  /** Leaves 16 million ids after any number of overrides. */
  private static final int MAX_ID_FLOOR = Integer.MAX_VALUE - 16 * ID_GAP;

  /**
   * The previous leader's disk may hold changes that it never replicated, and become the only copy
   * after an accepted loss. A term leaves their ids unused.
   */
  private static final int SKIPPED_IDS_PER_TERM = 1 << 10;

  private EpochStart() {}

  /** Returns the history epoch in which a version of the catalog was written. */
  public static long getEpochOfVersion(long version) {
    return version >>> Integer.SIZE;
  }

  /**
   * Returns the id above which {@code epoch} allocates. An id has too few bits to hold the epoch.
   * So the floor is far above the highest id or floor that a running node knows, and also rises
   * with the epoch, by about one id per second.
   */
  public static int computeIdFloor(long epoch, int highestKnownId) {
    return (int) Math.min(Math.max(epoch, highestKnownId) + ID_GAP, MAX_ID_FLOOR);
  }

  /**
   * Returns a number that rises by at least 512 with each loss, or 0 for a module created since.
   */
  static int computeVersionNumberFloor(int moduleId, int idFloor) {
    return moduleId > idFloor ? 0 : idFloor / 1_024;
  }

  /**
   * Writes a leader's first transaction, which starts {@code epoch} or else only a term of it.
   *
   * @param idFloor that of the last override that reached this node, which may be an earlier one
   * @param acceptedLossEpoch that of the last one that accepted a loss
   */
  public static void write(
      Transaction transaction, long epoch, int idFloor, long acceptedLossEpoch) {
    Catalog catalog = transaction.getCatalog();
    long previousEpoch = getEpochOfVersion(catalog.getVersion());
    if (epoch <= previousEpoch) {
      if (catalog.getVersion() > 1 && catalog.getCounters().getHighestId() < MAX_ID_FLOOR) {
        transaction.skipIds(SKIPPED_IDS_PER_TERM);
      }
      return;
    }
    boolean isLossAccepted = acceptedLossEpoch > previousEpoch;
    int fallbackFloor = computeIdFloor(epoch, catalog.getCounters().getHighestId()) - ID_GAP / 2;
    transaction.skipCounters(
        epoch << Integer.SIZE, Math.max(idFloor, fallbackFloor), isLossAccepted);
    for (Assignment assignment : catalog.getAssignments()) {
      transaction.put(assignment.reissue(transaction.getVersion(), isLossAccepted));
    }
  }
}
