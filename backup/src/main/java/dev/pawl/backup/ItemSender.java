package dev.pawl.backup;

import dev.pawl.protocol.BackupItem;
import dev.pawl.protocol.PartitionRequest.RestoreItems;
import dev.pawl.protocol.Request.Done;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Sends items to their partitions in batches, one after the other, so that each key's stay in
 * order.
 */
final class ItemSender {
  private static final int MAX_BATCH_BYTES = 512 << 10;

  private final ClusterAccess cluster;
  private final Map<Integer, List<BackupItem>> itemsByPartition = new TreeMap<>();
  private List<CompletableFuture<Done>> callsInFlight = List.of();
  private int batchBytes;

  ItemSender(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  void addItem(int partition, BackupItem item, int sizeBytes) {
    List<BackupItem> items = itemsByPartition.computeIfAbsent(partition, _ -> new ArrayList<>());
    items.add(item);
    batchBytes += sizeBytes;
    if (items.size() == RestoreItems.MAX_COUNT || batchBytes >= MAX_BATCH_BYTES) {
      sendBatch();
    }
  }

  /** Returns once every item is committed. */
  void flush() {
    sendBatch();
    cluster.awaitAll(callsInFlight);
  }

  private void sendBatch() {
    cluster.awaitAll(callsInFlight);
    callsInFlight =
        itemsByPartition.entrySet().stream()
            .map(entry -> cluster.call(entry.getKey(), new RestoreItems(entry.getValue())))
            .toList();
    itemsByPartition.clear();
    batchBytes = 0;
  }
}
