package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.client.InstanceImport;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.wire.Sha256;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Timers, upgrades, resets and the isolation of tenants, end to end. */
@Tag("slow")
class LifecycleCommandsTest extends ClientCommandsTestBase {
  @Test
  void timerOfAnEvictedInstanceFiresOnceAcrossAnOutage() throws Exception {
    deployCallbacks(
        "(call $timer_set (i32.const 1) (i64.add (call $now_millis) (i64.const 2000)))",
        storeCharacter('T') + "(call $emit (i32.const 0) (i32.const 1))",
        "");
    sendPayloads("truck", "a");
    run("instance", "evict", module, "truck").assertSuccess();

    restartAllNodes();

    while (getState("truck").isEmpty()) {
      Thread.sleep(100);
    }
    assertThat(run("outputs", stream, "--json").parseRows())
        .map(output -> decodeField(output, "payload_base64"))
        .containsExactly("T");
    assertThat(getUsage("timer_count")).isZero();
  }

  @Test
  void listedStatesCanBeImportedAndOneCanBePut() throws IOException {
    sendCsv(0, 200).assertSuccess();
    String listed = run("instance", "list", module, "--json").assertSuccess().out();
    String state = getState("bus-3");
    String stateFile = writeFile("state.bin", "put").toString();
    run("instance", "put", module, "bus-3", "--state-file", stateFile).assertSuccess();
    sendPayloads("bus-3", "+");
    assertThat(getState("bus-3")).isEqualTo("put+");
    run("instance", "replay", module, "bus-3").assertSuccess();

    String bad = writeFile("bad.jsonl", listed + "{\"key\": \"x\"}\n").toString();
    assertThat(run("instance", "import", module, "--file", bad).err())
        .contains("INVALID_ARGUMENT: line 38");
    assertThat(getState("bus-3")).isEqualTo("put+");

    StringBuilder lines = new StringBuilder(listed);
    for (int index = 0; index < 5_000; index++) {
      lines.append("{\"key\": \"new-%d\", \"state_base64\": \"bmV3\"}\n".formatted(index));
    }
    String file = writeFile("states.jsonl", lines.toString()).toString();
    JsonNode result =
        run("instance", "import", module, "--file", file, "--overwrite", "--json").parseRecord();
    assertThat(result.get("imported_count").asLong()).isEqualTo(5_037);
    assertThat(getState("bus-3") + getState("new-4999")).isEqualTo(state + "new");
    assertThat(getUsage("instance_count")).isEqualTo(5_037);
  }

  @Test
  void importRefusesStatesThatAreOlderThanAnUpgradeOrAReset() throws IOException {
    sendPayloads("truck", "a");
    String listed = run("instance", "list", module, "--json").assertSuccess().out();
    try (PawlClient client = cluster.connect()) {
      InstanceImport beforeUpgrade = startImport(client);
      assertThatThrownBy(() -> beforeUpgrade.add(new InstanceState("bus", new byte[1], 2)))
          .hasMessageContaining("deploy that version first");
      deployCallbacks(storeCharacter('M'), "", storeCharacter('U'));

      assertThatThrownBy(beforeUpgrade::finish).hasMessageContaining("a state has layout 1");
      String file = writeFile("states.jsonl", listed).toString();
      assertThat(run("instance", "import", module, "--file", file).err())
          .contains("GENERATION_MISMATCH", "change its module_version");
      assertThat(getState("truck")).isEqualTo("U");

      InstanceImport beforeReset = startImport(client);
      deployAppender('!', "--reset-state").assertSuccess();
      assertThatThrownBy(beforeReset::finish).hasMessageContaining("was reset or created again");

      String script = "export const stateVersion = 2; export function onMessage() {}";
      run("module", "deploy", module, writeFile("rule.js", script).toString(), "--reset-state")
          .assertSuccess();
      run("instance", "import", module, "--file", file).assertFailure("its layout is unknown");
    }
  }

  private InstanceImport startImport(PawlClient client) {
    InstanceImport states = client.getAdmin().startImport(tenant, "gps", "appender");
    states.add(new InstanceState("truck", new byte[] {'x'}));
    return states;
  }

  @Test
  void putWithAStateHashKeepsALaterMessage() throws IOException {
    sendPayloads("truck", "a", "b");
    String generation =
        run("instance", "get", module, "truck", "--json").parseRecord().get("generation").asText();
    String file = writeFile("state.bin", "put").toString();
    String[] put = {
      "instance",
      "put",
      module,
      "truck",
      "--state-file",
      file,
      "--if-generation",
      generation,
      "--if-state-sha256"
    };

    assertThat(run(concatenate(put, Sha256.computeHex(new byte[] {'a'}))).err())
        .contains("GENERATION_MISMATCH");
    run(concatenate(put, Sha256.computeHex(new byte[] {'a', 'b'}))).assertSuccess();
    assertThat(getState("truck")).isEqualTo("put");
  }

  @Test
  void importOfAListingKeepsALaterMessage() throws IOException {
    sendPayloads("truck", "a");
    String listed = run("instance", "list", module, "--json").assertSuccess().out();
    sendPayloads("truck", "b");
    assertThat(getState("truck")).isEqualTo("ab");

    run("instance", "import", module, "--file", writeFile("states.jsonl", listed).toString());

    assertThat(getState("truck")).as("state after the import").isEqualTo("ab");
  }

  @Test
  void putWithOnlyAGenerationKeepsALaterMessage() throws IOException {
    sendPayloads("truck", "a");
    String generation =
        run("instance", "get", module, "truck", "--json").parseRecord().get("generation").asText();
    sendPayloads("truck", "b");
    assertThat(getState("truck")).isEqualTo("ab");
    String file = writeFile("state.bin", "put").toString();

    assertThat(
            run(
                    "instance",
                    "put",
                    module,
                    "truck",
                    "--state-file",
                    file,
                    "--if-generation",
                    generation)
                .err())
        .contains("INVALID_ARGUMENT", "--if-etag");

    assertThat(getState("truck")).as("state after the put").isEqualTo("ab");
  }

  @Test
  void importReportsEachLineWhoseInstanceChangedOrWasErased() throws IOException {
    sendCsv(0, 200).assertSuccess();
    String listed = run("instance", "list", module, "--json").assertSuccess().out();
    String file = writeFile("states.jsonl", listed).toString();
    sendPayloads("bus-3", "+");
    run("key", "erase", stream, "bus-4").assertSuccess();

    var result = run("instance", "import", module, "--file", file, "--json");

    assertThat(result.out()).contains("\"imported_count\":35", "\"conflict_count\":2");
    List<String> lines = listed.lines().toList();
    for (String key : List.of("bus-3", "bus-4")) {
      long earlierCount = lines.stream().takeWhile(line -> !line.contains('"' + key + '"')).count();
      assertThat(result.err())
          .contains("line %d: conflict: instance %s ".formatted(earlierCount + 1, key));
    }
    assertThat(getState("bus-3")).endsWith("+");
    assertThat(run("instance", "get", module, "bus-4").err()).contains("NOT_FOUND");

    deployAppender('!', "--reset-state").assertSuccess();
    sendPayloads("bus-5", "new");
    assertThat(run("instance", "import", module, "--file", file, "--json").out())
        .contains("\"imported_count\":36", "\"conflict_count\":1");
    assertThat(getState("bus-5")).startsWith("new");
  }

  @Test
  void putWithAnEtagAppliesOnlyToTheStateThatWasRead() throws IOException {
    String file = writeFile("state.bin", "put").toString();
    String[] put = {"instance", "put", module, "truck", "--state-file", file, "--if-etag"};
    run(concatenate(put, "absent")).assertSuccess();
    String staleEtag = getEtag("truck");
    sendPayloads("truck", "a");

    assertThat(run(concatenate(put, staleEtag)).err()).contains("GENERATION_MISMATCH");
    assertThat(run(concatenate(put, "absent")).err()).contains("GENERATION_MISMATCH");
    assertThat(run(concatenate(put, "7")).err()).contains("INVALID_ARGUMENT");
    assertThat(getState("truck")).isEqualTo("puta");
    run(concatenate(put, getEtag("truck"))).assertSuccess();
    assertThat(getState("truck")).isEqualTo("put");
    assertThat(run(concatenate(put, staleEtag)).err()).contains("GENERATION_MISMATCH");
  }

  private String getEtag(String key) throws IOException {
    return run("instance", "get", module, key, "--json").parseRecord().get("etag").asText();
  }

  @Test
  void messageSentRightAfterADeployRunsTheNewVersionOnConvertedState() throws IOException {
    sendPayloads("truck", "a");
    sendPayloads("van", "b");

    deployCallbacks(storeCharacter('M'), "", storeCharacter('U'));
    sendPayloads("truck", "c");

    assertThat(getState("truck")).isEqualTo("M");
    assertThat(getState("van")).isEqualTo("U");
  }

  @Test
  void trappingUpgradeLosesNothingAndIsReported() throws IOException {
    sendPayloads("truck", "a");

    deployCallbacks(storeCharacter('M'), "", storeCharacter('U') + "unreachable");
    sendPayloads("truck", "b");
    sendPayloads("van", "c");

    assertThat(getState("truck")).isEqualTo("ab");
    assertThat(getState("van")).isEqualTo("M");
    JsonNode letter = run("dead-letter", "list", stream, "--json").parseRecord();
    assertThat(letter.get("key").asText()).isEqualTo("truck");
    assertThat(letter.get("callback").asText()).isEqualTo("upgrade");
    assertThat(getUsage("failed_upgrade_count")).isOne();

    run("module", "rollback", module).assertSuccess();
    assertThat(getState("truck")).isEqualTo("ab");
    // The withdrawn version created this state, in its own layout.
    assertThat(run("instance", "list", module, "--outdated", "--json").parseColumn("key"))
        .containsExactly("van");
    assertThat(getUsage("failed_upgrade_count")).isOne();
  }

  @Test
  void rollbackListsConvertedInstancesUntilADeployAcceptsThem() throws IOException {
    sendPayloads("truck", "a");
    sendPayloads("van", "b");
    deployCallbacks(storeCharacter('M'), "", storeCharacter('U'));
    assertThat(getState("truck")).isEqualTo("U");

    run("module", "rollback", module).assertSuccess();
    assertThat(getUsage("failed_upgrade_count")).isOne();
    assertThat(run("instance", "list", module, "--outdated", "--json").parseColumn("key"))
        .containsExactly("truck");
    assertThat(getState("van")).isEqualTo("b");

    deployAppender('?').assertFailure("INVALID_ARGUMENT", "1 with layout 2", "--outdated");
    deployCallbacks(storeCharacter('M'), "", storeCharacter('V'));
    assertThat(getState("truck") + getState("van")).isEqualTo("UV");
    assertThat(getUsage("failed_upgrade_count")).isZero();
  }

  @Test
  void binaryWithoutAConversionIsRefusedUntilTheInstancesAreMigrated() throws IOException {
    sendCsv(0, 200).assertSuccess();
    deployCallbacks("", "", storeCharacter('U') + "unreachable");
    run("module", "migrate", module).assertFailure("CALLBACK_TRAPPED", "37 instances");
    deployCallbacks("", "", storeCharacter('U'));
    assertThat(getState("bus-3")).isEqualTo("U");
    deployAppender('?').assertFailure("INVALID_ARGUMENT", "36 with layout 1");

    JsonNode result = run("module", "migrate", module, "--json").assertSuccess().parseRecord();

    assertThat(result.get("converted_count").asLong()).isEqualTo(36);
    deployAppender('?').assertSuccess();
    sendPayloads("bus-4", "c");
    assertThat(getState("bus-4")).isEqualTo("Uc");
  }

  @Test
  void repeatedDeployAndRollbackChangeNothing() throws IOException {
    sendPayloads("truck", "a");
    deployCallbacks(storeCharacter('M'), "", storeCharacter('U'));
    String file = directory.resolve("module.wat").toString();

    assertThat(run("module", "deploy", module, file, "--json").parseColumn("changed"))
        .containsExactly("false");
    assertThat(run("module", "rollback", module, "--json").parseColumn("changed"))
        .containsExactly("true");
    assertThat(run("module", "rollback", module, "--json").parseColumn("changed"))
        .containsExactly("false");
    assertThat(run("module", "versions", module, "--json").parseColumn("layout"))
        .containsExactly("1", "2", "1");
  }

  @Test
  void resetSurvivesAKillAndReplayMatchesOnTheNewLeader() throws IOException {
    sendPayloads("truck", "a");
    sendPayloads("van", "b", "!trap", "c");
    run("instance", "reset", module, "truck").assertSuccess();

    restartAllNodes();

    sendPayloads("truck", "d");
    assertThat(getState("truck")).isEqualTo("d");
    JsonNode replay = run("instance", "replay", module, "van", "--json").parseRecord();
    assertThat(replay.get("matches").asBoolean()).isTrue();
    assertThat(replay.get("steps")).hasSize(3);
  }

  @Test
  void endlessLoopsBecomeDeadLettersThatRefuseIntakeUntilDiscarded() throws IOException {
    deployCallbacks("(loop (br 0))", "", "");
    run("tenant", "quota", tenant, "--backlog-bytes", "1").assertSuccess();
    sendPayloads("truck", "a");
    String file = writeFile("b.jsonl", "{\"key\": \"truck\", \"payload\": \"b\"}\n").toString();

    run("send", stream, "--file", file, "--timeout", "3s")
        .assertFailure("QUOTA_EXCEEDED", "dead letters");

    JsonNode letter = run("dead-letter", "list", stream, "--json").parseRecord();
    assertThat(decodeField(letter, "input_base64")).isEqualTo("a");
    assertThat(letter.get("reason").asText()).contains("out of fuel");
    run("dead-letter", "discard", stream).assertFailure("INVALID_ARGUMENT", "--all");
    run("dead-letter", "discard", stream, "--all").assertSuccess();
    run("send", stream, "--file", file).assertSuccess();
  }

  @Test
  void tokenReachesNothingOfAnotherTenant() throws IOException {
    sendPayloads("truck", "a", "!b");
    String other = tenant + "-other";
    run("tenant", "create", other).assertSuccess();
    String token =
        run("token", "create", other, "--role", "admin", "--json").parseColumn("token").getFirst();
    String tokenId =
        run("token", "create", tenant, "--role", "read", "--json").parseColumn("id").getFirst();
    String letterId = run("dead-letter", "list", stream, "--json").parseColumn("id").getFirst();
    String input = directory.resolve("input.jsonl").toString();
    String wat = directory.resolve("appender.wat").toString();

    for (List<String> command :
        List.of(
            List.of("send", stream, "--file", input),
            List.of("outputs", stream),
            List.of("outputs", "--all-tenants"),
            List.of("logs", stream),
            List.of("instance", "list", module),
            List.of("instance", "get", module, "truck"),
            List.of("instance", "replay", module, "truck"),
            List.of("instance", "evict", module, "truck"),
            List.of("instance", "reset", module, "truck"),
            List.of("instance", "delete", module, "truck"),
            List.of("dead-letter", "list", stream),
            List.of("dead-letter", "resubmit", stream, letterId),
            List.of("dead-letter", "discard", stream, letterId),
            List.of("subscription", "list", stream),
            List.of("subscription", "create", stream, "copy"),
            List.of("subscription", "delete", stream, "default"),
            List.of("module", "list", tenant),
            List.of("module", "versions", module),
            List.of("module", "deploy", module, wat, "--reset-state"),
            List.of("module", "rollback", module),
            List.of("module", "remove", module),
            List.of("stream", "list", tenant),
            List.of("stream", "remove", stream, "--discard-unread"),
            List.of("token", "list", tenant),
            List.of("token", "create", tenant, "--role", "read"),
            List.of("token", "revoke", tokenId),
            List.of("tenant", "usage", tenant),
            List.of("tenant", "quota", tenant),
            List.of("tenant", "remove", tenant, "--discard-unread"))) {
      CommandResult result = run(concatenate(command.toArray(String[]::new), "--token", token));
      assertThat(result.exitStatus()).as("%s: %s", command, result).isOne();
      assertThat(result.err()).as("%s", command).containsAnyOf("NOT_FOUND", "PERMISSION_DENIED");
    }

    assertThat(run("tenant", "list", "--json", "--token", token).parseColumn("tenant"))
        .containsExactly(other);
    assertThat(getState("truck")).isEqualTo("a");
    assertThat(getUsage("dead_letter_count")).isOne();
  }

  /**
   * Deploys a module with these callback bodies, which may call {@code $store} to set its state.
   */
  private void deployCallbacks(String onMessage, String onTimer, String onUpgrade)
      throws IOException {
    String wat =
        """
      (module
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (import "pawl" "now_millis" (func $now_millis (result i64)))
        (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
        (memory (export "memory") 1)
        (func $store (param $value i32)
          (i32.store8 (i32.const 0) (local.get $value))
          (call $state_resize (i32.const 1))
          (call $state_write (i32.const 0) (i32.const 0) (i32.const 1)))
        (func (export "on_message") %s)
        (func (export "on_timer") (param i32) %s)
        (func (export "state_version") (result i32) (i32.const 2))
        (func (export "on_upgrade") (param i32) %s))
      """
            .formatted(onMessage, onTimer, onUpgrade);
    Path file = writeFile("module.wat", wat);
    run("module", "deploy", module, file.toString()).assertSuccess();
  }

  private static String storeCharacter(char character) {
    return "(call $store (i32.const " + (int) character + "))";
  }

  private long getUsage(String field) throws IOException {
    return run("tenant", "usage", tenant, "--json").parseRecord().get(field).asLong();
  }

  private static void restartAllNodes() throws IOException {
    cluster.killAll();
    cluster.startAll();
    cluster.waitUntilReady();
  }
}
