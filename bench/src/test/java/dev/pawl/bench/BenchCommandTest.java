package dev.pawl.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.bench.run.ResultFormat;
import dev.pawl.bench.tenants.Language;
import dev.pawl.bench.tenants.Oracles;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.server.local.Ports;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Runs small benchmarks on one cluster of real processes. */
@Tag("slow")
class BenchCommandTest {
  private static LocalCluster cluster;

  private record Execution(int exitStatus, String out, String err) {}

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(3).withPartitionCount(4).withSmallFootprint());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static Execution execute(String arguments) {
    var out = new StringWriter();
    var err = new StringWriter();
    int exitStatus =
        new CommandLine(new BenchCommand())
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(arguments.split(" "));
    return new Execution(exitStatus, out.toString(), err.toString());
  }

  private static JsonNode runVerified(String arguments) throws IOException {
    return parseVerified(execute(arguments + " --json"));
  }

  private static JsonNode parseVerified(Execution execution) throws IOException {
    assertThat(execution.exitStatus).as(execution.toString()).isZero();
    JsonNode result = ResultFormat.JSON.readTree(execution.out);
    assertThat(result.required("verified").asBoolean()).isTrue();
    assertThat(result.required("verified_output_count").asLong()).isPositive();
    assertThat(result.required("refused_count").asLong()).isZero();
    assertThat(result.required("server_cpu_micros_per_message").asDouble()).isPositive();
    return result;
  }

  @ParameterizedTest
  @CsvSource({
    "--workload fanout, 900, ack_p99_millis",
    "--workload json, 300, ack_p99_millis",
    "--workload pipeline, 300, output_p99_millis",
    "--workload zipf --all-partitions --generator-threads 3, 300, window_sync_p99_millis/0",
    "--workload timers, 300, ack_p99_millis",
    "--workload burst, 300, backlog_drain_seconds",
    "--workload fleet --fault hostile-tenant, 300, ack_p99_during_fault_millis",
    "--workload rewrite --fault kill, 300, ack_p99_during_fault_millis"
  })
  void verifiesWorkloadAndRemovesItsTenants(String arguments, int instanceCount, String field)
      throws IOException {
    cluster.waitUntilReady();
    JsonNode result =
        runVerified(
            arguments
                + " --seed 1 --keys 300 --rate 1000 --duration 2s --data-dir "
                + cluster.getDirectory());
    assertThat(result.required("verified_instance_count").asInt()).isEqualTo(instanceCount);
    assertThat(result.requiredAt("/" + field).asDouble()).isPositive();
    try (PawlClient client = cluster.connect()) {
      assertThat(client.getAdmin().listTenants()).isEmpty();
      assertThat(client.getAdmin().listSubscriptions(PartitionRequest.ALL_STREAMS)).isEmpty();
    }
  }

  @Test
  void verifiesTenantsWorkloadInEveryLanguage() throws IOException, InterruptedException {
    for (Language language : Language.values()) {
      Oracles.require(language);
    }
    JsonNode result =
        runVerified(
            "--workload tenants --seed 1 --tenants 12 --keys 200 --rate 200 --duration 2s --nodes 1 --set core-count=2 --set memory-mib=1024");
    assertThat(result.required("tenant_count").asInt()).isEqualTo(12);
    assertThat(result.required("verified_instance_count").asInt()).isBetween(240, 280);
    assertThat(result.required("output_p99_millis").asDouble()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"fleet", "script"})
  void verifiesNarrowStreamsAfterDeploysAndARestart(String workload) throws IOException {
    Execution execution =
        execute(
            "--seed 1 --nodes 1 --keys 300 --rate 500 --duration 2s --set core-count=2 --set memory-mib=1024 --narrow-streams --deploy-rate 5 --restart --json --workload "
                + workload);
    assertThat(parseVerified(execution).required("verified_instance_count").asInt()).isEqualTo(300);
    assertThat(execution.err).contains("10 deploys: p50", "restarted all nodes in");
  }

  @Test
  void verifiesStateThatIsTenTimesTheMemoryBudget() throws IOException {
    JsonNode result =
        runVerified(
            "--seed 1 --nodes 1 --keys 12000 --rate 2000 --duration 2s --set core-count=1 --set memory-mib=512 --set instance-memory-mib=1");
    assertThat(result.required("verified_state_bytes").asLong()).isGreaterThan(10L << 20);
  }

  @Test
  void twoClientsShareOneRun() throws IOException {
    cluster.waitUntilReady();
    String common =
        "--workload zipf --keys 300 --trial-rates 500 --rate 1000 --duration 2s --json --client-count 2 --coordinator 127.0.0.1:%d --address %s --token %s --client-index "
            .formatted(
                Ports.findFreeRange(1),
                cluster.getClientOptions().addresses().getFirst(),
                cluster.getClientOptions().token());
    List<Execution> executions =
        Stream.of(0, 1)
            .gather(Gatherers.mapConcurrent(2, index -> execute(common + index)))
            .toList();
    assertThat(executions.getLast().out).isEqualTo(executions.getFirst().out);
    assertThat(executions.getFirst().err).contains("trial at 500 messages/s");
    JsonNode result = parseVerified(executions.getFirst());
    assertThat(result.required("verified_instance_count").asInt()).isEqualTo(300);
    // Each of up to eight sending threads rounds its share up.
    assertThat(
            result.required("acknowledged_count").asLong()
                + result.required("unsent_count").asLong())
        .isBetween(2_000L, 2_008L);
  }

  @ParameterizedTest
  @CsvSource({
    "--rate 0, rate is 0",
    "--rate fast, neither a whole number nor max",
    "--duration 60, not a duration",
    "--keys 1, key count is 1",
    "--set log-mib=64 --data-dir cluster, only a temporary cluster",
    "--tenants 5, need --workload tenants",
    "--workload tenants --keys 10 --tenants 11, tenant count is 11",
    "--workload tenants --language go --rules never-profiled, no rule in go is never-profiled",
    "http --workload tenants, not available over HTTP",
    "--launcher bin/pawl --fault kill, cannot be combined",
    "--nodes 0, node count 0",
    "http --nodes 0, node count 0",
    "--rate max --fault kill, cannot be combined",
    "--trial-rates 0, trial rate is 0",
    "--client-index 1, is not in 0..0",
    "--client-count 2, needs a cluster"
  })
  void refusesInvalidOptions(String arguments, String message) {
    Execution execution = execute(arguments);
    assertThat(execution.exitStatus).isEqualTo(2);
    assertThat(execution.err).contains(message);
  }
}
