package dev.pawl.bench;

import dev.pawl.bench.workload.Workload;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Divides a client's keys among its sending threads. */
final class KeyAssignment {
  private KeyAssignment() {}

  /**
   * Returns up to {@code threadCount} non-empty arrays of keys, each in random order. A tenant
   * stays on one thread if there are enough tenants, so that its stream has a single source.
   */
  static List<int[]> assignKeys(Workload workload, BenchmarkOptions options, int threadCount) {
    int clientCount = options.clientCount();
    boolean splitsTenants = workload.getTenantCount() / clientCount < threadCount;
    return IntStream.range(0, threadCount)
        .parallel()
        .mapToObj(
            thread ->
                IntStream.range(0, workload.getKeyCount())
                    .filter(key -> workload.getTenant(key) % clientCount == options.clientIndex())
                    .filter(
                        key ->
                            (splitsTenants ? key : workload.getTenant(key))
                                    / clientCount
                                    % threadCount
                                == thread)
                    .toArray())
        .filter(keys -> keys.length > 0)
        .map(keys -> shuffle(keys, new SplittableRandom(options.seed() + keys[0])))
        .toList();
  }

  private static int[] shuffle(int[] keys, SplittableRandom random) {
    for (int index = keys.length - 1; index > 0; index--) {
      int otherIndex = random.nextInt(index + 1);
      int key = keys[index];
      keys[index] = keys[otherIndex];
      keys[otherIndex] = key;
    }
    return keys;
  }
}
