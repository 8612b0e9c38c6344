package dev.pawl.verify.soak;

import dev.pawl.client.EphemeralSource;
import dev.pawl.client.Message;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Counts a steady flow of small messages per key, and measures their latency in an open loop. */
final class HonestTenant {
  record Latency(double p50Millis, double p99Millis) {
    @Override
    public String toString() {
      return "p50 %.1f ms and p99 %.1f ms".formatted(p50Millis, p99Millis);
    }
  }

  static final String NAME = "honest";
  static final int MESSAGES_PER_SECOND = 500;

  private static final int KEY_COUNT = 1_000;
  private static final String COUNTER =
      """
      (module
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "state_read" (func $state_read (param i32 i32 i32)))
        (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
        (memory (export "memory") 1)
        (func (export "on_message")
          (call $state_resize (i32.const 8))
          (call $state_read (i32.const 0) (i32.const 0) (i32.const 8))
          (i64.store (i32.const 0) (i64.add (i64.load (i32.const 0)) (i64.const 1)))
          (call $state_write (i32.const 0) (i32.const 0) (i32.const 8))))
      """;

  private final PawlClient client;
  private final AtomicReference<@Nullable Failure> firstFailure = new AtomicReference<>();
  private long sentCount;

  HonestTenant(PawlClient client) throws InvalidModuleException {
    this.client = client;
    client.getAdmin().deployModule(NAME, "events", "counter", WatCompiler.compile(COUNTER), false);
  }

  /** Sends for {@code duration}, waits for every outcome, and returns the latency. */
  Latency measureLatency(Duration duration) {
    long[] latenciesNanos =
        new long[Math.toIntExact(duration.toMillis() * MESSAGES_PER_SECOND / 1_000)];
    try (Producer producer = client.createProducer()) {
      EphemeralSource source = producer.createSource(client.findStream(NAME, "events").id());
      long startNanos = System.nanoTime();
      for (int index = 0; index < latenciesNanos.length; index++) {
        long dueNanos = startNanos + index * 1_000_000_000L / MESSAGES_PER_SECOND;
        while (System.nanoTime() - dueNanos < 0) {
          LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        source.send(
            Message.of("key-" + sentCount++ % KEY_COUNT, Bytes.EMPTY),
            (tag, status, failure) -> {
              latenciesNanos[(int) tag] = System.nanoTime() - dueNanos;
              if (status != SendStatus.APPLIED) {
                firstFailure.compareAndSet(null, failure);
              }
            },
            index);
      }
    }
    Arrays.sort(latenciesNanos);
    return new Latency(
        latenciesNanos[latenciesNanos.length / 2] / 1e6,
        latenciesNanos[(int) (latenciesNanos.length * 0.99)] / 1e6);
  }

  long getSentCount() {
    return sentCount;
  }

  @Nullable Failure findFirstFailure() {
    return firstFailure.get();
  }

  /** Returns the sum of the instances' counters. */
  long readAppliedCount() {
    AtomicLong total = new AtomicLong();
    client
        .getAdmin()
        .forEachInstance(
            NAME,
            "events",
            "counter",
            instance -> total.addAndGet(Bytes.getLong(instance.state(), 0)));
    return total.get();
  }
}
