package dev.pawl.verify.simulation.workload;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.ListDeadLetters;
import dev.pawl.protocol.PartitionRequest.StreamUsage;
import dev.pawl.protocol.PartitionRequest.Usage;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.model.InstanceId;
import dev.pawl.verify.simulation.model.Topology.StreamLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Once all sends have ended, reads every instance until its timers have fired, and then each
 * partition's dead letters and usage.
 */
public final class FinalAudit {
  private record Shard(int streamId, int partition) {}

  private final Workload workload;
  private final Client client;
  private final InstanceReader reader;
  private final Set<Object> pending = new LinkedHashSet<>();
  private final Map<Shard, List<Instance>> instancesByShard = new HashMap<>();
  private final Map<Shard, Long> outdatedCountsByShard = new HashMap<>();

  public FinalAudit(Workload workload) {
    this.workload = workload;
    this.client = workload.createClient();
    this.reader = new InstanceReader(workload);
  }

  public Set<Object> getPending() {
    return pending;
  }

  public void readInstances() {
    pending.addAll(workload.topology.getInstances());
    workload.topology.getInstances().forEach(this::readInstance);
  }

  public void readPartitions() {
    for (StreamLayout stream : workload.topology.streams()) {
      for (int partition : workload.topology.getPartitions(stream.id())) {
        Shard shard = new Shard(stream.id(), partition);
        pending.add(shard);
        readDeadLetters(shard, new ArrayList<>());
      }
    }
  }

  private void readInstance(InstanceId id) {
    Runnable readAgain = () -> readInstance(id);
    reader.getInstance(
        id,
        instance -> {
          if (instance.isPresent() && !instance.get().timers().isEmpty()) {
            client.scheduleWithin(500, readAgain);
          } else {
            Shard shard = new Shard(id.streamId(), workload.topology.getPartition(id));
            instance.ifPresent(getInstances(shard)::add);
            if (instance.isPresent() && instance.get().moduleVersion() != getCurrentVersion(id)) {
              outdatedCountsByShard.merge(shard, 1L, Long::sum);
            }
            pending.remove(id);
          }
        },
        readAgain);
  }

  private int getCurrentVersion(InstanceId id) {
    String stream = workload.topology.getStream(id.streamId()).name();
    return workload.history.getDeployments(stream, id.module()).getLast().number();
  }

  private void readDeadLetters(Shard shard, List<DeadLetter> letters) {
    long cursor = letters.isEmpty() ? 0 : letters.getLast().sequence();
    client.callUntilSuccess(
        shard.partition(),
        new ListDeadLetters(shard.streamId(), cursor),
        page -> {
          if (letters.addAll(page.deadLetters())) {
            readDeadLetters(shard, letters);
          } else {
            workload.history.deadLetters.addAll(letters);
            client.callUntilSuccess(
                shard.partition(),
                new GetUsage(PartitionRequest.ALL_STREAMS),
                usage -> checkUsage(shard, letters.size(), usage));
          }
        });
  }

  private void checkUsage(Shard shard, long deadLetterCount, Usage usage) {
    List<Instance> instances = getInstances(shard);
    long stateBytes = instances.stream().mapToLong(instance -> instance.state().length).sum();
    List<Long> expected =
        List.of(
            (long) instances.size(),
            stateBytes,
            0L,
            deadLetterCount,
            outdatedCountsByShard.getOrDefault(shard, 0L));
    List<Long> actual =
        usage.streams().stream()
            .filter(stream -> stream.streamId() == shard.streamId())
            .map(
                s ->
                    List.of(
                        s.instanceCount(),
                        s.stateBytes(),
                        s.timerCount(),
                        s.deadLetterCount(),
                        s.failedUpgradeCount()))
            .findFirst()
            .orElse(List.of(0L, 0L, 0L, 0L, 0L));
    Invariant.USAGE_MATCHES.require(
        actual.equals(expected),
        "%s holds %s instances, state bytes, timers, dead letters and outdated instances, but reports %s",
        shard,
        expected,
        actual);
    List<Integer> streamIds = workload.topology.streams().stream().map(StreamLayout::id).toList();
    Invariant.USAGE_MATCHES.require(
        usage.streams().stream()
            .map(StreamUsage::streamId)
            .allMatch(id -> streamIds.contains(id) || workload.probeStreamIds.contains(id)),
        "partition %d holds a removed stream: %s",
        shard.partition(),
        usage);
    pending.remove(shard);
  }

  private List<Instance> getInstances(Shard shard) {
    return instancesByShard.computeIfAbsent(shard, _ -> new ArrayList<>());
  }
}
