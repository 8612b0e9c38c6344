package dev.pawl.verify.simulation.modes;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Routings;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Waiter;
import java.util.List;
import java.util.Map;

/**
 * Replaces the counts of a {@link PipelineRun}'s instances, one put at a time, each with the next
 * multiple of {@link #COUNT_STEP}. So a count shows the last put before it. Between them, it writes
 * back the count that it has read, with the etag, which must lose no message.
 */
final class PipelinePuts {
  static final int COUNT_STEP = 1_000_000;

  private static final long MAX_INTERVAL_MILLIS = 800;

  private final Environment environment;
  private final Client client;
  private final PipelineHistory history;
  private final Routings routings;
  private final Map<String, Integer> streamIdsByName;
  private int lastCount;
  private boolean isStopped;
  private boolean isPending;

  PipelinePuts(
      Environment environment,
      Cluster cluster,
      PipelineHistory history,
      Map<String, Integer> streamIdsByName) {
    this.environment = environment;
    this.history = history;
    routings = cluster.getRoutings();
    this.streamIdsByName = streamIdsByName;
    client = new Client(environment, cluster);
  }

  void scheduleNext() {
    client.scheduleWithin(
        MAX_INTERVAL_MILLIS, environment.drawBoolean(0.5) ? this::putCount : this::writeBack);
  }

  void stop(Waiter waiter) {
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
        routings.getPartition(streamId, key),
        new PutInstances(streamId, PipelineRun.MODULE, List.of(state), null),
        _ -> finishPut());
  }

  private void writeBack() {
    int streamId =
        requireNonNull(streamIdsByName.get(environment.drawElement(PipelineHistory.STREAMS)));
    String key = history.drawKey();
    int partition = routings.getPartition(streamId, key);
    GetInstance read = new GetInstance(streamId, PipelineRun.MODULE, key);
    if (!isStopped) {
      isPending = true;
      client.call(
          partition,
          read,
          instance ->
              client.scheduleWithin(
                  MAX_INTERVAL_MILLIS, () -> putIfUnchanged(partition, streamId, instance)),
          failure -> finishWriteBack(read, failure, ErrorCode.NOT_FOUND));
    }
  }

  private void putIfUnchanged(int partition, int streamId, Instance instance) {
    // A rebuild starts at this put, so all earlier messages must count as configured.
    byte[] edited = instance.state().clone();
    Bytes.putInt(edited, Integer.BYTES, Bytes.getInt(edited, 0) % COUNT_STEP);
    InstanceState state =
        new InstanceState(instance.key(), edited).withEtag(requireNonNull(instance.etag()));
    PutInstances put = new PutInstances(streamId, PipelineRun.MODULE, List.of(state), 0L);
    client.callUntilDecided(
        partition,
        put,
        _ -> finishPut(),
        failure -> finishWriteBack(put, failure, ErrorCode.GENERATION_MISMATCH));
  }

  private void finishWriteBack(Object request, Failure failure, ErrorCode expectedCode) {
    Client.requireExpected(request, failure, expectedCode);
    finishPut();
  }

  private void finishPut() {
    isPending = false;
    scheduleNext();
  }

  /**
   * Reads the instance of {@code message}, which must have its last put and the messages after it.
   */
  byte[] readFinalState(PipelineMessage message, Waiter waiter) {
    int streamId = requireNonNull(streamIdsByName.get(message.stream));
    int partition = routings.getPartition(streamId, message.key);
    GetInstance request = new GetInstance(streamId, PipelineRun.MODULE, message.key);
    byte[] state = client.callAndWait(partition, request, waiter).state();
    int count = Bytes.getInt(state, 0);
    int expectedCount = history.getFinalCount(message.getInstanceName());
    Invariant.P2_STATE_EQUALS_REPLAY.require(
        count == expectedCount, "%s counts %d, but %d is expected", request, count, expectedCount);
    return state;
  }
}
