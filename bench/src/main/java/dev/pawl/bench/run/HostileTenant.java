package dev.pawl.bench.run;

import dev.pawl.bench.measurement.Timeline;
import dev.pawl.bench.workload.GuestBinaries;
import dev.pawl.client.EphemeralSource;
import dev.pawl.client.Message;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import java.util.concurrent.TimeUnit;

/**
 * A tenant that runs {@code hostile.c} on a new key with every message, and never consumes its
 * {@code default} subscription. Its answers are ignored.
 */
final class HostileTenant {
  private static final long SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** In the order of {@code hostile.c}, each with its number of messages per interval. */
  private enum Behavior {
    ENDLESS_LOOP(25),
    ENDLESS_RECURSION(25),
    OUTPUT_FLOOD(2),
    TIMER_FLOOD(10),
    LARGE_STATE(1),
    SMALL_STATE(137);

    final int messageCount;

    Behavior(int messageCount) {
      this.messageCount = messageCount;
    }
  }

  private HostileTenant() {}

  /**
   * Deploys the tenant, sends during the disturbance of {@code timeline}, and removes the tenant.
   */
  static void run(PawlClient client, Tenants tenants, Timeline timeline)
      throws InterruptedException {
    String name = tenants.createTenant("hostile");
    byte[] wasm = GuestBinaries.readBenchmarkGuest("hostile");
    client.getAdmin().deployModule(name, Tenants.STREAM, "hostile", wasm, /* resetState= */ false);
    Producer producer = client.createProducer();
    try {
      EphemeralSource source = producer.createSource(client.findStream(name, Tenants.STREAM).id());
      long keyCount = 0;
      for (long dueNanos = timeline.disturbanceStartNanos();
          dueNanos < timeline.disturbanceEndNanos();
          dueNanos += SEND_INTERVAL_NANOS) {
        Timeline.sleepUntil(dueNanos);
        for (Behavior behavior : Behavior.values()) {
          byte[] payload = {(byte) behavior.ordinal()};
          for (int count = 0; count < behavior.messageCount; count++) {
            source.trySend(Message.of("k" + keyCount++, payload), (_, _, _) -> {}, 0);
          }
        }
      }
    } finally {
      producer.abort();
    }
    tenants.removeTenant(name);
  }
}
