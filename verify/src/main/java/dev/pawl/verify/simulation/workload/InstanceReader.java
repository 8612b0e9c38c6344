package dev.pawl.verify.simulation.workload;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import dev.pawl.protocol.PartitionRequest.RebuildConfig;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Interval;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Machine;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.model.GuestModel;
import dev.pawl.verify.simulation.model.History;
import dev.pawl.verify.simulation.model.History.Read;
import dev.pawl.verify.simulation.model.InstanceId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads, lists and replays instances, tries rebuilds and backtests, and records what it sees. */
public final class InstanceReader {
  private static final long MAX_READ_INTERVAL_MILLIS = 120;
  private static final long MAX_REWIND_MILLIS = 20_000;
  private static final int BURST_READ_COUNT = 12;

  private final Workload workload;
  private final Environment environment;
  private final Client client;

  public InstanceReader(Workload workload) {
    this.workload = workload;
    this.environment = workload.environment;
    this.client = workload.createClient();
  }

  public void start() {
    workload.repeat(MAX_READ_INTERVAL_MILLIS, this::readRandomInstance);
  }

  /** Sends several reads to {@code nodeId}, whether or not it leads. */
  public void readFromNode(int nodeId) {
    for (int count = 0; count < BURST_READ_COUNT; count++) {
      InstanceId id = workload.topology.drawInstance(environment);
      client.setLeader(workload.topology.getPartition(id), nodeId);
      getInstance(id, _ -> {}, () -> {});
    }
  }

  /** Makes one attempt; {@code onResult} gets an empty value if there is no such instance. */
  void getInstance(InstanceId id, Consumer<Optional<Instance>> onResult, Runnable onFailure) {
    GetInstance request = new GetInstance(id.streamId(), id.module(), id.key());
    long startNanos = environment.getNowNanos();
    client.call(
        workload.topology.getPartition(id),
        request,
        instance -> {
          workload.history.addRead(id, startNanos, instance);
          onResult.accept(Optional.of(instance));
        },
        failure -> {
          Client.requireExpected(request, failure, ErrorCode.NOT_FOUND);
          if (failure.code() == ErrorCode.NOT_FOUND) {
            workload.history.addRead(id, startNanos, null);
            onResult.accept(Optional.empty());
          } else {
            client.scheduleRetry(onFailure);
          }
        });
  }

  private void readRandomInstance() {
    InstanceId id = workload.topology.drawInstance(environment);
    switch (environment.getRandom().nextInt(10)) {
      case 0 -> replayInstance(id);
      case 1 -> listInstances(id, Bytes.EMPTY, new HashMap<>(), environment.getNowNanos());
      case 2 -> checkDryRun(id);
      case 3 -> new BacktestCall(workload, client, id).start();
      default -> getInstance(id, _ -> {}, () -> {});
    }
  }

  /** On a module's first version, a rebuild repeats every callback exactly. */
  private void checkDryRun(InstanceId id) {
    long startNanos = environment.getNowNanos();
    Consumer<Rebuilt> checkResult =
        rebuilt -> {
          InstanceId rebuiltId = new InstanceId(id.streamId(), id.module(), rebuilt.before().key());
          if (rebuilt.before().generation() != 0) {
            addStateRead(rebuiltId, startNanos, rebuilt.before().state());
          }
          Invariant.REBUILD_MATCHES.require(
              !hasRunOnlyFirstBinary(id, rebuilt.after().moduleVersion()) || !rebuilt.isChanged(),
              "a rebuild of %s with the binary that ran its inputs differs: %s",
              rebuiltId,
              rebuilt);
        };
    String key = environment.drawBoolean(0.5) ? id.key() : null;
    long sinceMillis =
        environment.drawBoolean(0.5)
            ? environment.getEpochMillis() - environment.drawLogUniform(1, MAX_REWIND_MILLIS)
            : 0;
    new RebuildCall(
            workload.cluster, client, workload.topology.getPartition(id), checkResult, () -> {})
        .requestPages(
            new RebuildInstances(id.streamId(), id.module(), key, /* isDryRun= */ true)
                .withConfig(RebuildConfig.RECORDED)
                .withSinceMillis(sinceMillis));
  }

  /** Returns whether {@code version} and all before it differ only in their configuration. */
  private boolean hasRunOnlyFirstBinary(InstanceId id, int version) {
    String stream = workload.topology.getStream(id.streamId()).name();
    List<History.Deployment> deployments = workload.history.getDeployments(stream, id.module());
    return version <= deployments.size()
        && deployments.stream().limit(version).allMatch(it -> it.version().binaryNumber() == 1);
  }

  private void addStateRead(InstanceId id, long startNanos, byte[] state) {
    Interval interval = new Interval(startNanos, environment.getNowNanos());
    workload.history.getReads(id).add(new Read(interval, GuestModel.hashState(state), null, 0, 0));
  }

  private void replayInstance(InstanceId id) {
    ReplayInstance request = new ReplayInstance(id.streamId(), id.module(), id.key());
    long startNanos = environment.getNowNanos();
    new ReplayCall(
            environment,
            client,
            workload.topology.getPartition(id),
            replay -> {
              requireMatch(id, replay);
              addStateRead(id, startNanos, replay.storedState());
            },
            failure -> isFinalReplayFailure(workload.cluster, request, failure))
        .startReplay(request);
  }

  public static void requireMatch(InstanceId id, Replay replay) {
    Invariant.REPLAY_MATCHES.require(
        replay.isMatch() && Arrays.equals(replay.replayedState(), replay.storedState()),
        "the replay of %s differs from its history: %s",
        id,
        replay);
  }

  /** Returns false if {@code failure} is retryable, and ends the run if it is unexpected. */
  public static boolean isFinalReplayFailure(Cluster cluster, Request<?> request, Failure failure) {
    boolean isFinal =
        switch (failure.code()) {
          case NOT_FOUND, HISTORY_EXPIRED -> true;
          case HISTORY_DAMAGED -> cluster.getMachines().stream().anyMatch(Machine::hasFlippedBit);
          default -> false;
        };
    if (!isFinal) {
      Client.requireExpected(request, failure);
    }
    return isFinal;
  }

  /** Lists the module and partition of {@code id}, which reads each of their keys once. */
  private void listInstances(
      InstanceId id, byte[] pageToken, Map<String, Instance> instancesByKey, long startNanos) {
    int partition = workload.topology.getPartition(id);
    ListInstances request = new ListInstances(id.streamId(), id.module(), pageToken);
    client.call(
        partition,
        request,
        page -> {
          page.instances().forEach(instance -> instancesByKey.put(instance.key(), instance));
          if (page.nextPageToken().length > 0) {
            listInstances(id, page.nextPageToken(), instancesByKey, startNanos);
            return;
          }
          for (String key : workload.topology.keys()) {
            InstanceId listed = new InstanceId(id.streamId(), id.module(), key);
            if (workload.topology.getPartition(listed) == partition) {
              workload.history.addRead(listed, startNanos, instancesByKey.get(key));
            }
          }
        },
        failure -> Client.requireExpected(request, failure));
  }
}
