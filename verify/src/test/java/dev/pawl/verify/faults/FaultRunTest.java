package dev.pawl.verify.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.pawl.server.config.ClusterDirectory;
import dev.pawl.server.config.Resources;
import dev.pawl.server.local.ClientGroup;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.server.local.Ports;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

@Tag("slow")
class FaultRunTest {
  private static final int RATE = 1_000;
  private static final int KEY_COUNT = 20_000;

  private static LocalCluster cluster;

  private record Execution(int exitStatus, String out, String err) {}

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = LocalCluster.startTemporary(createSpec(3));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void findsNoViolationOnRealProcesses() throws Exception {
    checkCluster(cluster, createOptions(8, EnumSet.range(Fault.KILL_ONE, Fault.RESTORE_OLD_DISK)));
  }

  @Test
  void replaysWholeHistoriesAfterAllNodesAreKilled() throws Exception {
    RunResult result =
        runWithFaults(cluster, createOptions(3, Set.of(Fault.KILL_ALL)), new StringWriter());

    assertThat(result.replayedStepCount()).isPositive();
  }

  @ParameterizedTest
  @EnumSource(names = {"TEAR_WAL_TAIL", "FLIP_WAL_BITS", "FLIP_STATE_BITS"})
  void findsNoViolationWithDamagedFiles(Fault fault) throws Exception {
    assertThat(checkCluster(cluster, createOptions(6, Set.of(fault))))
        .containsAnyOf("found the damage", "ran on the damaged files");
  }

  @Test
  void findsNoViolationWhenAnOwnerOfLargeStatesIsPaused() throws Exception {
    var options =
        new RunOptions(1, RATE, Duration.ofSeconds(20), 90, 65_536, Set.of(Fault.PAUSE_OWNER));
    assertThat(checkCluster(cluster, options)).contains("fault 1: pause-owner");
  }

  /** Seven nodes is the least with which several are learners of the catalog. */
  @Test
  void findsNoViolationOnManyProcesses() throws Exception {
    long memoryGib = Resources.getMachineMemoryBytes() >> 30;
    int nodeCount =
        Math.clamp(Math.min(Runtime.getRuntime().availableProcessors(), memoryGib), 7, 24);
    try (LocalCluster large = LocalCluster.startTemporary(createSpec(nodeCount))) {
      checkCluster(
          large,
          createOptions(
              20, Set.of(Fault.KILL_ONE, Fault.KILL_CATALOG_LEADER, Fault.PAUSE, Fault.WIPE_DISK)));
    }
  }

  @Test
  void twoClientsMergeTheirResults() throws IOException {
    cluster.waitUntilReady();
    String common =
        "--rate 400 --duration 3s --json --client-count 2 --coordinator 127.0.0.1:%d --data-dir %s --client-index "
            .formatted(Ports.findFreeRange(1), cluster.getDirectory());
    List<Execution> executions =
        Stream.of(0, 1)
            .gather(Gatherers.mapConcurrent(2, index -> execute(common + index)))
            .toList();

    assertThat(executions)
        .extracting(Execution::exitStatus)
        .as(executions.toString())
        .containsOnly(0);
    assertThat(executions.getLast().out).isEqualTo(executions.getFirst().out);
    JsonNode result = new ObjectMapper().readTree(executions.getFirst().out);
    assertThat(result.required("acknowledged_count").asInt()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({
    "--state-bytes 28, not a multiple of 8",
    "--state-bytes 65544, must be in 24..65536",
    "--keys 0, --keys must be in",
    "--faults kill-one --address localhost:1, only to a temporary cluster",
    "--client-count 2, needs a cluster"
  })
  void refusesInvalidOptions(String arguments, String message) {
    Execution execution = execute(arguments);
    assertThat(execution.exitStatus).isEqualTo(2);
    assertThat(execution.err).contains(message);
  }

  private static LocalClusterSpec createSpec(int nodeCount) {
    return LocalClusterSpec.ofNodes(nodeCount)
        .withSmallFootprint()
        .withPartitionCount(2 * nodeCount)
        .withSetting("loop-count", ClusterDirectory.DEFAULT_LOOP_COUNT)
        .withSetting("log-mib", "64")
        .withSetting("history-mib", "128");
  }

  private static RunOptions createOptions(int durationSeconds, Set<Fault> faults) {
    return new RunOptions(
        1, RATE, Duration.ofSeconds(durationSeconds), KEY_COUNT, GuestState.STATE_BYTES, faults);
  }

  /** Requires a run without a violation, and returns its log. */
  private static String checkCluster(LocalCluster target, RunOptions options) throws Exception {
    StringWriter progress = new StringWriter();
    runWithFaults(target, options, progress);
    return progress.toString();
  }

  private static RunResult runWithFaults(
      LocalCluster target, RunOptions options, StringWriter progress) throws Exception {
    target.waitUntilReady();
    RunResult result =
        new FaultRun(options, ClientGroup.ofOneClient(), new PrintWriter(progress))
            .checkCluster(target.getClientOptions(), target);

    assertThat(result.violations()).as(progress.toString()).isEmpty();
    assertThat(result.acknowledgedCount()).isPositive();
    assertThat(result.faultCount()).isPositive();
    assertThat(result.readCount()).isPositive();
    return result;
  }

  private static Execution execute(String arguments) {
    var out = new StringWriter();
    var err = new StringWriter();
    int exitStatus =
        new CommandLine(new FaultsCommand())
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(arguments.split(" "));
    return new Execution(exitStatus, out.toString(), err.toString());
  }
}
