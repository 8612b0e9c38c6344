package dev.pawl.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.audit.checkers.HistoryChecker;
import dev.pawl.audit.history.Channel;
import dev.pawl.audit.history.GuestModel;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.Promise;
import dev.pawl.client.PawlClient;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class AuditRunTest {
  /** The run lasts until each of these has happened. */
  private static final List<String> EXPECTED_COUNTERS =
      List.of(
          "named.APPLIED",
          "ephemeral.APPLIED",
          "http.batch",
          "sequenced.DUPLICATE",
          "sequenced.http_batch",
          "output.forwarded",
          "config.CONFIRMED",
          "rebuild.CONFIRMED",
          "rollout.CONFIRMED",
          "erasure.CONFIRMED",
          "backup.CONFIRMED",
          "callback.TIMER",
          "callback.UPGRADE",
          "deploy.reset.CONFIRMED",
          "change.RESET.CONFIRMED",
          "read.java",
          "read.http",
          "lagging.output",
          "watchdog.APPLIED",
          "scenario.STREAM_CHANGES_ARE_TRUE",
          "scenario.QUOTA_CHANGES_ARE_TRUE",
          "scenario.SUBSCRIPTION_CHANGES_ARE_TRUE",
          "scenario.REMOVAL_IS_IN_FORCE");

  @Test
  void findsNoViolationWhileANodeIsKilledAndRestarted(@TempDir Path backupDirectory)
      throws Exception {
    try (LocalCluster cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(3).withSmallFootprint().withPartitionCount(6))) {
      List<URI> httpUrls =
          cluster.getNodeIds().stream()
              .map(id -> URI.create(cluster.getConfig(id).findHttpUrl().orElseThrow().toString()))
              .toList();
      Recording.Settings settings =
          new Recording.Settings(
              cluster.getClientOptions(),
              httpUrls,
              null,
              backupDirectory.toString(),
              "audit",
              200,
              600,
              Duration.ofSeconds(2));
      try (Recording recording = new Recording(settings)) {
        History history = recording.history;
        waitForOutputs(history);
        cluster.kill(1);
        waitForOutputs(history);
        cluster.start(1);
        cluster.waitUntilReady();
        waitUntil(() -> history.getCounters().keySet().containsAll(EXPECTED_COUNTERS));
        waitForOutputs(history);
        recording.finish();
        HistoryChecker.check(history);

        assertThat(history.violations.getExamples()).isEmpty();
        assertThat(history.getCounters()).containsKey("restore.CONFIRMED");
      }
    }
  }

  @Test
  void reportsATimerThatFiresBetweenReports() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.startTemporary(
                LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(1));
        PawlClient client = PawlClient.connect(cluster.getClientOptions())) {
      client.getAdmin().createTenant("audit");
      client.getAdmin().deployModule("audit", Workload.STREAM, "a", GuestModel.compile(0), false);
      History history = new History(1, Set.of());
      Workload workload = new Workload(history, client, "audit");
      Thread thread =
          Thread.startVirtualThread(new WatchdogRecorder(workload, Duration.ZERO)::sendReports);

      waitUntil(() -> !history.violations.getCounts().isEmpty());
      workload.isWriting = false;
      thread.join();

      assertThat(history.violations.getCounts()).containsOnlyKeys(Promise.MESSAGES_PRECEDE_TIMERS);
    }
  }

  private static void waitForOutputs(History history) throws InterruptedException {
    long expectedCount = history.getOutputCount(Channel.JAVA) + 3000;
    waitUntil(() -> history.getOutputCount(Channel.JAVA) >= expectedCount);
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = History.getTimeNanos() + Duration.ofMinutes(3).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(History.getTimeNanos()).isLessThan(deadlineNanos);
      Thread.sleep(50);
    }
  }
}
