package dev.pawl.backup;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.LedgerPage;
import dev.pawl.protocol.CatalogRequest.ReadLedger;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Ledger;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.values.ClusterFeature;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The calls and the time that backups need, so that the simulator can run them too. */
public interface ClusterAccess {
  /** Returns the access through {@code client}, which must have the operator's rights. */
  static ClusterAccess of(PawlClient client) {
    return new ClientAccess(client);
  }

  /** See {@link PawlClient#call(int, Request)}. */
  <R extends Record> CompletableFuture<R> call(int groupId, Request<R> request);

  /** See {@link PawlClient#callReplica}. */
  <R extends Record> CompletableFuture<R> callReplica(
      int nodeId, int partition, Request<R> request);

  /** Waits for a call, and throws its {@link PawlException} unwrapped. */
  <T> T await(CompletableFuture<T> future);

  /** Runs {@code task}, which must not block, repeatedly until the returned action is run. */
  Runnable repeatTask(Duration interval, Runnable task);

  /** Returns the present count, which may rise between two calls. */
  int getPartitionCount();

  long getEpochMillis();

  default List<Integer> listPartitions() {
    return IntStream.rangeClosed(1, getPartitionCount()).boxed().toList();
  }

  default <R extends Record> R callCatalog(CatalogRequest<R> request) {
    return await(call(Routing.CATALOG_GROUP, request));
  }

  /** Reads every page of the ledger, or returns null if {@code catalog}'s cluster has none. */
  default @Nullable Ledger readLedger(CatalogBackup catalog) {
    if (catalog.clusterVersion() < ClusterFeature.RESTORE_LEDGER.getVersion()) {
      return null;
    }
    LedgerPage page = callCatalog(new ReadLedger(""));
    Ledger first = page.part();
    List<Ledger.Entry> entries = new ArrayList<>(first.entries());
    while (!page.nextPageToken().isEmpty()) {
      page = callCatalog(new ReadLedger(page.nextPageToken()));
      entries.addAll(page.part().entries());
    }
    if (page.part().lossIdFloor() != first.lossIdFloor()) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE, "the catalog accepted a loss while its ledger was read");
    }
    return new Ledger(first.catalogVersion(), first.lossIdFloor(), first.timeMillis(), entries);
  }

  /** Sends a request to every partition at once. Index 0 of the result is from partition 1. */
  default <R extends Record> List<R> callPartitions(PartitionRequest<R> request) {
    return callPartitions(listPartitions(), request);
  }

  default <R extends Record> List<R> callPartitions(
      List<Integer> partitions, PartitionRequest<R> request) {
    return awaitAll(partitions.stream().map(partition -> call(partition, request)).toList());
  }

  /** Waits until every call has ended, also if one fails. */
  default <T> List<T> awaitAll(List<CompletableFuture<T>> futures) {
    return await(PawlClient.collectResults(futures));
  }
}
