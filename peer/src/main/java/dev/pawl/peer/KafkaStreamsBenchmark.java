package dev.pawl.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.pawl.bench.measurement.Latencies;
import dev.pawl.bench.measurement.TrafficMeasurements;
import dev.pawl.bench.run.RateSearch;
import dev.pawl.bench.verification.Checker;
import dev.pawl.bench.verification.Verification;
import dev.pawl.bench.workload.Keys;
import dev.pawl.bench.workload.Workload;
import dev.pawl.bench.workload.ZipfHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * One run of Kafka Streams on a new deployment: preload, measure the throughput at saturation,
 * measure the latency at half of that or search for the highest rate within a limit, and verify.
 * The calling thread follows the commits.
 */
final class KafkaStreamsBenchmark implements AutoCloseable {
  /** The checker numbers its histories with bytes. */
  private static final int MAX_PARTITION_COUNT = Byte.MAX_VALUE;

  private static final Duration COMMIT_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_HALF_LOAD_DURATION = Duration.ofSeconds(10);
  private static final Duration MIN_PERIOD = Duration.ofSeconds(5);
  private static final Duration TRIAL_WARM_UP = Duration.ofSeconds(1);
  private static final int MAX_PERIOD_COUNT = 10;
  private static final Executor THREAD_PER_TASK = task -> Thread.ofPlatform().daemon().start(task);

  private final KafkaDeployment deployment;
  private final List<InputPartition> partitions;
  private final Checker checker;
  private final OutputReader outputs;
  private final List<InputGenerator> generators = new ArrayList<>();

  private KafkaStreamsBenchmark(KafkaDeployment deployment, Workload workload, int partitionCount) {
    this.deployment = deployment;
    partitions = InputPartition.divideKeys(workload, partitionCount);
    checker = new Checker(workload, partitions.stream().map(InputPartition::getHistory).toList());
    outputs = new OutputReader(deployment, checker);
  }

  /** Throws if any state or output differs from the model's. */
  static RunResult run(
      SystemKind system, Settings settings, Workload workload, Duration warmUp, Duration duration)
      throws IOException, InterruptedException {
    int partitionCount = settings.getCount("run.partitions", MAX_PARTITION_COUNT);
    int generatorCount = settings.getCount("run.generator.threads", partitionCount);
    int maxLag = settings.getCount("run.max.lag", Integer.MAX_VALUE);
    try (var deployment = new KafkaDeployment(settings, partitionCount)) {
      deployment.start();
      try (var benchmark = new KafkaStreamsBenchmark(deployment, workload, partitionCount)) {
        benchmark.createGenerators(generatorCount, settings.getSection("generator"));
        return benchmark.measureAndVerify(system, maxLag, warmUp, duration);
      }
    }
  }

  /** Assigns each partition, busiest first, to the generator with the least traffic. */
  private void createGenerators(int generatorCount, Properties properties) {
    List<List<InputPartition>> groups = new ArrayList<>();
    IntStream.range(0, generatorCount).forEach(_ -> groups.add(new ArrayList<>()));
    Comparator<List<InputPartition>> byTraffic =
        Comparator.comparingDouble(
            group -> group.stream().mapToDouble(InputPartition::getTrafficShare).sum());
    partitions.stream()
        .sorted(Comparator.comparingDouble(InputPartition::getTrafficShare).reversed())
        .forEachOrdered(partition -> groups.stream().min(byTraffic).orElseThrow().add(partition));
    properties.setProperty("bootstrap.servers", deployment.getBootstrapServers());
    groups.forEach(group -> generators.add(new InputGenerator(group, properties)));
  }

  private RunResult measureAndVerify(
      SystemKind system, int maxLag, Duration warmUp, Duration duration)
      throws IOException, InterruptedException {
    waitForCommits(startGenerators(InputGenerator::preload));
    Phase saturated = measure(new Schedule.MaxRate(partitions, maxLag), warmUp, duration);
    if (saturated.getMessageCount() == 0) {
      throw new IOException(
          "no message was both sent and committed in %d s".formatted(duration.toSeconds()));
    }
    if (system.hasLatencyLimit()) {
      Phase limited = measureWithinLimit((long) saturated.getMessagesPerSecond(), maxLag, duration);
      return limited.createResult(limited.latencies(), !meetsLimit(limited), verify());
    }
    var halfRate = new Schedule.FixedRate(partitions, maxLag, saturated.getMessagesPerSecond() / 2);
    Duration halfLoadDuration =
        Collections.min(List.of(duration.dividedBy(4), MAX_HALF_LOAD_DURATION));
    Phase halfLoaded = measure(halfRate, warmUp.dividedBy(10), halfLoadDuration);
    return saturated.createResult(halfLoaded.latencies(), false, verify());
  }

  /** Searches as {@code pawl bench --rate max} does: short trials, and then whole runs. */
  private Phase measureWithinLimit(long saturatedRate, int maxLag, Duration duration)
      throws IOException, InterruptedException {
    long rate =
        RateSearch.findMaxRate(
            saturatedRate / 2, trialRate -> meetsLimit(measureAt(trialRate, maxLag, MIN_PERIOD)));
    Phase phase = measureAt(rate, maxLag, duration);
    for (int count = 1; count < RateSearch.MAX_CONFIRMATION_COUNT && !meetsLimit(phase); count++) {
      rate = Math.round(rate * RateSearch.CONFIRMATION_BACKOFF);
      phase = measureAt(rate, maxLag, duration);
    }
    return phase;
  }

  private Phase measureAt(long rate, int maxLag, Duration duration)
      throws IOException, InterruptedException {
    return measure(
        new Schedule.FixedRate(partitions, maxLag, (double) rate), TRIAL_WARM_UP, duration);
  }

  private static boolean meetsLimit(Phase phase) {
    return phase.latencies().getPercentileMillis(99) <= TrafficMeasurements.OUTPUT_P99_LIMIT_MILLIS;
  }

  /** Returns once every message of the phase is committed and every output is read. */
  private Phase measure(Schedule schedule, Duration warmUp, Duration duration)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime() + warmUp.toNanos();
    long endNanos = startNanos + duration.toNanos();
    var latencies = new Latencies();
    var endOffsets = new CompletableFuture<Map<TopicPartition, Long>>();
    CompletableFuture<?> reading =
        CompletableFuture.runAsync(
            () -> {
              while (!endOffsets.isDone() || !outputs.hasReached(endOffsets.join())) {
                outputs.pollOutputs(latencies, startNanos);
              }
            },
            THREAD_PER_TASK);
    try {
      CompletableFuture<?> sending =
          startGenerators(generator -> generator.run(schedule, endNanos));
      List<UsageSample> samples = new ArrayList<>();
      int periodCount = Math.clamp(duration.dividedBy(MIN_PERIOD), 1, MAX_PERIOD_COUNT);
      for (int index = 0; index <= periodCount; index++) {
        long offsetNanos = duration.toNanos() * index / periodCount;
        samples.add(followCommitsUntil(schedule, startNanos + offsetNanos));
      }
      waitForCommits(sending);
      endOffsets.complete(deployment.fetchOutputEndOffsets());
      deployment.waitUntil("the last outputs", reading::isDone);
      return new Phase(samples, latencies);
    } finally {
      endOffsets.complete(Map.of());
      reading.orTimeout(1, TimeUnit.MINUTES).join();
    }
  }

  private CompletableFuture<?> startGenerators(Consumer<InputGenerator> task) {
    return CompletableFuture.allOf(
        generators.stream()
            .map(
                generator ->
                    CompletableFuture.runAsync(() -> task.accept(generator), THREAD_PER_TASK))
            .toArray(CompletableFuture<?>[]::new));
  }

  private UsageSample followCommitsUntil(Schedule schedule, long timeNanos)
      throws IOException, InterruptedException {
    while (true) {
      long[] committedCounts = deployment.fetchCommittedCounts();
      if (System.nanoTime() >= timeNanos) {
        return UsageSample.take(deployment, partitions, committedCounts);
      }
      schedule.onCommit(committedCounts);
      Thread.sleep(COMMIT_POLL_INTERVAL);
    }
  }

  private void waitForCommits(CompletableFuture<?> sending) throws IOException {
    deployment.waitUntil("the input to be acknowledged", sending::isDone);
    sending.join();
    long[] sentCounts = partitions.stream().mapToLong(InputPartition::getSentCount).toArray();
    deployment.waitUntil(
        "the input to be committed",
        () -> Arrays.equals(deployment.fetchCommittedCounts(), sentCounts));
  }

  private Verification verify() throws IOException {
    byte[] entries = deployment.fetchStates();
    int entrySize = Keys.NAME_SIZE + ZipfHandler.STATE_SIZE;
    IntStream.range(0, Math.ceilDiv(entries.length, entrySize))
        .parallel()
        .map(index -> index * entrySize)
        .forEach(
            offset ->
                checker.addInstance(
                    0,
                    0,
                    new String(entries, offset, Keys.NAME_SIZE, US_ASCII),
                    Arrays.copyOfRange(entries, offset + Keys.NAME_SIZE, offset + entrySize)));
    Verification verification = checker.finish();
    if (verification.mismatchCount() > 0) {
      throw new IOException(
          "Kafka Streams has %d mismatches with the model: %s"
              .formatted(verification.mismatchCount(), verification.mismatches()));
    }
    return verification;
  }

  @Override
  public void close() {
    generators.forEach(InputGenerator::close);
    outputs.close();
  }
}
