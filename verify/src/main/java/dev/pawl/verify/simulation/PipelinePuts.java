package dev.pawl.verify.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.WireWriter;
import java.util.List;
import java.util.Map;

/**
 * Replaces the counts of a {@link PipelineRun}'s instances, one put at a time, each with the next
 * multiple of {@link #COUNT_STEP}. So a count shows the last put before it.
 */
final class PipelinePuts {
  static final int COUNT_STEP = 1_000_000;

  private static final long MAX_INTERVAL_MILLIS = 800;

  private final Environment environment;
  private final Client client;
  private final PipelineHistory history;
  private final Partitioner partitioner;
  private final Map<String, Integer> streamIdsByName;
  private int lastCount;
  private boolean isStopped;
  private boolean isPending;

  PipelinePuts(
      Environment environment,
      Cluster cluster,
      PipelineHistory history,
      Partitioner partitioner,
      Map<String, Integer> streamIdsByName) {
    this.environment = environment;
    this.history = history;
    this.partitioner = partitioner;
    this.streamIdsByName = streamIdsByName;
    client = new Client(environment, cluster);
  }

  void scheduleNext() {
    client.scheduleWithin(MAX_INTERVAL_MILLIS, this::putCount);
  }

  void stop(DataLossRun.Waiter waiter) {
    isStopped = true;
    waiter.waitUntil(() -> !isPending, () -> "a put is pending");
  }

  private void putCount() {
    if (isStopped) {
      return;
    }
    String stream = environment.drawElement(PipelineHistory.STREAMS);
    String key = history.drawKey();
    lastCount += COUNT_STEP;
    history.addPut(stream + "/" + key, lastCount);
    InstanceState state =
        new InstanceState(key, new WireWriter().writeInt(lastCount).writeInt(0).toByteArray());
    int streamId = requireNonNull(streamIdsByName.get(stream));
    isPending = true;
    client.callUntilSuccess(
        partitioner.getPartition(streamId, key.getBytes(UTF_8)),
        new PutInstances(streamId, PipelineRun.MODULE, List.of(state), null),
        _ -> {
          isPending = false;
          scheduleNext();
        });
  }

  /**
   * Reads the instance of {@code message}, which must have its last put and the messages after it.
   */
  byte[] readFinalState(PipelineMessage message, DataLossRun.Waiter waiter) {
    int streamId = requireNonNull(streamIdsByName.get(message.stream));
    int partition = partitioner.getPartition(streamId, message.key.getBytes(UTF_8));
    GetInstance request = new GetInstance(streamId, PipelineRun.MODULE, message.key);
    byte[] state = client.callAndWait(partition, request, waiter).state();
    int count = Bytes.getInt(state, 0);
    int expectedCount = history.getFinalCount(message.getInstanceName());
    Invariant.P2_STATE_EQUALS_REPLAY.require(
        count == expectedCount, "%s counts %d, but %d is expected", request, count, expectedCount);
    return state;
  }
}
