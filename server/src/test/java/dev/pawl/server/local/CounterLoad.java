package dev.pawl.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.EphemeralSource;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.ProducerOptions;
import dev.pawl.client.SendResult;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;

/** Sends messages to a counting module from a thread of its own, and checks the result. */
final class CounterLoad {
  private static final String TENANT = "acme";
  private static final String MODULE = "counter";
  private static final int KEY_COUNT = 100;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Counts a key's messages in its state, and emits the count and the message's payload. */
  private static final String COUNTER_WAT =
      """
      (module
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "state_read" (func $state_read (param i32 i32 i32)))
        (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
        (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1)
        (func (export "on_message")
          (call $state_resize (i32.const 4))
          (call $state_read (i32.const 0) (i32.const 0) (i32.const 4))
          (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.const 1)))
          (call $state_write (i32.const 0) (i32.const 0) (i32.const 4))
          (call $input_read (i32.const 4) (i32.const 0) (i32.const 4))
          (call $emit (i32.const 0) (i32.const 8))))
      """;

  /** Forwards each message to its key in the stream {@code second-stage}. */
  private static final String RELAY_WAT =
      """
      (module
        (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
        (import "pawl" "key_read" (func $key_read (param i32 i32) (result i32)))
        (import "pawl" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
        (memory (export "memory") 1)
        (data (i32.const 4) "second-stage")
        (func (export "on_message")
          (call $input_read (i32.const 0) (i32.const 0) (i32.const 4))
          (call $send (i32.const 4) (i32.const 12)
            (i32.const 16) (call $key_read (i32.const 16) (i32.const 64))
            (i32.const 0) (i32.const 4))))
      """;

  private final PawlClient client;
  private final String stream;
  private final int streamId;
  private final int inputStreamId;
  private final AtomicInteger acknowledgedRoundCount = new AtomicInteger();
  private final FutureTask<Integer> sender = new FutureTask<>(this::sendRounds);
  private volatile boolean isStopped;

  CounterLoad(PawlClient client, String stream) throws InvalidModuleException {
    this(client, stream, stream);
  }

  /** Returns a load whose messages reach the counter through another stream's module. */
  static CounterLoad startForwarded(PawlClient client) throws InvalidModuleException {
    return new CounterLoad(client, "first-stage", "second-stage");
  }

  private CounterLoad(PawlClient client, String inputStream, String stream)
      throws InvalidModuleException {
    this.client = client;
    this.stream = stream;
    client.getAdmin().createTenant(TENANT);
    client.getAdmin().deployModule(TENANT, stream, MODULE, WatCompiler.compile(COUNTER_WAT), false);
    streamId = client.findStream(TENANT, stream).id();
    if (!inputStream.equals(stream)) {
      client
          .getAdmin()
          .deployModule(TENANT, inputStream, "relay", WatCompiler.compile(RELAY_WAT), false);
    }
    inputStreamId = client.findStream(TENANT, inputStream).id();
    Thread.ofPlatform().daemon().start(sender);
  }

  /** Waits until messages that were sent after this call have been acknowledged for every key. */
  void waitForProgress() throws IOException {
    int expectedCount = acknowledgedRoundCount.get() + 20;
    assertThat(
            Polling.waitUntil(
                TIMEOUT, () -> sender.isDone() || acknowledgedRoundCount.get() >= expectedCount))
        .as("progress")
        .isTrue();
  }

  /** Checks that each message changed the state and emitted an output exactly once, in order. */
  void stopAndVerify() throws Exception {
    isStopped = true;
    int roundCount = sender.get();
    assertThat(inputStreamId == streamId || Polling.waitUntil(TIMEOUT, this::areOutboxesEmpty))
        .isTrue();
    Map<String, Integer> expectedCounts = new HashMap<>();
    for (int key = 0; key < KEY_COUNT; key++) {
      expectedCounts.put("key-" + key, roundCount);
    }

    Map<String, Integer> stateCounts = new HashMap<>();
    client
        .getAdmin()
        .forEachInstance(
            TENANT,
            stream,
            MODULE,
            instance -> stateCounts.put(instance.key(), Bytes.getInt(instance.state(), 0)));
    assertThat(stateCounts).isEqualTo(expectedCounts);

    Map<String, Integer> outputCounts = new HashMap<>();
    try (OutputConsumer consumer =
        client.createConsumer(ConsumerOptions.of(streamId).withStopAtEnd(true))) {
      while (!consumer.isAtEnd()) {
        for (Output output : consumer.poll(Duration.ofSeconds(1))) {
          int count = outputCounts.merge(output.key(), 1, Integer::sum);
          assertThat(Bytes.getInt(output.payload(), 0)).as("count").isEqualTo(count);
          assertThat(Bytes.getInt(output.payload(), 4)).as("round").isEqualTo(count);
        }
      }
    }
    assertThat(outputCounts).isEqualTo(expectedCounts);
  }

  private boolean areOutboxesEmpty() {
    return client.callPartitions(new PartitionRequest.GetUsage(inputStreamId)).join().stream()
        .flatMap(usage -> usage.streams().stream())
        .allMatch(usage -> usage.backlogBytes() == 0);
  }

  /** Resets an instance, and returns the id of the node that leads its partition. */
  int resetInstance(String key, ClusterStatus status) {
    int partition = client.getStreamRouting(streamId).getPartition(key);
    client.getAdmin().changeInstance(TENANT, stream, MODULE, key, Change.RESET, null);
    return status.leaderIdsByGroup().get(partition);
  }

  byte[] getState(String key) {
    return client.getAdmin().getInstance(TENANT, stream, MODULE, key).state();
  }

  /** Sends one message per key and round, with several rounds in flight. */
  private int sendRounds() {
    int roundsPerWindow = 5;
    int round = 0;
    try (Producer producer =
        client.createProducer(ProducerOptions.DEFAULT.withDeliveryTimeout(TIMEOUT))) {
      EphemeralSource source = producer.createSource(inputStreamId);
      while (!isStopped) {
        List<CompletableFuture<SendResult>> results = new ArrayList<>();
        for (int index = 0; index < roundsPerWindow; index++) {
          byte[] payload = new byte[Integer.BYTES];
          Bytes.putInt(payload, 0, ++round);
          for (int key = 0; key < KEY_COUNT; key++) {
            results.add(source.send("key-" + key, payload));
          }
        }
        assertThat(results).map(CompletableFuture::join).allMatch(SendResult::isAcknowledged);
        acknowledgedRoundCount.set(round);
      }
    }
    return round;
  }
}
