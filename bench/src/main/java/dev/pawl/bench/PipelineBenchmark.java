package dev.pawl.bench;

import dev.pawl.client.Admin;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.EphemeralSource;
import dev.pawl.client.Message;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendBuffer;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Subscription;
import dev.pawl.sandbox.InvalidModuleException;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.local.LocalCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends reports at a fixed rate to vehicles, which count them and forward each to a depot, which
 * counts them too. Tenant N has a share of the keys and messages that is proportional to 1/N.
 */
final class PipelineBenchmark {
  private static final String FIRST_STREAM = "vehicles";
  private static final String SECOND_STREAM = "depots";
  private static final String MODULE = "counter";
  private static final String SUBSCRIPTION = "benchmark";
  private static final int DEPOT_COUNT = 100;
  private static final int PAYLOAD_BYTES = 48;
  private static final int SAMPLE_PERIOD = 100;
  private static final int GENERATOR_COUNT = 2;
  private static final int CATALOG_CONCURRENCY = 256;
  private static final Duration WARM_UP = Duration.ofSeconds(20);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);

  /** A payload starts with its intended send time if it is sampled, or else with 0. */
  private static final String GUEST =
      """
      (module
        (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
        (import "pawl" "key_read" (func $key_read (param i32 i32) (result i32)))
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "state_read" (func $state_read (param i32 i32 i32)))
        (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (import "pawl" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
        (memory (export "memory") 1)
        (data (i32.const 128) "depots")
        (func (export "on_message")
          (call $input_read (i32.const 0) (i32.const 0) (i32.const 48))
          (call $state_resize (i32.const 64))
          (call $state_read (i32.const 64) (i32.const 0) (i32.const 4))
          (i32.store (i32.const 64) (i32.add (i32.load (i32.const 64)) (i32.const 1)))
          (call $state_write (i32.const 0) (i32.const 64) (i32.const 4))
          ACTION))
      """;

  /** A vehicle's depot is named by the last two digits of its key. */
  private static final String FORWARD =
      """
      (call $send (i32.const 128) (i32.const 6)
        (i32.add (i32.const 158) (call $key_read (i32.const 160) (i32.const 32))) (i32.const 2)
        (i32.const 0) (i32.const 48))
      """;

  private static final String EMIT_IF_SAMPLED =
      "(if (i64.ne (i64.load (i32.const 0)) (i64.const 0)) (then (call $emit (i32.const 0) (i32.const 8))))";

  record Options(int tenantCount, int keyCount, int messagesPerSecond, Duration duration) {
    Options {
      BenchmarkOptions.checkRange("tenant count", tenantCount, 1, 10_000);
      BenchmarkOptions.checkRange(
          "key count", keyCount, tenantCount, BenchmarkOptions.MAX_KEY_COUNT);
      BenchmarkOptions.checkRange("rate", messagesPerSecond, 1_000, Integer.MAX_VALUE);
      BenchmarkOptions.checkRange(
          "duration in seconds",
          duration.toSeconds(),
          1,
          BenchmarkOptions.MAX_DURATION.toSeconds());
    }
  }

  /** The latencies run from an input's intended send time to the receipt of its depot's output. */
  record Result(
      double secondStageP50Millis,
      double secondStageP99Millis,
      double serverCpuMicrosPerInput,
      long unacknowledgedCount,
      long wrongDepotCount) {}

  private final Options options;
  private final PawlClient client;
  private final int[] streamIds;

  /** By tenant: the index after its last key. */
  private final int[] keyEnds;

  private final AtomicIntegerArray countsByDepot;
  private final LongAdder sampledCount = new LongAdder();
  private final LongAdder unacknowledgedCount = new LongAdder();

  PipelineBenchmark(Options options, PawlClient client) {
    this.options = options;
    this.client = client;
    streamIds = new int[options.tenantCount()];
    countsByDepot = new AtomicIntegerArray(streamIds.length * DEPOT_COUNT);
    double[] weights =
        IntStream.rangeClosed(1, streamIds.length).mapToDouble(rank -> 1.0 / rank).toArray();
    Arrays.parallelPrefix(weights, Double::sum);
    double totalWeight = weights[weights.length - 1];
    keyEnds =
        Arrays.stream(weights)
            .mapToInt(weight -> (int) (weight / totalWeight * options.keyCount()))
            .toArray();
  }

  Result run(LocalCluster cluster, Consumer<String> progress) throws InvalidModuleException {
    progress.accept("deploying %,d tenants".formatted(streamIds.length));
    deploy();
    progress.accept("sending for %d s, after a warm-up".formatted(options.duration().toSeconds()));
    long startNanos = System.nanoTime();
    long timedStartNanos = startNanos + WARM_UP.toNanos();
    long endNanos = timedStartNanos + options.duration().toNanos();
    CompletableFuture<?> sending =
        CompletableFuture.allOf(
            IntStream.range(0, GENERATOR_COUNT)
                .mapToObj(
                    seed ->
                        CompletableFuture.runAsync(
                            () -> sendMessages(seed, startNanos, endNanos),
                            task -> Thread.ofPlatform().daemon().start(task)))
                .toArray(CompletableFuture[]::new));
    Latencies latencies = new Latencies();
    long cpuNanos = 0;
    try (OutputConsumer consumer =
        client.createConsumer(
            ConsumerOptions.of(PartitionRequest.ALL_STREAMS).withSubscription(SUBSCRIPTION))) {
      long outputCount =
          readOutputs(consumer, timedStartNanos, timedStartNanos, Long.MAX_VALUE, latencies);
      cpuNanos -= getServerCpuNanos(cluster);
      outputCount += readOutputs(consumer, timedStartNanos, endNanos, Long.MAX_VALUE, latencies);
      cpuNanos += getServerCpuNanos(cluster);
      PawlClient.await(sending);
      long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
      readOutputs(
          consumer, timedStartNanos, deadlineNanos, sampledCount.sum() - outputCount, latencies);
      // Messages that were not sampled may still be on their way.
      readOutputs(
          consumer, timedStartNanos, System.nanoTime() + 2_000_000_000L, Long.MAX_VALUE, latencies);
    }
    progress.accept("verifying");
    return new Result(
        latencies.getPercentileMillis(50),
        latencies.getPercentileMillis(99),
        cpuNanos / 1e3 / options.messagesPerSecond() / options.duration().toSeconds(),
        unacknowledgedCount.sum(),
        countWrongDepots());
  }

  private void deploy() throws InvalidModuleException {
    byte[] firstStage = WatCompiler.compile(GUEST.replace("ACTION", FORWARD));
    byte[] secondStage = WatCompiler.compile(GUEST.replace("ACTION", EMIT_IF_SAMPLED));
    Admin admin = client.getAdmin();
    admin.createSubscription(
        PartitionRequest.ALL_STREAMS, SUBSCRIPTION, /* replacesDefault= */ false);
    forEachTenant(
        tenant -> {
          String name = admin.createTenant(getTenantName(tenant)).name();
          admin.deployModule(name, SECOND_STREAM, MODULE, secondStage, /* resetState= */ false);
          admin.deployModule(name, FIRST_STREAM, MODULE, firstStage, /* resetState= */ false);
          admin.deleteSubscription(
              admin.describeStream(name, SECOND_STREAM).id(),
              Subscription.DEFAULT_NAME,
              /* discardsUnread= */ true);
          streamIds[tenant] = admin.describeStream(name, FIRST_STREAM).id();
        });
  }

  private void sendMessages(int seed, long startNanos, long endNanos) {
    SplittableRandom random = new SplittableRandom(seed);
    double intervalNanos = 1e9 * GENERATOR_COUNT / options.messagesPerSecond();
    byte[] payload = new byte[PAYLOAD_BYTES];
    try (Producer producer = client.createProducer();
        SendBuffer buffer = producer.createSendBuffer(this::onSent)) {
      List<EphemeralSource> sources =
          Arrays.stream(streamIds).mapToObj(producer::createSource).toList();
      for (long index = 0; index * intervalNanos < (double) (endNanos - startNanos); index++) {
        long dueNanos = startNanos + (long) (index * intervalNanos);
        if (dueNanos > System.nanoTime()) {
          buffer.submit();
          LockSupport.parkNanos(Math.max(dueNanos - System.nanoTime(), 200_000));
        }
        int key = random.nextInt(options.keyCount());
        int position = Arrays.binarySearch(keyEnds, key + 1);
        int tenant = position >= 0 ? position : -position - 1;
        boolean isSampled = index % SAMPLE_PERIOD == 0;
        Bytes.putLong(payload, 0, isSampled ? dueNanos | 1 : 0);
        sampledCount.add(isSampled ? 1 : 0);
        long depotIndex = (long) tenant * DEPOT_COUNT + key % DEPOT_COUNT;
        buffer.add(
            sources.get(tenant), Message.of("vehicle-" + (DEPOT_COUNT + key), payload), depotIndex);
      }
    }
  }

  private void onSent(long depotIndex, SendStatus status, @Nullable Failure failure) {
    if (status.isAcknowledged()) {
      countsByDepot.incrementAndGet((int) depotIndex);
    } else {
      unacknowledgedCount.increment();
    }
  }

  /** Reads until a time or a count of outputs, and returns their count. */
  private static long readOutputs(
      OutputConsumer consumer,
      long timedStartNanos,
      long endNanos,
      long maxCount,
      Latencies latencies) {
    long count = 0;
    while (count < maxCount && System.nanoTime() < endNanos) {
      for (Output output : consumer.poll(Duration.ofMillis(50))) {
        long dueNanos = Bytes.getLong(output.payload(), 0);
        if (dueNanos >= timedStartNanos) {
          latencies.recordNanos(System.nanoTime() - dueNanos);
        }
        count++;
      }
    }
    return count;
  }

  private static long getServerCpuNanos(LocalCluster cluster) {
    return cluster.getNodeIds().stream()
        .flatMap(
            nodeId ->
                cluster
                    .findProcess(nodeId)
                    .flatMap(process -> process.info().totalCpuDuration())
                    .stream())
        .mapToLong(Duration::toNanos)
        .sum();
  }

  private long countWrongDepots() {
    forEachTenant(
        tenant ->
            client
                .getAdmin()
                .forEachInstance(
                    getTenantName(tenant),
                    SECOND_STREAM,
                    MODULE,
                    depot ->
                        countsByDepot.addAndGet(
                            tenant * DEPOT_COUNT + Integer.parseInt(depot.key()),
                            -Bytes.getInt(depot.state(), 0))));
    return IntStream.range(0, countsByDepot.length())
        .filter(index -> countsByDepot.get(index) != 0)
        .count();
  }

  private void forEachTenant(Consumer<Integer> action) {
    Concurrently.forEach(
        IntStream.range(0, streamIds.length).boxed().toList(), CATALOG_CONCURRENCY, action);
  }

  private static String getTenantName(int tenant) {
    return "fleet-" + tenant;
  }
}
