package dev.pawl.peer;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.bench.workload.ZipfWorkload;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs three real brokers with fsync and the application, on a small workload. */
@Tag("slow")
class KafkaStreamsBenchmarkTest {
  private static final int KEY_COUNT = 2_000;
  private static final String JVM_OPTIONS = "-Xmx384m -XX:+UseSerialGC -XX:TieredStopAtLevel=1";

  @Test
  void verifiesEveryStateAndOutput() throws Exception {
    Settings settings =
        Settings.load(
            SystemKind.FSYNC,
            Map.ofEntries(
                entry("run.partitions", "3"),
                entry("run.generator.threads", "2"),
                entry("run.max.lag", "2000"),
                entry("run.broker.jvm.options", JVM_OPTIONS),
                entry("run.streams.jvm.options", JVM_OPTIONS),
                entry("broker.log.cleaner.dedupe.buffer.size", "4194304"),
                entry("broker.offsets.topic.num.partitions", "1"),
                entry("broker.transaction.state.log.num.partitions", "1"),
                entry("broker.num.replica.fetchers", "1"),
                entry("broker.num.network.threads", "1"),
                entry("streams.num.stream.threads", "1"),
                entry("streams.commit.interval.ms", "100")));

    RunResult result =
        KafkaStreamsBenchmark.run(
            SystemKind.FSYNC,
            settings,
            new ZipfWorkload(7, KEY_COUNT, 1),
            Duration.ZERO,
            Duration.ofSeconds(12));

    assertThat(result.verifiedStateCount()).isEqualTo(KEY_COUNT);
    assertThat(result.verifiedOutputCount()).isPositive();
    assertThat(result.messagesPerSecond()).isPositive();
    assertThat(result.serverCpuMicrosPerMessage()).isPositive();
  }
}
