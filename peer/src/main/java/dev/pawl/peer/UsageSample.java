package dev.pawl.peer;

import dev.pawl.protocol.NodeStatus.ProcessUsage;
import dev.pawl.server.ProcessCounters;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The cumulative counters of a run at one time.
 *
 * @param cpuNanosByThreadId of this process, which generates the load
 */
record UsageSample(
    long timeNanos,
    long sentCount,
    long committedCount,
    long serverCpuNanos,
    long applicationCpuNanos,
    long diskBytesWritten,
    long clientCpuNanos,
    Map<Long, Long> cpuNanosByThreadId) {

  static UsageSample take(
      KafkaDeployment deployment, List<InputPartition> partitions, long[] committedCounts) {
    List<ProcessUsage> servers = deployment.readUsage();
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    Map<Long, Long> cpuNanosByThreadId = new HashMap<>();
    for (long threadId : threads.getAllThreadIds()) {
      cpuNanosByThreadId.put(threadId, threads.getThreadCpuTime(threadId));
    }
    return new UsageSample(
        System.nanoTime(),
        partitions.stream().mapToLong(InputPartition::getSentCount).sum(),
        Arrays.stream(committedCounts).sum(),
        servers.stream().mapToLong(ProcessUsage::cpuNanos).sum(),
        servers.stream().skip(KafkaDeployment.BROKER_COUNT).mapToLong(ProcessUsage::cpuNanos).sum(),
        servers.stream().mapToLong(ProcessUsage::diskBytesWritten).sum(),
        ProcessCounters.readUsage(ProcessHandle.current()).cpuNanos(),
        cpuNanosByThreadId);
  }

  long getLag() {
    return sentCount - committedCount;
  }

  double getCommitsPerSecond(UsageSample start) {
    return (committedCount - start.committedCount) * 1e9 / (timeNanos - start.timeNanos);
  }

  /** Returns the fraction of a core that this process's busiest thread used since {@code start}. */
  double getMaxThreadUtilization(UsageSample start) {
    long maxCpuNanos =
        cpuNanosByThreadId.entrySet().stream()
            .mapToLong(
                thread ->
                    thread.getValue() - start.cpuNanosByThreadId.getOrDefault(thread.getKey(), 0L))
            .max()
            .orElseThrow();
    return (double) maxCpuNanos / (timeNanos - start.timeNanos);
  }
}
