package dev.pawl.server.core;

import dev.pawl.protocol.NodeRequest.StageHistogram;
import dev.pawl.protocol.time.DurationBuckets;
import dev.pawl.protocol.values.Stage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** A node's histograms of the time that sampled batches spent in each stage. Thread-safe. */
final class StageLatencies {
  private static final List<Stage> STAGES = List.of(Stage.values());

  private final AtomicLongArray counts = new AtomicLongArray(STAGES.size() * DurationBuckets.COUNT);
  private final AtomicLongArray sumsMicros = new AtomicLongArray(STAGES.size());

  void recordDuration(Stage stage, long durationNanos) {
    long micros = TimeUnit.NANOSECONDS.toMicros(durationNanos);
    counts.incrementAndGet(getOffset(stage) + DurationBuckets.getIndex(micros));
    sumsMicros.addAndGet(stage.ordinal(), micros);
  }

  List<StageHistogram> getHistograms() {
    return STAGES.stream().map(this::getHistogram).toList();
  }

  private StageHistogram getHistogram(Stage stage) {
    return new StageHistogram(
        stage,
        sumsMicros.get(stage.ordinal()),
        IntStream.range(0, DurationBuckets.COUNT)
            .mapToObj(index -> counts.get(getOffset(stage) + index))
            .toList());
  }

  private static int getOffset(Stage stage) {
    return stage.ordinal() * DurationBuckets.COUNT;
  }
}
