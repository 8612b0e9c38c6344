package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
@Tag("slow")
class BackupCommandsTest extends ClientCommandsTestBase {
  private String target;

  @BeforeEach
  void chooseTarget() {
    target = "--target=" + directory.resolve("backups");
  }

  @Test
  void restoresEverythingIntoOtherPartitionCountsTwice() throws IOException {
    fillTenant(200);
    String token =
        run("token", "create", tenant, "--role", "read", "--json").parseColumn("token").getFirst();
    List<String> expected = describeTenant(cluster);
    List<String> highestSequences =
        run("source", "list", stream, "--json").parseColumn("highest_sequence");
    Map<String, String> savedOutputs = readOutputsById(cluster);
    run("backup", "create", target).assertSuccess();
    sendCsv(0, 300).assertSuccess();

    try (LocalCluster second = startSingleNode(5);
        LocalCluster third = startSingleNode(7)) {
      runOn(second, "backup", "restore", target).assertSuccess();

      assertThat(describeTenant(second)).isEqualTo(expected);
      assertThat(runOn(second, "source", "list", stream, "--json").parseColumn("highest_sequence"))
          .isNotEmpty()
          .isEqualTo(highestSequences);
      runOn(second, "token", "resume", "--all").assertSuccess();
      runOn(second, "instance", "get", module, "bus-1", "--token", token).assertSuccess();
      assertThat(runOn(second, createSequencedSend()).parseColumn("applied_count"))
          .containsExactly("0");
      resendCsv(second, 1, 300).assertFailure("SOURCE_MISMATCH");
      assertThat(resendCsv(second, 0, 205).parseColumn("applied_count")).containsExactly("5");

      Map<String, String> secondOutputs = readOutputsById(second);
      Map<String, String> firstOutputs = readOutputsById(cluster);
      assertThat(secondOutputs)
          .containsAllEntriesOf(savedOutputs)
          .hasSizeGreaterThan(savedOutputs.size());
      firstOutputs.keySet().retainAll(secondOutputs.keySet());
      assertThat(firstOutputs).isEqualTo(savedOutputs).isNotEmpty();
      assertThat(getGeneration(second)).isGreaterThan(getGeneration(cluster));

      runOn(second, "backup", "create", target).assertSuccess();
      runOn(third, "backup", "restore", target).assertSuccess();

      assertThat(readOutputsById(third)).isEqualTo(secondOutputs);
      assertThat(resendCsv(third, 0, 300).parseColumn("applied_count")).containsExactly("95");
      assertThat(describeTenant(third)).isEqualTo(describeTenant(cluster));
      runOn(third, "source", "delete", stream, "trips").assertSuccess();
      assertThat(resendCsv(third, 0, 50).parseColumn("applied_count")).containsExactly("50");
    }
  }

  @Test
  void outputsGetNewIdsOnlyIfTheClusterHasUsedTheirs() throws IOException {
    // Both clusters are new, so their ids overlap. Those of the shared one depend on earlier tests.
    Map<String, String> savedOutputs;
    try (LocalCluster source = startSingleNode(1)) {
      savedOutputs = createOutputs(source, 50);
      runOn(source, "backup", "create", target).assertSuccess();
    }

    try (LocalCluster other = startSingleNode(1)) {
      Set<String> usedIds = createOutputs(other, 6).keySet();
      runOn(other, "tenant", "remove", tenant, "--discard-unread").assertSuccess();
      runOn(other, "backup", "restore", target, "--tenant", tenant).assertSuccess();

      Map<String, String> keptOutputs = new HashMap<>(savedOutputs);
      keptOutputs.keySet().removeAll(usedIds);
      assertThat(keptOutputs).hasSize(44);
      Map<String, String> restoredOutputs = readOutputsById(other);
      assertThat(restoredOutputs).containsAllEntriesOf(keptOutputs);
      assertThat(restoredOutputs.keySet()).doesNotContainAnyElementsOf(usedIds);
      assertThat(restoredOutputs.values())
          .containsExactlyInAnyOrderElementsOf(savedOutputs.values());
    }
  }

  private Map<String, String> createOutputs(LocalCluster other, int outputCount)
      throws IOException {
    runOn(other, "tenant", "create", tenant).assertSuccess();
    runOn(other, "module", "deploy", module, directory.resolve("appender.wat").toString())
        .assertSuccess();
    runOn(other, createCsvSend(0, outputCount)).assertSuccess();
    return readOutputsById(other);
  }

  @Test
  void replayAndRebuildReportThatARestoreHasNoHistory() throws IOException {
    sendPayloads("restored", "a", "b");
    run("backup", "create", target).assertSuccess();
    run("tenant", "remove", tenant, "--discard-unread").assertSuccess();
    run("backup", "restore", target, "--tenant", tenant).assertSuccess();
    sendPayloads("restored", "c");
    sendPayloads("new", "d");

    JsonNode replay = run("instance", "replay", module, "restored", "--json").parseRows().getLast();
    assertThat(replay.required("from_creation").asBoolean()).isFalse();
    assertThat(replay.required("step_count").asInt()).isEqualTo(1);
    run("instance", "rebuild", module, "restored").assertFailure("HISTORY_EXPIRED", "backup");
    run("instance", "rebuild", module, "new").assertSuccess();
    assertThat(getState("restored")).isEqualTo("abc");
  }

  private Map<String, String> readOutputsById(LocalCluster source) throws IOException {
    return runOn(source, "outputs", stream, "--json").parseRows().stream()
        .collect(
            Collectors.toMap(
                row -> row.required("id").asText(),
                row -> row.required("key") + " " + row.required("payload_base64")));
  }

  @Test
  void deletesARestoredSourceThatHasOnlyFilters() throws IOException {
    sendCsv(0, 50).assertSuccess();
    run("backup", "create", target).assertSuccess();

    try (LocalCluster other = startSingleNode(5)) {
      runOn(other, "backup", "restore", target, "--tenant", tenant).assertSuccess();
      runOn(other, "source", "delete", stream, "trips").assertSuccess();

      assertThat(resendCsv(other, 100, 120).parseColumn("applied_count")).containsExactly("20");
    }
  }

  @Test
  void restoresOneTenantIntoItsRunningCluster() throws IOException {
    fillTenant(100);
    List<String> expected = describeTenant(cluster);
    String id = run("backup", "create", target, "--json").parseColumn("id").getFirst();
    sendCsv(0, 150).assertSuccess();
    run("backup", "create", target).assertSuccess();
    String[] restore = {"backup", "restore", target, "--backup", id, "--tenant", tenant};

    run(restore).assertFailure("ALREADY_EXISTS", tenant);
    run("tenant", "remove", tenant, "--discard-unread").assertSuccess();
    run(restore).assertSuccess();

    assertThat(describeTenant(cluster)).isEqualTo(expected);
    assertThat(sendCsv(0, 150).parseColumn("applied_count")).containsExactly("50");
  }

  @Test
  void refusesADamagedOrIncompleteBackupBeforeAnyChange() throws IOException {
    sendCsv(0, 100).assertSuccess();
    run("backup", "create", target).assertSuccess();
    run("tenant", "remove", tenant, "--discard-unread").assertSuccess();
    List<Path> files;
    try (Stream<Path> paths = Files.walk(directory.resolve("backups"))) {
      files =
          paths.filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0).toList();
    }

    for (Path file : files) {
      byte[] content = Files.readAllBytes(file);
      byte[] damaged = content.clone();
      damaged[damaged.length / 2] ^= 1;
      Files.write(file, damaged);
      run("backup", "restore", target, "--tenant", tenant)
          .assertFailure("BACKUP_DAMAGED", file.getFileName().toString());
      Files.delete(file);
      run("backup", "verify", target)
          .assertFailure(file.getParent().endsWith("data") ? "is missing" : "no complete backup");
      Files.write(file, content);
    }

    assertThat(files).hasSizeGreaterThan(12);
    assertThat(run("tenant", "list", "--json").parseColumn("tenant")).doesNotContain(tenant);
    run("backup", "verify", target).assertSuccess();
  }

  @Test
  void keepsTheLastBackupsAndWhatTheyShare() throws IOException {
    sendCsv(0, 5_000).assertSuccess();
    JsonNode first = run("backup", "create", target, "--json").parseRecord();
    JsonNode second = run("backup", "create", target, "--keep", "1", "--json").parseRecord();

    assertThat(second.get("copied_bytes").asLong())
        .isLessThan(first.get("copied_bytes").asLong() / 10);
    assertThat(CommandResult.execute("backup", "list", target, "--json").parseRows())
        .containsExactly(second);
    CommandResult.execute("backup", "verify", target).assertSuccess();

    String fullId =
        run("backup", "create", target, "--keep", "1", "--full", "--json")
            .parseColumn("id")
            .getFirst();

    assertThat(directory.resolve("backups/data").toFile().list())
        .allMatch(name -> name.startsWith(fullId));
    CommandResult.execute("backup", "verify", target).assertSuccess();
  }

  /** The fixture is never regenerated. Its tenant has the first 200 rows, and a dead letter. */
  @Test
  void restoresFormat1() throws Exception {
    try (FileSystem zip =
            FileSystems.newFileSystem(
                Path.of(getClass().getResource("backup-format-1.zip").toURI()));
        Stream<Path> paths = Files.walk(zip.getPath("backups"))) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve(path.toString()));
      }
    }
    fillTenant(210);
    // The fixture's row of sequences has no hashes, which take 18 bytes of state_bytes.
    List<String> expected =
        describeTenant(cluster).stream().map(line -> line.replace(", 5612]", ", 5594]")).toList();
    tenant = "fixture";
    stream = "fixture/gps";
    module = "fixture/gps/appender";

    run("backup", "restore", target).assertSuccess();

    assertThat(sendCsv(0, 210).parseColumn("applied_count")).containsExactly("10");
    assertThat(run(createSequencedSend()).parseColumn("applied_count")).containsExactly("0");
    assertThat(describeTenant(cluster)).isEqualTo(expected);
  }

  @Test
  void restoreIntoTheSameClusterOmitsAnErasedKey() throws IOException {
    sendCsv(0, 2).assertSuccess();

    restoreAfterCommand("key", "erase", stream, "bus-0");

    assertThat(run("instance", "list", module, "--json").parseColumn("key"))
        .contains("bus-1")
        .as("keys after the restore")
        .doesNotContain("bus-0");
  }

  @Test
  void restoreIntoTheSameClusterOmitsARevokedToken() throws IOException {
    JsonNode issued = run("token", "create", tenant, "--role", "admin", "--json").parseRecord();

    restoreAfterCommand("token", "revoke", issued.get("id").asText());

    assertThat(run("token", "list", tenant, "--token", issued.get("token").asText()).err())
        .as("error for the revoked token")
        .contains("UNAUTHENTICATED");
  }

  private void restoreAfterCommand(String... arguments) {
    run("backup", "create", target).assertSuccess();
    run(arguments).assertSuccess();
    run("tenant", "remove", tenant, "--discard-unread").assertSuccess();
    run("backup", "restore", target, "--tenant", tenant).assertSuccess();
  }

  private void fillTenant(int rowCount) throws IOException {
    sendCsv(0, rowCount).assertSuccess();
    sendPayloads("trapped", "!first", "second");
    run(createSequencedSend()).assertSuccess();
    run("module", "config", "set", module, writeFile("config", "limit=7").toString())
        .assertSuccess();
    run("tenant", "quota", tenant, "--timer-count", "123456").assertSuccess();
  }

  private static LocalCluster startSingleNode(int partitionCount) throws IOException {
    return LocalCluster.startTemporary(
        LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(partitionCount));
  }

  private static CommandResult runOn(LocalCluster other, String... arguments) {
    return CommandResult.execute(
        concatenate(arguments, "--data-dir", other.getDirectory().toString()));
  }

  private long getGeneration(LocalCluster other) throws IOException {
    return runOn(other, "instance", "get", module, "bus-1", "--json")
        .parseRecord()
        .get("generation")
        .asLong();
  }

  private CommandResult resendCsv(LocalCluster other, int firstRow, int endRow) throws IOException {
    return runOn(other, createCsvSend(firstRow, endRow));
  }

  private String[] createSequencedSend() throws IOException {
    Path file = writeFile("sequenced.csv", "id,number\ntaxi,7\ntaxi,3\n");
    return new String[] {
      "send", stream, "--file=" + file, "--key-field=id", "--sequence-field=number", "--json"
    };
  }

  /** Lists what a restore must keep. Each key's outputs stay in their order. */
  private List<String> describeTenant(LocalCluster other) throws IOException {
    List<String> lines = new ArrayList<>();
    addRows(lines, runOn(other, "instance", "list", module, "--json"), "key", "state_base64");
    addRows(lines, runOn(other, "outputs", stream, "--json"), "key", "module", "payload_base64");
    addRows(lines, runOn(other, "dead-letter", "list", stream, "--json"), "key", "reason");
    addRows(lines, runOn(other, "tenant", "quota", tenant, "--json"), "timer_count");
    addRows(
        lines,
        runOn(other, "tenant", "usage", tenant, "--json"),
        "applied_message_count",
        "fuel_used",
        "instance_count",
        "state_bytes");
    addRows(lines, runOn(other, "module", "config", "get", module, "--json"), "config_base64");
    return lines;
  }

  private static void addRows(List<String> lines, CommandResult result, String... fields)
      throws IOException {
    assertThat(result.parseRows()).isNotEmpty();
    result.parseRows().stream()
        .sorted(Comparator.comparing(row -> row.required(fields[0]).asText()))
        .forEach(row -> lines.add(Stream.of(fields).map(row::required).toList().toString()));
  }
}
