package dev.pawl.control.service;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row;
import dev.pawl.control.catalog.Row.RestoresRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Discards an unfinished restore on request. Its streams go once its command has been silent for a
 * minute, because readers of all tenants wait at their outputs. Its tenants stay, so that no
 * scheduled backup deletes the backup that they need.
 */
final class UnfinishedRestore {
  private static final long POLL_INTERVAL_MILLIS = 1_000;
  private static final long MAX_SILENCE_MILLIS = 60_000;
  private static final long MAX_SILENCE_WITHOUT_RENEWALS_MILLIS = 6 * 3_600_000;
  private static final long PART_BYTES = Transaction.MAX_BYTES / 16;

  private final CatalogWriter writer;
  private long silenceMillis;
  private boolean areStreamsDiscarded;

  /** Watches for one term of the catalog's leader. */
  UnfinishedRestore(CatalogWriter writer, Timers timers) {
    this.writer = writer;
    timers.repeatWhile(POLL_INTERVAL_MILLIS, writer::isOpen, this::discardIfSilent);
  }

  void onRequest() {
    silenceMillis = 0;
    areStreamsDiscarded = false;
  }

  private void discardIfSilent() {
    silenceMillis += POLL_INTERVAL_MILLIS;
    RestoresRow restores = writer.getCatalog().getRestores();
    long maxSilenceMillis =
        restores.sendsRenewals() ? MAX_SILENCE_MILLIS : MAX_SILENCE_WITHOUT_RENEWALS_MILLIS;
    if (silenceMillis >= maxSilenceMillis
        && !areStreamsDiscarded
        && restores.firstTenantId() != 0
        && writer.getCatalog().isEnabled(ClusterFeature.ATOMIC_RESTORE)
        && writer.hasCapacity()) {
      writer.update(transaction -> areStreamsDiscarded = discardStreams(transaction, PART_BYTES));
    }
  }

  static List<TenantRow> listTenants(Catalog catalog) {
    return catalog.getTenants().stream()
        .filter(tenant -> catalog.getRestores().isRestoringTenant(tenant.id()))
        .toList();
  }

  /** Returns whether nothing of the restore is left. */
  static boolean discardPart(Transaction transaction) {
    return discardUpTo(transaction, PART_BYTES);
  }

  static void discardAll(Transaction transaction) {
    discardUpTo(transaction, Long.MAX_VALUE);
  }

  private static boolean discardUpTo(Transaction transaction, long maxBytes) {
    Catalog catalog = transaction.getCatalog();
    RestoresRow restores = catalog.getRestores();
    if (restores.firstTenantId() == 0) {
      return true;
    }
    boolean isComplete =
        discardStreams(transaction, maxBytes)
            && deleteRows(transaction, listTenants(catalog).stream(), maxBytes);
    if (isComplete) {
      transaction.put(
          new RestoresRow(
              restores.origins(),
              restores.finishedStreamId(),
              restores.epoch(),
              0,
              0,
              false,
              false,
              restores.unusedEpoch()));
    }
    return isComplete;
  }

  /** Returns whether only the tenants' rows are left. The restore can no longer finish. */
  private static boolean discardStreams(Transaction transaction, long maxBytes) {
    Catalog catalog = transaction.getCatalog();
    RestoresRow restores = catalog.getRestores();
    transaction.put(
        new RestoresRow(
            restores.origins(),
            restores.finishedStreamId(),
            restores.epoch(),
            restores.firstTenantId(),
            restores.lastTenantId(),
            true,
            restores.sendsRenewals(),
            restores.unusedEpoch()));
    return deleteRows(
            transaction,
            listTenants(catalog).stream().flatMap(tenant -> catalog.getStreams(tenant).stream()),
            maxBytes)
        && deleteRows(transaction, listUnreferencedBinaries(transaction.getCatalog()), maxBytes)
        && deleteRows(
            transaction,
            catalog.getTokens().stream()
                .filter(token -> restores.isRestoringTenant(token.tenantId())),
            maxBytes);
  }

  /** A restore adds binaries before their streams. What one part leaves goes with the restore. */
  static void removeUnreferencedBinaries(Transaction transaction) {
    deleteRows(transaction, listUnreferencedBinaries(transaction.getCatalog()), PART_BYTES);
  }

  private static Stream<? extends Row> listUnreferencedBinaries(Catalog catalog) {
    return catalog.getBinaries().stream()
        .filter(binary -> !catalog.isBinaryReferenced(binary.sha256()));
  }

  /** Returns whether all rows are deleted. It stops once the transaction has {@code maxBytes}. */
  private static boolean deleteRows(
      Transaction transaction, Stream<? extends Row> rows, long maxBytes) {
    Iterator<? extends Row> iterator = rows.iterator();
    while (iterator.hasNext() && transaction.getSizeBytes() < maxBytes) {
      transaction.delete(iterator.next());
    }
    return !iterator.hasNext();
  }
}
