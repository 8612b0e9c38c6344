package dev.pawl.control.catalog;

import dev.pawl.control.catalog.CatalogFormat.Kind;
import dev.pawl.control.catalog.Row.CountersRow;
import dev.pawl.control.catalog.Row.IncarnationsRow;
import dev.pawl.control.catalog.Row.LossesRow;
import dev.pawl.protocol.values.CatalogLoss;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.Incarnation;
import dev.pawl.protocol.values.PartitionLoss;
import dev.pawl.replication.quorum.HistoryEpochs;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog's first transaction in a new {@linkplain HistoryEpochs history epoch}. Transactions
 * that nodes, partitions and clients have already seen may be lost, so it supersedes them all:
 *
 * <ul>
 *   <li>After an accepted loss, the {@link Decisions} that have no effect are canceled.
 *   <li>The version and the revision skip to a range that belongs to the epoch. So every node
 *       adopts this catalog, and no partition waits for a revision that it has logged.
 *   <li>Ids skip to a floor. Partitions then treat the objects of lost transactions as removed.
 *   <li>After an accepted loss, the next version number of each existing module skips too.
 *   <li>A new {@link Incarnation} begins.
 *   <li>After an accepted loss, partitions wait until they have all reported what it has undone.
 *   <li>Every assignment is issued again, so that it overrules the moves that were lost.
 * </ul>
 */
public final class EpochStart {
  private static final Logger LOG = LoggerFactory.getLogger(EpochStart.class);

  /** Leaves room for the assignments within the WAL's limit on an entry. */
  private static final int MAX_ADOPTED_BYTES = 3 * Transaction.MAX_BYTES;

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
   * So the floor is the epoch, which rises by about one per second, plus the smallest multiple of
   * {@link #ID_GAP} that is far above the highest id or floor that a running node knows.
   *
   * @param knownEpoch the highest earlier epoch that a running node knows, or 0
   */
  public static int computeIdFloor(long epoch, long knownEpoch, int highestKnownId) {
    long gapCount = Math.ceilDiv(Math.max(highestKnownId - knownEpoch, 0) + ID_GAP / 2, ID_GAP);
    return (int) Math.min(epoch + gapCount * ID_GAP, MAX_ID_FLOOR);
  }

  /** Returns a number that rises with each loss, or 0 for a module created since. */
  static int computeVersionNumberFloor(int moduleId, int idFloor) {
    return moduleId > idFloor ? 0 : idFloor;
  }

  /** Returns whether the history epoch of {@code writer} has no transaction yet. */
  public static boolean isDue(CatalogWriter writer) {
    return writer.getHistoryEpoch() > getEpochOfVersion(writer.getCatalog().getVersion());
  }

  /**
   * Proposes a leader's first transaction, which starts its epoch or else only a term of it.
   *
   * @param copy the newest committed catalog of a running node
   * @param overrideEpoch that of the last override that reached this node, which may be an earlier
   *     one
   * @param idFloor that of the same override
   * @param acceptedLossEpoch that of the last one that accepted a loss
   * @param incarnationId random
   */
  public static void write(
      CatalogWriter writer,
      Catalog copy,
      long overrideEpoch,
      int idFloor,
      long acceptedLossEpoch,
      long incarnationId) {
    CountersRow surviving = writer.getCatalog().getCounters();
    boolean isLossAccepted =
        acceptedLossEpoch > getEpochOfVersion(surviving.version())
            || copy.getCounters().lossIdFloor() > surviving.lossIdFloor();
    // A node that the override has not reached cannot tell whether it accepted a loss.
    writer.settleEarlierDecisions(
        isDue(writer) && (isLossAccepted || overrideEpoch < writer.getHistoryEpoch()));
    Catalog logged = writer.getCatalog();
    CountersRow counters = logged.getCounters();
    if (!isDue(writer)) {
      if (counters.version() > 1 && counters.getHighestId() < MAX_ID_FLOOR) {
        writer.update(transaction -> transaction.skipIds(SKIPPED_IDS_PER_TERM));
      }
      return;
    }
    long epoch = writer.getHistoryEpoch();
    int highestId = Math.max(counters.getHighestId(), copy.getCounters().getHighestId());
    int fallbackFloor = (int) Math.min(Math.max(epoch, highestId) + ID_GAP / 2, MAX_ID_FLOOR);
    boolean isCopyNewer = CopyAdoption.supersedes(copy, logged);
    Transaction transaction = isCopyNewer ? adoptCopy(writer, copy) : new Transaction(logged);
    int floor = Math.max(idFloor, fallbackFloor);
    transaction.skipCounters(epoch << Integer.SIZE, floor, isLossAccepted);
    if (transaction.getCatalog().isEnabled(ClusterFeature.INCARNATIONS)) {
      long parentEpoch = getEpochOfVersion((isCopyNewer ? copy : logged).getVersion());
      List<Incarnation> lineage = new ArrayList<>(transaction.getCatalog().getIncarnations());
      lineage.add(new Incarnation(incarnationId, parentEpoch, epoch, floor));
      transaction.put(new IncarnationsRow(lineage));
    }
    if (isLossAccepted) {
      beginLossCheck(transaction, (isCopyNewer ? copy : logged).getCounters(), floor);
    }
    if (isCopyNewer) {
      CopyAdoption.expireEarlierChanges(transaction);
    }
    for (Assignment assignment : transaction.getCatalog().getAssignments()) {
      transaction.put(assignment.reissue(transaction.getVersion(), isLossAccepted));
    }
    // What it deletes, a committed copy has deleted before.
    writer.propose(transaction, Kind.TRANSACTION);
  }

  /** The check of an earlier loss that is unfinished becomes part of this one. */
  private static void beginLossCheck(Transaction transaction, CountersRow surviving, int idFloor) {
    Catalog catalog = transaction.getCatalog();
    if (!catalog.isEnabled(ClusterFeature.LASTING_REMOVALS) || catalog.getLosses().isEmpty()) {
      return;
    }
    CatalogLoss earlier = catalog.findCatalogLoss();
    long lastStreamId =
        earlier == null ? surviving.lastStreamId() : earlier.lostStreamIds().after();
    // Messages may have been applied since a partial check, so its late reports remove nothing.
    CatalogLoss loss =
        new CatalogLoss(
            earlier == null || earlier.stage() != PartitionLoss.Stage.UNCHECKED
                ? getEpochOfVersion(surviving.version())
                : earlier.survivingEpoch(),
            new PartitionLoss.Range(lastStreamId, idFloor + 1L),
            PartitionLoss.Stage.UNCHECKED);
    transaction.put(new LossesRow(catalog.getLosses(), transaction.getVersion(), loss));
  }

  private static Transaction adoptCopy(CatalogWriter writer, Catalog copy) {
    Transaction transaction = CopyAdoption.createTransaction(writer, copy);
    if (transaction.getSizeBytes() <= MAX_ADOPTED_BYTES) {
      return transaction;
    }
    LOG.error(
        "The catalog continues from its log, and not from the fetched version {}, because they"
            + " differ by {} bytes, over the limit of {}",
        copy.getVersion(),
        transaction.getSizeBytes(),
        MAX_ADOPTED_BYTES);
    return new Transaction(writer.getCatalog());
  }
}
