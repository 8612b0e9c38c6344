package dev.pawl.verify.simulation.model;

import dev.pawl.protocol.PartitionRequest;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Routings;
import java.util.ArrayList;
import java.util.List;

/** The streams, modules and keys of one run. */
public record Topology(
    Routings routings, List<Integer> partitions, List<StreamLayout> streams, List<String> keys) {
  public static final String SECOND_SUBSCRIPTION = "second";

  /** A stream that the setup created. */
  public record StreamLayout(int id, String tenant, String name, List<String> modules) {}

  public int getPartition(int streamId, String key) {
    return routings.getPartition(streamId, key);
  }

  public int getPartition(InstanceId instance) {
    return getPartition(instance.streamId(), instance.key());
  }

  public List<Integer> getPartitions() {
    return partitions;
  }

  /** Returns the partitions of a stream, or all for {@link PartitionRequest#ALL_STREAMS}. */
  public List<Integer> getPartitions(int streamId) {
    return streamId == PartitionRequest.ALL_STREAMS
        ? partitions
        : routings.listPartitions(streamId);
  }

  public StreamLayout getStream(int streamId) {
    return streams.stream().filter(stream -> stream.id() == streamId).findFirst().orElseThrow();
  }

  public StreamLayout getStream(String name) {
    return streams.stream().filter(stream -> stream.name().equals(name)).findFirst().orElseThrow();
  }

  public List<InstanceId> getInstances() {
    List<InstanceId> instances = new ArrayList<>();
    for (StreamLayout stream : streams) {
      for (String module : stream.modules()) {
        keys.forEach(key -> instances.add(new InstanceId(stream.id(), module, key)));
      }
    }
    return instances;
  }

  /** Draws a key; the first ones are far busier than the rest. */
  public String drawKey(Environment environment) {
    return keys.get((int) environment.drawLogUniform(1, keys.size()) - 1);
  }

  public InstanceId drawInstance(Environment environment) {
    StreamLayout stream = environment.drawElement(streams);
    return new InstanceId(
        stream.id(), environment.drawElement(stream.modules()), drawKey(environment));
  }
}
