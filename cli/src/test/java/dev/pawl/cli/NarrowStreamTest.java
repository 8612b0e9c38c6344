package dev.pawl.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.client.Message;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.FindUndelivered;
import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the same commands on streams of several widths, on five processes. */
@Timeout(300)
@Tag("slow")
class NarrowStreamTest {
  private static final int PARTITION_COUNT = 10;
  private static final String COUNTER =
      """
      export function onMessage(message, context) {
        if (message.json().row == 7) throw new Error("row 7");
        context.state.count = (context.state.count ?? 0) + 1;
        context.emit({ count: context.state.count });
      """;

  private static LocalCluster cluster;
  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(5).withSmallFootprint().withPartitionCount(PARTITION_COUNT));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void widthChangesNoAnswerAlsoAcrossARestore() throws IOException {
    List<String> expected = runCommands("wide", PARTITION_COUNT);
    Map<String, Integer> widthsByTenant = Map.of("one", 1, "three", 3, "nine", 9);
    for (var entry : widthsByTenant.entrySet()) {
      assertThat(runCommands(entry.getKey(), entry.getValue())).isEqualTo(expected);
    }
    String target = "--target=" + directory.resolve("backups");
    run("backup", "create", target);

    try (LocalCluster other =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(4))) {
      runOn(other, "backup", "restore", target, "--accept-incomplete-ledger").assertSuccess();
      sendRows(other, "wide", 150);
      for (var entry : widthsByTenant.entrySet()) {
        String tenant = entry.getKey();
        assertThat(runOn(other, "stream", "slices", tenant + "/gps", "--json").parseRows())
            .hasSize(Math.min(entry.getValue(), 4));
        assertThat(sendRows(other, tenant, 150)).containsExactly("30");
        assertThat(describeTenant(other, tenant)).isEqualTo(describeTenant(other, "wide"));
      }
    }
  }

  @Test
  void commandsSucceedWhileAnUnrelatedPartitionIsDownAndAChangeWaitsForIt() throws IOException {
    List<String> expected = runCommands("before-outage", 1);
    createTenant("local", 1);
    List<Integer> victimIds;
    try (PawlClient client =
        PawlClient.connect(cluster.getClientOptions().withTimeout(Duration.ofSeconds(3)))) {
      victimIds = findVictims(client, "local");
      String tokenId =
          client.getAdmin().createToken("before-outage", Principal.Role.READ).token().id();
      try {
        for (int nodeId : victimIds) {
          cluster.kill(nodeId);
        }
        run("tenant", "list");
        assertThatThrownBy(() -> client.getAdmin().revokeToken(tokenId))
            .hasMessageContaining("not yet in force");

        assertThat(useTenant("local")).isEqualTo(expected);
        run("module", "remove", "local/next/m");
        run("stream", "remove", "local/next", "--discard-unread");
        assertThat(run("tenant", "usage", "local", "--json").parseColumn("applied_message_count"))
            .containsExactly("120", "119");
      } finally {
        cluster.startAll();
        cluster.waitUntilReady();
      }
    }
  }

  @Test
  void onlyTheFirstDeployChoosesTheSlices() throws IOException {
    createTenant("fixed", 2);
    String file = directory.resolve("next.js").toString();

    run("module", "deploy", "fixed/gps/other", file, "--slices=2");
    runOn(cluster, "module", "deploy", "fixed/gps/m", file, "--slices=3")
        .assertFailure("INVALID_ARGUMENT", "has 2");
    runOn(cluster, "module", "deploy", "fixed/new/m", file, "--slices=11")
        .assertFailure("INVALID_ARGUMENT", "10 partitions");
    run("module", "deploy", "fixed/new/m", file);
    assertThat(run("stream", "slices", "fixed/new", "--json").parseRows()).hasSize(PARTITION_COUNT);
  }

  @Test
  void clientThatKnowsOnlyTheIdFindsTheSlices() throws IOException {
    createTenant("by-id", 2);
    int streamId;
    try (PawlClient finder = cluster.connect()) {
      streamId = finder.findStream("by-id", "next").id();
    }

    try (PawlClient client = cluster.connect();
        Producer producer = client.createProducer()) {
      List<Message> messages =
          IntStream.range(0, 20)
              .mapToObj(index -> Message.of("k" + index, "{}".getBytes(UTF_8)))
              .toList();
      assertThat(producer.sendBatch(streamId, messages).join())
          .allMatch(result -> result.status() == SendStatus.APPLIED);

      StreamRouting routing = client.getStreamRouting(streamId);
      int foreignPartition = routing.slices().toPartitionSet().nextClearBit(1);
      assertThatThrownBy(
              () -> PawlClient.await(client.call(foreignPartition, new GetUsage(streamId))))
          .isInstanceOfSatisfying(
              PawlException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.MOVED));
      assertThat(client.getStreamRouting(streamId)).isEqualTo(routing).isNotSameAs(routing);
    }
  }

  /** Returns two nodes that are a majority of some partition, but of none of the tenant's. */
  private static List<Integer> findVictims(PawlClient client, String tenant) {
    List<List<Integer>> replicaIds = client.refreshRouting().replicaIdsByGroup();
    List<List<Integer>> ownReplicaIds =
        client.getAdmin().listStreams(tenant).stream()
            .flatMap(stream -> client.listPartitions(stream.id()).stream())
            .map(replicaIds::get)
            .toList();
    return replicaIds.stream()
        .skip(1)
        .flatMap(
            ids ->
                ids.stream().map(spared -> ids.stream().filter(id -> !id.equals(spared)).toList()))
        .filter(pair -> ownReplicaIds.stream().noneMatch(ids -> ids.containsAll(pair)))
        .findFirst()
        .orElseThrow();
  }

  private List<String> runCommands(String tenant, int sliceCount) throws IOException {
    createTenant(tenant, sliceCount);
    return useTenant(tenant);
  }

  private void createTenant(String tenant, int sliceCount) throws IOException {
    run("tenant", "create", tenant);
    String slices = "--slices=" + sliceCount;
    run("module", "deploy", tenant + "/next/m", writeFile("next.js", COUNTER + "}"), slices);
    run("module", "deploy", tenant + "/gps/m", writeFile("gps.js", COUNTER + "}"), slices);
  }

  /** Returns what the commands print, without what depends on partitions. */
  private List<String> useTenant(String tenant) throws IOException {
    String stream = tenant + "/gps";
    String forwarder = COUNTER + "context.send('next', 'depot-' + message.json().row % 5, {}); }";
    run("module", "deploy", stream + "/m", writeFile("forwarder.js", forwarder));
    run("subscription", "create", stream, "audit");
    List<String> lines = new ArrayList<>(sendRows(cluster, tenant, 80));
    lines.addAll(sendRows(cluster, tenant, 120));
    waitForForwarding(cluster, tenant);
    run("key", "erase", stream, "bus-3");
    run("module", "migrate", stream + "/m");
    run("module", "stats", stream + "/m");
    run("instance", "evict", stream + "/m", "--all");
    run("logs", stream);
    lines.addAll(run("subscription", "list", stream, "--json").parseColumn("pending_count"));
    int outputCount = 0;
    for (int shard = 0; shard < 4; shard++) {
      outputCount +=
          run("outputs", stream, "--subscription=audit", "--shard=" + shard + "/4", "--json")
              .parseRows()
              .size();
    }
    run("subscription", "delete", stream, "audit");
    int instanceCount =
        run("stream", "slices", stream, "--json").parseColumn("instance_count").stream()
            .mapToInt(Integer::parseInt)
            .sum();
    assertThat(List.of(outputCount, instanceCount)).containsExactly(115, 36);
    lines.addAll(describeTenant(cluster, tenant));
    return lines;
  }

  private List<String> sendRows(LocalCluster target, String tenant, int rowCount)
      throws IOException {
    String rows =
        IntStream.range(0, rowCount)
            .mapToObj(row -> "bus-" + row % 37 + "," + row + "\n")
            .collect(Collectors.joining());
    return runOn(
            target,
            "send",
            tenant + "/gps",
            "--file",
            writeFile("input.csv", "id,row\n" + rows),
            "--key-field=id",
            "--source=trips",
            "--json")
        .assertSuccess()
        .parseColumn("applied_count");
  }

  private static void waitForForwarding(LocalCluster target, String tenant) {
    try (PawlClient client = target.connect()) {
      var request =
          new FindUndelivered(client.findStream(tenant, "gps").id(), PartitionRequest.UNCHECKED);
      while (client.callPartitions(request.streamId(), request).join().stream()
          .anyMatch(reply -> reply.forwardedCount() > 0)) {
        LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
      }
    }
  }

  private static List<String> describeTenant(LocalCluster target, String tenant)
      throws IOException {
    waitForForwarding(target, tenant);
    List<String> lines = new ArrayList<>();
    for (String stream : List.of(tenant + "/gps", tenant + "/next")) {
      addRows(
          lines, runOn(target, "instance", "list", stream + "/m", "--json"), "key", "state_base64");
      addRows(lines, runOn(target, "outputs", stream, "--json"), "key", "payload_base64");
      addRows(lines, runOn(target, "dead-letter", "list", stream, "--json"), "key", "module");
      addRows(lines, runOn(target, "source", "list", stream, "--json"), "name", "highest_sequence");
    }
    return lines;
  }

  /** The sort is stable, so the rows of one key stay in their order. */
  private static void addRows(List<String> lines, CommandResult result, String key, String value)
      throws IOException {
    result.assertSuccess().parseRows().stream()
        .sorted(Comparator.comparing(row -> row.required(key).asText()))
        .forEach(row -> lines.add(row.required(key) + " " + row.required(value)));
  }

  private String writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content).toString();
  }

  private static CommandResult run(String... arguments) {
    return runOn(cluster, arguments).assertSuccess();
  }

  private static CommandResult runOn(LocalCluster target, String... arguments) {
    return CommandResult.execute(
        ClientCommandsTestBase.concatenate(
            arguments, "--data-dir", target.getDirectory().toString()));
  }
}
