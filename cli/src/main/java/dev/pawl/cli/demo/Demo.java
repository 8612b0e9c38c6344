package dev.pawl.cli.demo;

import dev.pawl.cli.demo.SimulatedFleet.Report;
import dev.pawl.cli.terminal.TerminalText;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.EphemeralSource;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendResult;
import dev.pawl.protocol.ClusterStatus.Member;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PawlException;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.server.local.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The steps of {@code pawl demo}, all on the calling thread. */
final class Demo {
  private static final String TENANT = "acme";
  private static final String STREAM = "telemetry";
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(200);
  private static final int ROUND_COUNT = 54;
  private static final int KILL_ROUND = 18;
  private static final int RESTART_ROUND = 36;

  private final LocalCluster cluster;
  private final PawlClient client;
  private final PrintWriter out;
  private final List<Report> reports = new ArrayList<>();
  private final List<CompletableFuture<SendResult>> sendResults = new ArrayList<>();
  private final List<Output> alerts = new ArrayList<>();

  Demo(LocalCluster cluster, PawlClient client, PrintWriter out) {
    this.cluster = cluster;
    this.client = client;
    this.out = out;
  }

  /** Returns the differences between the cluster's results and the replay's. */
  List<String> run() throws IOException, InvalidModuleException {
    Map<String, byte[]> modules = SimulatedFleet.readModules();
    client.getAdmin().createTenant(TENANT);
    modules.forEach(
        (name, wasm) ->
            client.getAdmin().deployModule(TENANT, STREAM, name, wasm, /* resetState= */ false));
    out.printf("Deployed %s on %s/%s%n", String.join(", ", modules.keySet()), TENANT, STREAM);

    int streamId = client.findStream(TENANT, STREAM).id();
    ConsumerOptions options = ConsumerOptions.of(streamId);
    try (Producer producer = client.createProducer();
        OutputConsumer consumer = client.createConsumer(options)) {
      streamReports(producer.createSource(streamId), consumer);
      requireAcknowledgements();
      options = options.withCursor(consumer.getCursor());
    }
    try (OutputConsumer consumer = client.createConsumer(options.withStopAtEnd(true))) {
      while (!consumer.isAtEnd()) {
        consumer.poll(ROUND_INTERVAL).forEach(this::recordAlert);
      }
    }
    out.printf("All %,d reports are acknowledged.%n", reports.size());
    cluster.waitUntilReady();
    out.println("The restarted node has caught up.");
    return compareWithReplay(modules);
  }

  private void streamReports(EphemeralSource source, OutputConsumer consumer) throws IOException {
    out.printf("Streaming the reports of %,d vehicles...%n", SimulatedFleet.VEHICLE_COUNT);
    for (int round = 0; round < ROUND_COUNT; round++) {
      long deadlineNanos = System.nanoTime() + ROUND_INTERVAL.toNanos();
      Member leader = round == KILL_ROUND ? findBusiestLeader() : null;
      for (Report report : SimulatedFleet.createReports(round)) {
        reports.add(report);
        sendResults.add(source.send(report.key(), report.payload()));
      }
      if (leader != null) {
        cluster.kill(leader.spec().id());
        out.printf(
            "Killed node %d, the leader of %d partitions, with SIGKILL%n",
            leader.spec().id(), leader.leaderCount());
      } else if (round == RESTART_ROUND) {
        cluster.startAll();
        out.println("Restarting the killed node...");
      }
      do {
        consumer.poll(ROUND_INTERVAL.dividedBy(10)).forEach(this::recordAlert);
      } while (System.nanoTime() - deadlineNanos < 0);
    }
  }

  private Member findBusiestLeader() {
    return Collections.max(
        cluster.getStatus().members(), Comparator.comparingInt(Member::leaderCount));
  }

  private void recordAlert(Output alert) {
    alerts.add(alert);
    out.printf("  %-9s  %s%n", alert.key(), TerminalText.formatBytes(alert.payload()));
  }

  private void requireAcknowledgements() {
    for (CompletableFuture<SendResult> result : sendResults) {
      Failure failure = PawlClient.await(result).failure();
      if (failure != null) {
        throw new PawlException(
            failure.code(), "a report was not acknowledged: " + failure.message());
      }
    }
  }

  private List<String> compareWithReplay(Map<String, byte[]> modules)
      throws InvalidModuleException {
    List<String> mismatches = new ArrayList<>();
    int instanceCount = 0;
    for (Map.Entry<String, byte[]> module : modules.entrySet()) {
      ModuleReplay replay = new ModuleReplay(module.getKey(), module.getValue());
      reports.forEach(replay::apply);
      List<Instance> instances = new ArrayList<>();
      client.getAdmin().forEachInstance(TENANT, STREAM, module.getKey(), instances::add);
      instanceCount += instances.size();
      mismatches.addAll(replay.findMismatches(instances, alerts));
    }
    out.printf(
        "Compared %,d instances and %d alerts with a replay of the acknowledged reports.%n",
        instanceCount, alerts.size());
    return mismatches;
  }
}
