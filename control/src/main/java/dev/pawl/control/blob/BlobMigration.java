package dev.pawl.control.blob;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.sandbox.api.ExecutionLevel;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Turns the binaries in the catalog's rows into blobs, a batch at a time, during one term of the
 * catalog's leader.
 */
public final class BlobMigration {
  private static final long POLL_INTERVAL_MILLIS = 500;
  private static final int MAX_BATCH_COUNT = 64;
  private static final int FULL_BATCH_BYTES = 4 << 20;

  private final CatalogWriter writer;
  private final BlobStager stager;
  private boolean isRunning;

  public BlobMigration(CatalogWriter writer, BlobStager stager) {
    this.writer = writer;
    this.stager = stager;
  }

  public void start(Timers timers) {
    timers.repeatWhile(POLL_INTERVAL_MILLIS, writer::isOpen, this::migrateBatch);
  }

  private void migrateBatch() {
    Catalog catalog = writer.getCatalog();
    if (isRunning
        || !catalog.isEnabled(ClusterFeature.BLOBS)
        || catalog.getBinaries().isEmpty()
        || !writer.hasCapacity()) {
      return;
    }
    Map<String, byte[]> batch = new LinkedHashMap<>();
    Iterator<BinaryRow> rows = catalog.getBinaries().iterator();
    for (long sizeBytes = 0;
        rows.hasNext() && batch.size() < MAX_BATCH_COUNT && sizeBytes < FULL_BATCH_BYTES; ) {
      BinaryRow row = rows.next();
      batch.put(row.sha256(), row.wasm());
      sizeBytes += row.wasm().length;
    }
    isRunning = true;
    stager.stage(
        batch,
        release -> {
          batch.keySet().forEach(this::rewriteFormat1Streams);
          writer.update(transaction -> deleteRows(transaction, batch.keySet()));
          release.run();
          writer.afterCommit(
              () -> {
                isRunning = false;
                migrateBatch();
              });
        },
        _ -> isRunning = false);
  }

  /** A row that release 0.1.0 has stored can be read only with its binaries. */
  private void rewriteFormat1Streams(String sha256) {
    for (StreamDefinition stream : writer.getCatalog().findStreamsNaming(sha256).toList()) {
      StreamRow row = new StreamRow(stream);
      if (row.getVersions().stream()
          .anyMatch(it -> it.executionLevel() == ExecutionLevel.START_FUNCTION.ordinal())) {
        writer.update(transaction -> transaction.put(row));
      }
    }
  }

  private static void deleteRows(Transaction transaction, Set<String> hashes) {
    for (String sha256 : hashes) {
      BinaryRow row = transaction.getCatalog().findBinary(sha256);
      if (row != null) {
        transaction.delete(row);
      }
    }
  }
}
