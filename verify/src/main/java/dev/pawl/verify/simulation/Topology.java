package dev.pawl.verify.simulation;

import dev.pawl.protocol.Partitioner;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The streams, modules and keys of one run. */
record Topology(Partitioner partitioner, List<StreamLayout> streams, List<String> keys) {
  /** A stream that the setup created. */
  record StreamLayout(int id, String tenant, String name, List<String> modules) {}

  int getPartition(int streamId, String key) {
    return partitioner.getPartition(streamId, key.getBytes(StandardCharsets.UTF_8));
  }

  int getPartition(InstanceId instance) {
    return getPartition(instance.streamId(), instance.key());
  }

  List<Integer> getPartitions() {
    return IntStream.rangeClosed(1, partitioner.partitionCount()).boxed().toList();
  }

  StreamLayout getStream(int streamId) {
    return streams.stream().filter(stream -> stream.id() == streamId).findFirst().orElseThrow();
  }

  StreamLayout getStream(String name) {
    return streams.stream().filter(stream -> stream.name().equals(name)).findFirst().orElseThrow();
  }

  List<InstanceId> getInstances() {
    List<InstanceId> instances = new ArrayList<>();
    for (StreamLayout stream : streams) {
      for (String module : stream.modules()) {
        keys.forEach(key -> instances.add(new InstanceId(stream.id(), module, key)));
      }
    }
    return instances;
  }

  /** Draws a key; the first ones are far busier than the rest. */
  String drawKey(Environment environment) {
    return keys.get((int) environment.drawLogUniform(1, keys.size()) - 1);
  }

  InstanceId drawInstance(Environment environment) {
    StreamLayout stream = environment.drawElement(streams);
    return new InstanceId(
        stream.id(), environment.drawElement(stream.modules()), drawKey(environment));
  }
}
