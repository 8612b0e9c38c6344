package dev.pawl.bench.run;

import dev.pawl.bench.measurement.Timeline;
import dev.pawl.bench.measurement.TrafficRecorder;
import dev.pawl.bench.verification.Checker;
import dev.pawl.bench.workload.Workload;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Consumes and commits outputs during a run, times them, and passes them to the checker. */
public final class OutputCollector {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);
  private static final long COMMIT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final PawlClient client;
  private final Workload workload;
  private final Checker checker;
  private final Set<String> tenantNames;

  /** Carries the cursor from one run to the next, so that no output is read twice. */
  private ConsumerOptions options;

  public OutputCollector(PawlClient client, Workload workload, Tenants tenants, Checker checker) {
    this.workload = workload;
    this.client = client;
    this.checker = checker;
    tenantNames =
        tenants.getOwnedTenants().stream().map(tenants::getName).collect(Collectors.toSet());
    options =
        ConsumerOptions.of(PartitionRequest.ALL_STREAMS)
            .withSubscription(tenants.getSubscriptionName());
  }

  /** Follows the outputs until {@code isSendingDone}, then reads all that are committed. */
  public void collect(TrafficRecorder recorder, BooleanSupplier isSendingDone) {
    try (OutputConsumer consumer = client.createConsumer(options)) {
      CompletableFuture<?> commit = CompletableFuture.completedFuture(true);
      long nextCommitNanos = 0;
      while (!isSendingDone.getAsBoolean()) {
        recordOutputs(consumer.poll(POLL_TIMEOUT), recorder);
        // A commit that fails during a fault is covered by the next one.
        if (commit.isDone() && Timeline.getNowNanos() >= nextCommitNanos) {
          commit = consumer.commitAsync(consumer.getCursor());
          nextCommitNanos = Timeline.getNowNanos() + COMMIT_INTERVAL_NANOS;
        }
      }
      options = options.withCursor(consumer.getCursor());
    }
    try (OutputConsumer consumer = client.createConsumer(options.withStopAtEnd(true))) {
      while (!consumer.isAtEnd()) {
        recordOutputs(consumer.poll(POLL_TIMEOUT), recorder);
      }
      consumer.commit();
      options = options.withCursor(consumer.getCursor());
    }
  }

  private void recordOutputs(List<Output> outputs, TrafficRecorder recorder) {
    long nowNanos = Timeline.getNowNanos();
    for (Output output : outputs) {
      boolean isOwned = tenantNames.contains(output.tenant());
      boolean isFromDepot = output.stream().equals(Depots.STREAM);
      if (isOwned && !isFromDepot) {
        checker.addOutput(output);
      }
      if (isOwned && isFromDepot == workload.hasDepots()) {
        recorder.recordOutput(workload.getSendTime(output.payload()), nowNanos);
      }
    }
  }
}
