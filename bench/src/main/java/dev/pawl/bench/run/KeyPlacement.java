package dev.pawl.bench.run;

import dev.pawl.bench.workload.Keys;
import dev.pawl.bench.workload.Workload;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The keys of one client's deployed tenants, and their partitions. */
public final class KeyPlacement {
  /** The keys of one stream in one partition. */
  record Range(int stream, int partition) {}

  private final Workload workload;
  private final int[] keys;
  private final int[] partitions;

  public KeyPlacement(Workload workload, Tenants tenants, PawlClient client) {
    this.workload = workload;
    keys =
        IntStream.range(0, workload.getKeyCount())
            .filter(key -> tenants.isOwned(workload.getStream(key)))
            .toArray();
    byte[] name = new byte[Keys.NAME_SIZE];
    partitions = new int[keys.length];
    for (int index = 0; index < keys.length; index++) {
      Keys.writeName(keys[index], name);
      partitions[index] =
          client
              .getStreamRouting(tenants.getStreamId(workload.getStream(keys[index])))
              .getPartition(name);
    }
  }

  /**
   * Returns up to {@code groupCount} non-empty groups of keys, each in random order. Unless {@code
   * spansPartitions}, a partition's keys are in one group, so more producers make neither smaller
   * batches nor more sources.
   */
  List<int[]> divideKeys(int groupCount, boolean spansPartitions, long seed) {
    var random = new SplittableRandom(seed);
    return IntStream.range(0, groupCount)
        .mapToObj(
            group ->
                IntStream.range(0, keys.length)
                    .filter(
                        index ->
                            (spansPartitions ? index : partitions[index]) % groupCount == group)
                    .map(index -> keys[index])
                    .toArray())
        .filter(group -> group.length > 0)
        .map(group -> shuffle(group, random))
        .toList();
  }

  /** Returns the keys whose partition has no replica on node {@code nodeId}. */
  BitSet findKeysWithoutReplica(Routing routing, int nodeId) {
    if (routing.nodes().stream().noneMatch(node -> node.nodeId() == nodeId)) {
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, "the cluster has no node " + nodeId);
    }
    var matchingKeys = new BitSet();
    for (int index = 0; index < keys.length; index++) {
      matchingKeys.set(
          keys[index], !routing.replicaIdsByGroup().get(partitions[index]).contains(nodeId));
    }
    return matchingKeys;
  }

  /** Returns the ranges that have at least one key. */
  List<Range> listRanges() {
    return IntStream.range(0, keys.length)
        .mapToObj(index -> new Range(workload.getStream(keys[index]), partitions[index]))
        .distinct()
        .toList();
  }

  private static int[] shuffle(int[] group, SplittableRandom random) {
    for (int index = group.length - 1; index > 0; index--) {
      int otherIndex = random.nextInt(index + 1);
      int key = group[index];
      group[index] = group[otherIndex];
      group[otherIndex] = key;
    }
    return group;
  }
}
