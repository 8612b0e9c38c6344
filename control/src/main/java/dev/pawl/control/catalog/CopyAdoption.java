package dev.pawl.control.catalog;

import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.catalog.Row.ChangeRow;
import dev.pawl.control.catalog.Row.CountersRow;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Writes a fetched copy of the catalog to the log. After an override, that copy may be all that is
 * left of some committed transactions.
 */
public final class CopyAdoption {
  private CopyAdoption() {}

  /**
   * Returns whether the committed {@code copy} has a transaction that {@code logged} lacks. A log
   * that ends with a deposed leader's entries may have the higher version, but it has the lower
   * ids, since each term skips some.
   */
  public static boolean supersedes(Catalog copy, Catalog logged) {
    CountersRow copied = copy.getCounters();
    CountersRow counters = logged.getCounters();
    return copied.version() > counters.version()
        || (EpochStart.getEpochOfVersion(copied.version())
                == EpochStart.getEpochOfVersion(counters.version())
            && (copied.lastStreamId() > counters.lastStreamId()
                || copied.lastObjectId() > counters.lastObjectId()));
  }

  /**
   * Returns a transaction that gives the catalog the rows of {@code copy}, except for its counters.
   * It first proposes the binaries that would not fit, which have no effect until then.
   */
  static Transaction createTransaction(CatalogWriter writer, Catalog copy) {
    Transaction transaction = new Transaction(writer.getCatalog());
    for (BinaryRow binary : listMissingBinaries(writer.getCatalog(), copy)) {
      transaction.put(binary);
      if (transaction.getSizeBytes() >= Transaction.MAX_BYTES) {
        writer.propose(transaction);
        transaction = new Transaction(writer.getCatalog());
      }
    }
    Catalog logged = transaction.getCatalog();
    Map<String, Row> loggedRowsByKey =
        logged.streamRows().collect(Collectors.toMap(Row::getKey, row -> row));
    for (Mutation mutation : logged.computeMutationsTo(copy)) {
      Row row = mutation.row();
      if (mutation.isDeletion()) {
        // If the copy has made a binary a blob, that may be lost, and so is made again.
        if (!(row instanceof BinaryRow binary && copy.isBinaryReferenced(binary.sha256()))) {
          transaction.delete(row);
        }
      } else if (!(row instanceof BinaryRow || row instanceof CountersRow)
          && !row.equals(loggedRowsByKey.get(row.getKey()))) {
        transaction.put(row);
      }
    }
    // A binary that has passed from one stream to another was deleted in between.
    listMissingBinaries(transaction.getCatalog(), copy).forEach(transaction::put);
    return transaction;
  }

  /** A copy has no results of changes, so a retry of any earlier change must not be applied. */
  static void expireEarlierChanges(Transaction transaction) {
    long version = transaction.getVersion();
    transaction.put(
        new ChangeRow(version, version, Bytes.EMPTY, Failure.ofExpiredChange(), 0, version, 0));
  }

  private static List<BinaryRow> listMissingBinaries(Catalog catalog, Catalog copy) {
    return copy.getBinaries().stream()
        .filter(binary -> catalog.findBinary(binary.sha256()) == null)
        .toList();
  }
}
