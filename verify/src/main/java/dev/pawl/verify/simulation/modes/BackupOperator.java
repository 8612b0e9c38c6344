package dev.pawl.verify.simulation.modes;

import static java.util.Objects.requireNonNull;

import dev.pawl.backup.Backups;
import dev.pawl.backup.ClusterAccess;
import dev.pawl.backup.RestoreOptions;
import dev.pawl.backup.repository.ObjectStore;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.AddPartitions;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.UnreliableCalls;
import dev.pawl.verify.simulation.driver.Waiter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the real {@link Backups} on a simulated cluster, with a target in memory. */
final class BackupOperator {
  private static final long CALL_TIMEOUT_MILLIS = 10_000;
  private static final int KEPT_BACKUP_COUNT = 8;

  private final Environment environment;
  private final Cluster cluster;
  private final Waiter waiter;
  private final Client client;
  private final Backups backups;
  private int partitionCount;
  private final Map<String, Long> startNanosById = new HashMap<>();
  private final Map<String, Long> endNanosById = new HashMap<>();

  BackupOperator(Environment environment, Cluster cluster, Waiter waiter) {
    this.environment = environment;
    this.cluster = cluster;
    this.waiter = waiter;
    partitionCount = cluster.getScenario().partitionCount();
    client = new Client(environment, cluster);
    backups = new Backups(new MemoryStore(new TreeMap<>()), 1, environment.getRandom());
  }

  /** Creates backups until the faults have ended, and at least one. */
  void createBackups() {
    while (cluster.getNetwork().hasFaults || startNanosById.isEmpty()) {
      environment.runFor(environment.drawLogUniform(100, 3_000));
      var _ = tryBackup();
    }
  }

  /** Repeats a backup for as long as faults interrupt it, and returns its id. */
  String createOneBackup() {
    String id = null;
    while (id == null) {
      id = tryBackup();
    }
    return id;
  }

  private @Nullable String tryBackup() {
    long startNanos = environment.getNowNanos();
    boolean hadFaults = cluster.getNetwork().hasFaults;
    try {
      String id = backups.createNextBackup(new Access()).id();
      startNanosById.put(id, startNanos);
      endNanosById.put(id, environment.getNowNanos());
      backups.deleteOldBackups(new Access(), KEPT_BACKUP_COUNT);
      return id;
    } catch (PawlException e) {
      Client.requireExpected("a backup", e.toFailure());
      Invariant.PROGRESS.require(hadFaults, "a backup failed without a fault: %s", e);
      return null;
    }
  }

  /** A restore then gives a stream that was in every partition more slices. */
  void addPartitions(int count) {
    partitionCount += count;
    client.callAndWait(Routing.CATALOG_GROUP, new AddPartitions(partitionCount), waiter);
  }

  String drawBackupId() {
    return environment.drawElement(backups.listIds());
  }

  long getStartNanos(String id) {
    return requireNonNull(startNanosById.get(id));
  }

  long getEndNanos(String id) {
    return requireNonNull(endNanosById.get(id));
  }

  /** Runs a restore again for as long as faults interrupt it. A null {@code tenant} is all. */
  void restoreBackup(String id, @Nullable String tenant) {
    boolean resetsTime = false;
    while (true) {
      boolean hadFaults = cluster.getNetwork().hasFaults;
      try {
        backups.runRestore(new Access(), id, new RestoreOptions(tenant, resetsTime, false, false));
        return;
      } catch (PawlException e) {
        // Beside other tenants, a fault of the clocks may have left a partition behind the backup.
        if (tenant != null && !resetsTime && e.getCode() == ErrorCode.CONFIRMATION_REQUIRED) {
          resetsTime = true;
          continue;
        }
        Client.requireExpected("a restore", e.toFailure());
        Invariant.PROGRESS.require(hadFaults, "a restore failed without a fault: %s", e);
      }
    }
  }

  private final class Access implements ClusterAccess {
    /** The operator learns the outcome of each change of the catalog before it goes on. */
    @Override
    public <R extends Record> CompletableFuture<R> call(int groupId, Request<R> request) {
      CompletableFuture<R> result = new CompletableFuture<>();
      Consumer<Failure> onFailure = failure -> result.completeExceptionally(failure.toException());
      if (groupId == Routing.CATALOG_GROUP && request.isChange()) {
        client.callUntilDecided(groupId, request, result::complete, onFailure);
      } else {
        new UnreliableCalls(environment, cluster, client, groupId)
            .call(request, CALL_TIMEOUT_MILLIS, result::complete, onFailure);
      }
      return result;
    }

    @Override
    public <R extends Record> CompletableFuture<R> callReplica(
        int nodeId, int partition, Request<R> request) {
      client.setLeader(partition, nodeId);
      return call(partition, request);
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
      environment.runUntil(
          () -> future.isDone() || !cluster.getNetwork().hasFaults,
          cluster.getScenario().durationMillis());
      waiter.waitUntil(future::isDone, () -> "a call of a backup or restore is pending");
      return PawlClient.await(future);
    }

    @Override
    public Runnable repeatTask(Duration interval, Runnable task) {
      AtomicBoolean isStopped = new AtomicBoolean();
      scheduleRepetition(interval, task, isStopped);
      return () -> isStopped.set(true);
    }

    private void scheduleRepetition(Duration interval, Runnable task, AtomicBoolean isStopped) {
      environment.schedule(
          interval.toNanos(),
          () -> {
            if (!isStopped.get()) {
              task.run();
              scheduleRepetition(interval, task, isStopped);
            }
          });
    }

    @Override
    public int getPartitionCount() {
      return partitionCount;
    }

    @Override
    public long getEpochMillis() {
      return TimeUnit.NANOSECONDS.toMillis(environment.getNowNanos());
    }
  }

  private record MemoryStore(Map<String, byte[]> objects) implements ObjectStore {
    @Override
    public void writeObject(String name, byte[] content) {
      objects.put(name, content);
    }

    @Override
    public byte @Nullable [] readObject(String name) {
      return objects.get(name);
    }

    @Override
    public List<String> listNames(String directory) {
      return objects.keySet().stream().filter(name -> name.startsWith(directory)).toList();
    }

    @Override
    public void deleteObject(String name) {
      objects.remove(name);
    }
  }
}
