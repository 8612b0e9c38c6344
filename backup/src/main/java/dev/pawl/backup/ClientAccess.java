package dev.pawl.backup;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Reaches a real cluster. */
record ClientAccess(PawlClient client) implements ClusterAccess {
  @Override
  public <R extends Record> CompletableFuture<R> call(int groupId, Request<R> request) {
    return client.call(groupId, request);
  }

  @Override
  public <R extends Record> CompletableFuture<R> callReplica(
      int nodeId, int partition, Request<R> request) {
    return client.callReplica(nodeId, partition, request);
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return PawlClient.await(future);
  }

  @Override
  public Runnable repeatTask(Duration interval, Runnable task) {
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    var _ =
        timer.scheduleWithFixedDelay(
            task, interval.toMillis(), interval.toMillis(), TimeUnit.MILLISECONDS);
    return timer::close;
  }

  @Override
  public int getPartitionCount() {
    return client.fetchPartitionCount();
  }

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }
}
