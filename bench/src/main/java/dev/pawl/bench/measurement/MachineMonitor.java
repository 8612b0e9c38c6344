package dev.pawl.bench.measurement;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.NodeRequest.GetMachineCounters;
import dev.pawl.protocol.NodeRequest.MachineCounters;
import dev.pawl.protocol.NodeRequest.StageHistogram;
import dev.pawl.protocol.time.DurationBuckets;
import dev.pawl.protocol.values.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Records, for each window, what delayed the nodes: stolen CPU time, slow syncs and slow stages.
 */
public final class MachineMonitor {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** The figures of the node for which each is worst. */
  public record Window(
      double stealPercent, double syncP99Millis, Map<Stage, Double> stageP99Millis) {
    public static final Window NONE = new Window(0, 0, Map.of());

    /** A node that restarted in between has lower sync counts, and is left out. */
    public static Window between(MachineCounters start, MachineCounters end) {
      long[] syncCounts = subtractCounts(end.syncCounts(), start.syncCounts());
      if (Arrays.stream(syncCounts).anyMatch(count -> count < 0)) {
        return NONE;
      }
      Map<Stage, Double> stages = new EnumMap<>(Stage.class);
      for (int index = 0; index < end.stages().size(); index++) {
        StageHistogram histogram = end.stages().get(index);
        stages.put(
            histogram.stage(),
            getP99Millis(subtractCounts(histogram.counts(), start.stages().get(index).counts())));
      }
      long ticks = Math.max(1, end.cpuTicks() - start.cpuTicks());
      return new Window(
          Math.round(1000.0 * (end.stealTicks() - start.stealTicks()) / ticks) / 10.0,
          getP99Millis(syncCounts),
          stages);
    }

    Window max(Window other) {
      Map<Stage, Double> stages = new TreeMap<>(stageP99Millis);
      other.stageP99Millis.forEach((stage, millis) -> stages.merge(stage, millis, Math::max));
      return new Window(
          Math.max(stealPercent, other.stealPercent),
          Math.max(syncP99Millis, other.syncP99Millis),
          stages);
    }

    private static long[] subtractCounts(List<Long> end, List<Long> start) {
      return IntStream.range(0, DurationBuckets.COUNT)
          .mapToLong(index -> end.get(index) - start.get(index))
          .toArray();
    }

    private static double getP99Millis(long[] counts) {
      return DurationBuckets.getPercentileMicros(counts, 99) / 1e3;
    }
  }

  private final PawlClient client;
  private final List<Window> windows = new ArrayList<>();

  public MachineMonitor(PawlClient client) {
    this.client = client;
  }

  /** Returns at the end of the timed part. */
  public void observeWindows(Timeline timeline) throws InterruptedException {
    Timeline.sleepUntil(timeline.startNanos());
    Map<Integer, MachineCounters> previous = readNodes();
    for (int index = 1; index <= timeline.getWindowCount(); index++) {
      Timeline.sleepUntil(timeline.getWindowStartNanos(index));
      Map<Integer, MachineCounters> current = readNodes();
      Window window = Window.NONE;
      for (Map.Entry<Integer, MachineCounters> node : current.entrySet()) {
        MachineCounters start = previous.get(node.getKey());
        window = start == null ? window : window.max(Window.between(start, node.getValue()));
      }
      windows.add(window);
      previous = current;
    }
  }

  public List<Window> getWindows() {
    return windows;
  }

  /** Leaves out the nodes that do not answer. */
  private Map<Integer, MachineCounters> readNodes() {
    Map<Integer, MachineCounters> countersByNodeId = new ConcurrentHashMap<>();
    client.getRouting().nodes().stream()
        .map(
            node ->
                client
                    .callNode(node.nodeId(), new GetMachineCounters(), TIMEOUT)
                    .thenAccept(counters -> countersByNodeId.put(node.nodeId(), counters))
                    .exceptionally(_ -> null))
        .toList()
        .forEach(CompletableFuture::join);
    return countersByNodeId;
  }
}
