package dev.pawl.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.pawl.bench.measurement.MachineMonitor;
import dev.pawl.bench.measurement.ResourceUsage;
import dev.pawl.bench.measurement.Timeline;
import dev.pawl.bench.measurement.TrafficMeasurements;
import dev.pawl.bench.measurement.TrafficRecorder;
import dev.pawl.bench.run.BenchmarkOptions;
import dev.pawl.bench.run.BenchmarkResult;
import dev.pawl.bench.run.RateSearch;
import dev.pawl.bench.run.ResultFormat;
import dev.pawl.bench.run.ScaleOptions;
import dev.pawl.bench.run.Session.Measurements;
import dev.pawl.bench.tenants.TenantsOptions;
import dev.pawl.bench.verification.Verification;
import dev.pawl.bench.workload.WorkloadKind;
import dev.pawl.protocol.NodeRequest.MachineCounters;
import dev.pawl.protocol.NodeRequest.StageHistogram;
import dev.pawl.protocol.time.DurationBuckets;
import dev.pawl.protocol.values.Stage;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class MeasurementTest {
  private static final long MILLIS = 1_000_000;
  private static final Timeline TIMELINE =
      Timeline.create(1, Duration.ofSeconds(1), Duration.ofSeconds(60));

  private static void recordAcks(
      TrafficRecorder recorder, int tenant, int second, int count, long latencyMillis) {
    long sendTimeNanos = TIMELINE.startNanos() + second * 1_000L * MILLIS;
    for (int index = 0; index < count; index++) {
      recorder.recordCompletion(
          tenant, sendTimeNanos, true, sendTimeNanos + latencyMillis * MILLIS);
    }
  }

  private static Measurements writeAndReadMeasurements(int count, long latencyMillis)
      throws IOException {
    var recorder = new TrafficRecorder(TIMELINE, 1);
    recordAcks(recorder, 0, 0, count, latencyMillis);
    var measurements =
        new Measurements(
            recorder.createMeasurements(0),
            new ResourceUsage(
                3, 30 * MILLIS, 1, 6_000_000, 3 * MILLIS, List.of(MachineMonitor.Window.NONE)));
    return ResultFormat.JSON.readValue(
        ResultFormat.JSON.writeValueAsBytes(measurements), Measurements.class);
  }

  @Test
  void oneSlowWindowFailsTheLimits() {
    var recorder = new TrafficRecorder(TIMELINE, 1);
    recordAcks(recorder, 0, 5, 100_000, 1);
    recordAcks(recorder, 0, 15, 100, 60);
    recordAcks(recorder, 0, -1, 100_000, 900);
    TrafficMeasurements traffic = recorder.createMeasurements(0);
    assertThat(traffic.acknowledgedCount()).isEqualTo(100_100);
    assertThat(traffic.countSlowWindows()).isEqualTo(1);
    assertThat(traffic.slowTenantCount()).isZero();
    assertThat(traffic.meetsLimits()).isFalse();
  }

  @Test
  void oneSlowTenantWithEnoughMessagesFailsTheLimits() {
    var recorder = new TrafficRecorder(TIMELINE, 3);
    recordAcks(recorder, 0, 5, 200_000, 1);
    recordAcks(recorder, 1, 5, 989, 1);
    recordAcks(recorder, 1, 5, 11, 60);
    recordAcks(recorder, 2, 5, 999, 60);
    TrafficMeasurements traffic = recorder.createMeasurements(0);
    assertThat(traffic.countSlowWindows()).isZero();
    assertThat(traffic.checkedTenantCount()).isEqualTo(2);
    assertThat(traffic.slowTenantCount()).isEqualTo(1);
    assertThat(traffic.meetsLimits()).isFalse();
  }

  @Test
  void limitsSkipOnlyTheWindowsOfTheFault() {
    var recorder = new TrafficRecorder(TIMELINE.withFault(), 1);
    recordAcks(recorder, 0, 20, 5_000, 400);
    TrafficMeasurements traffic = recorder.createMeasurements(0);
    assertThat(traffic.windows())
        .extracting(TrafficMeasurements.Window::isDisturbed)
        .containsExactly(false, false, true, true, true, false);
    assertThat(traffic.meetsLimits()).isTrue();
  }

  @Test
  void unaffectedKeysHaveSeparateWindows() {
    var recorder = new TrafficRecorder(TIMELINE, 1);
    recordAcks(recorder, 0, 0, 100, 900);
    recorder.recordUnaffectedCompletion(TIMELINE.startNanos(), TIMELINE.startNanos() + 2 * MILLIS);
    var total = new TrafficRecorder(TIMELINE, 1);
    total.add(recorder);
    TrafficMeasurements traffic = total.createMeasurements(0);
    assertThat(traffic.listPercentilesMillis(TrafficMeasurements.Window::unaffectedAcks, 100))
        .containsExactly(2.0, 0.0, 0.0, 0.0, 0.0, 0.0);
    assertThat(traffic.listPercentilesMillis(TrafficMeasurements.Window::acks, 100).getFirst())
        .isCloseTo(900, withinPercentage(1));
  }

  @Test
  void windowShowsStealTimeAndSlowSyncsSinceItsStart() {
    long[] counts = new long[DurationBuckets.COUNT];
    counts[DurationBuckets.getIndex(900_000)] = 50;
    var start = createCounters(1_000, 500, counts);
    counts[DurationBuckets.getIndex(300)] = 980;
    counts[DurationBuckets.getIndex(40_000)] = 20;
    var end = createCounters(3_000, 650, counts);

    MachineMonitor.Window window = MachineMonitor.Window.between(start, end);

    assertThat(window.stealPercent()).isEqualTo(7.5);
    assertThat(window.syncP99Millis()).isBetween(40.0, 45.0);
    assertThat(window.stageP99Millis().get(Stage.COMMIT)).isBetween(40.0, 45.0);
  }

  private static MachineCounters createCounters(long cpuTicks, long stealTicks, long[] counts) {
    List<Long> list = Arrays.stream(counts).boxed().toList();
    return new MachineCounters(
        cpuTicks, stealTicks, list, List.of(new StageHistogram(Stage.COMMIT, 0, list)));
  }

  @Test
  void clientsMergeTheirHistograms() throws IOException {
    var verification = new Verification(50, 3_200, 5, 0, List.of());
    BenchmarkResult result =
        BenchmarkResult.of(
            new BenchmarkOptions(
                WorkloadKind.FLEET,
                TenantsOptions.DEFAULT,
                ScaleOptions.DEFAULT,
                1,
                100,
                100,
                List.of(),
                Duration.ofSeconds(60),
                Duration.ZERO,
                null,
                null,
                2,
                0,
                false),
            2,
            100,
            writeAndReadMeasurements(100, 30).merge(writeAndReadMeasurements(5_900, 2)),
            verification.merge(verification));
    assertThat(result.acknowledgedPerSecond()).isEqualTo(100);
    assertThat(result.ackP50Millis()).isCloseTo(2, withinPercentage(1));
    assertThat(result.ackP99Millis()).isCloseTo(30, withinPercentage(1));
    assertThat(result.serverCpuMicrosPerMessage()).isEqualTo(5);
    assertThat(result.clientCpuMicrosPerMessage()).isEqualTo(1);
    assertThat(result.diskBytesPerMessage()).isEqualTo(1_000);
    assertThat(result.verifiedInstanceCount()).isEqualTo(100);
  }

  @Test
  void searchEndsJustBelowTheCapacity() throws IOException, InterruptedException {
    for (long capacity : new long[] {5_000, 400_000, 2_345_678}) {
      assertThat(RateSearch.findMaxRate(400_000, rate -> rate <= capacity))
          .isBetween(capacity * 94 / 100, capacity);
    }
    assertThat(RateSearch.findMaxRate(400_000, _ -> false)).isBetween(500L, 1_000L);
  }
}
