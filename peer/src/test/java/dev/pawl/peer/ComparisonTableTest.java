package dev.pawl.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.bench.run.ResultFormat;
import org.junit.jupiter.api.Test;

class ComparisonTableTest {
  private final ComparisonTable table = new ComparisonTable();

  private void addRun(SystemKind system, double rate, double cpuMicros, boolean missesLimits) {
    table.addRun(system, new RunResult(rate, cpuMicros, 1, 1, cpuMicros, missesLimits, 1, 1, ""));
  }

  @Test
  void formatsMediansWorstRunsAndRatios() {
    addRun(SystemKind.PAWL, 900, 2, false);
    addRun(SystemKind.PAWL, 300, 5, true);
    addRun(SystemKind.PAWL, 600, 4, false);
    addRun(SystemKind.FASTEST, 100, 14, false);
    addRun(SystemKind.FASTEST, 200, 10, false);

    assertThat(table.formatMarkdown().lines())
        .contains(
            "| Pawl, fsync | 600 (300) | 4.00 (5.00) | 4 (5) |",
            "| Kafka Streams, no fsync | 150 (100) | 12.00 (14.00) | 12 (14) at half load |",
            "| Pawl against Kafka Streams, no fsync | 4.00x (1.50x) throughput"
                + " | 3.00x (2.00x) efficiency | |",
            "Pawl, fsync: missed the latency limits in 1 of 3 runs.");
    assertThat(ResultFormat.JSON.valueToTree(table.createReport()).toString())
        .startsWith(
            "{\"throughput_ratio\":4.0,\"efficiency_ratio\":3.0,\"meets_limits\":false,"
                + "\"all_partitions_meets_limits\":false,\"verified\":true,\"runs\":{\"pawl\":[{\"messages_per_second\":900.0");
  }

  @Test
  void omitsRatiosWithoutPawl() {
    addRun(SystemKind.FSYNC, 100, 14, false);
    assertThat(table.formatMarkdown()).contains("Kafka Streams, fsync").doesNotContain("Pawl");
  }
}
