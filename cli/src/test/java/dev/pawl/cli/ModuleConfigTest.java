package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ModuleConfigTest extends ClientCommandsTestBase {
  /**
   * Appends the first byte of its configuration to the state, or {@code -} if there is none.
   * Initialization traps on {@code !}, and {@code on_upgrade} always does.
   */
  private static final String GUEST =
      """
      (module
        (import "pawl" "config_size" (func $config_size (result i32)))
        (import "pawl" "config_read" (func $config_read (param i32 i32 i32)))
        (import "pawl" "state_size" (func $state_size (result i32)))
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
        (memory (export "memory") 17)
        (data (i32.const 0) "-")
        (func (export "_initialize")
          (call $config_read (i32.const 0) (i32.const 0) (call $config_size))
          (if (i32.eq (i32.load8_u (i32.const 0)) (i32.const 33)) (then unreachable)))
        (func (export "state_version") (result i32) (i32.const 2))
        (func (export "on_upgrade") (param i32) unreachable)
        (func (export "on_message") (local $offset i32)
          (local.set $offset (call $state_size))
          (call $state_resize (i32.add (local.get $offset) (i32.const 1)))
          (call $state_write (local.get $offset) (i32.const 0) (i32.const 1))))
      """;

  @Test
  void changeKeepsStateReplaysAndRollsBack() throws IOException {
    deployGuest().assertSuccess();
    sendPayloads("truck", "x");
    assertThat(setConfig("a\né").parseRecord().get("changed").asBoolean()).isTrue();
    assertThat(setConfig("a\né").parseRecord().get("changed").asBoolean()).isFalse();
    sendPayloads("truck", "x");
    setConfig("b".repeat(1 << 20)).assertSuccess();
    sendPayloads("truck", "x");
    run("module", "rollback", module).assertSuccess();
    sendPayloads("truck", "x");

    assertThat(getState("truck")).isEqualTo("-aba");
    assertThat(getConfig()).isEqualTo("a\né");
    assertThat(run("dead-letter", "list", stream, "--json").parseRows()).isEmpty();
    JsonNode replay = run("instance", "replay", module, "truck", "--json").parseRecord();
    assertThat(replay.get("from_creation").asBoolean()).isTrue();
    assertThat(decodeField(replay, "replayed_state_base64")).isEqualTo("-aba");
  }

  @Test
  void rebuildRunsEveryInputWithTheCurrentConfiguration() throws IOException {
    deployGuest().assertSuccess();
    sendCsv(0, 74).assertSuccess();
    setConfig("a").assertSuccess();

    assertThat(
            run("instance", "rebuild", module, "--all", "--dry-run", "--config", "current").out())
        .contains("bus-36", "would change 37 of 37 instances");
    JsonNode rebuilt =
        run("instance", "rebuild", module, "bus-1", "--json", "--config", "current").parseRecord();
    JsonNode summary =
        run("instance", "rebuild", module, "--all", "--json", "--config", "current").parseRecord();

    assertThat(decodeField(rebuilt, "previous_state_base64")).isEqualTo("--");
    assertThat(decodeField(rebuilt, "state_base64")).isEqualTo("aa");
    assertThat(summary.get("rebuilt_count").asInt()).isEqualTo(37);
    assertThat(summary.get("changed_count").asInt()).isEqualTo(36);
    assertThat(getState("bus-2")).isEqualTo("aa");
  }

  @Test
  void rebuildRunsTheCurrentBinaryWithRecordedConfigurations() throws IOException {
    deployGuest().assertSuccess();
    for (String config : List.of("a", "b")) {
      sendPayloads("truck", "x");
      setConfig(config).assertSuccess();
    }
    sendPayloads("truck", "x");
    String fixed = writeFile("fixed.wat", GUEST.replace("\"-\"", "\"+\"")).toString();
    run("module", "deploy", module, fixed).assertSuccess();

    run("instance", "rebuild", module, "--all")
        .assertFailure("CONFIRMATION_REQUIRED", "--config recorded");
    assertThat(getState("truck")).isEqualTo("-ab");
    run("instance", "rebuild", module, "--all", "--config", "recorded").assertSuccess();
    assertThat(getState("truck")).isEqualTo("+ab");

    String trapsOnA = writeFile("traps.wat", GUEST.replace("const 33", "const 97")).toString();
    run("module", "deploy", module, trapsOnA).assertSuccess();
    run("instance", "rebuild", module, "truck", "--config", "recorded")
        .assertFailure("INVALID_MODULE", "configuration of version");
    assertThat(getState("truck")).isEqualTo("+ab");
  }

  @Test
  void rebuildOfAllNamesTheInstancesThatFailed() throws IOException {
    sendPayloads("good", "a");
    sendPayloads("bad", "?");
    deployAppender('?').assertSuccess();

    CommandResult result = run("instance", "rebuild", module, "--all");

    assertThat(result.exitStatus()).isOne();
    assertThat(result.out()).contains("Rebuilt 1 instances");
    assertThat(result.err()).contains("bad: CALLBACK_TRAPPED: version 2 traps");
    assertThat(getState("bad")).isEqualTo("?");
  }

  @Test
  void refusedConfigurationChangesNothing() throws IOException {
    deployGuest("--config", writeFile("first", "a").toString()).assertSuccess();

    assertThat(setConfig("!").err()).contains("_initialize trapped");
    assertThat(setConfig("b".repeat((1 << 20) + 1)).err()).contains("configuration limit");
    assertThat(run("module", "config", "get", stream + "/other").err()).contains("does not exist");
    sendPayloads("truck", "x");
    assertThat(getState("truck")).isEqualTo("a");

    deployGuest().assertSuccess();
    assertThat(getConfig()).isEqualTo("a");
  }

  @Test
  void idleInstanceOutlivesItsConfiguration() throws IOException {
    deployGuest().assertSuccess();
    setConfig("a").assertSuccess();
    sendPayloads("truck", "x");
    for (char config = 'b'; config <= 'k'; config++) {
      setConfig(String.valueOf(config)).assertSuccess();
    }
    sendPayloads("truck", "x");

    assertThat(getState("truck")).isEqualTo("ak");
    JsonNode replay = run("instance", "replay", module, "truck", "--json").parseRecord();
    assertThat(replay.get("from_creation").asBoolean()).isFalse();
    assertThat(replay.get("skipped_count").asInt()).isOne();
    assertThat(run("module", "rollback", module, "3").err()).contains("no longer retains");
  }

  @Test
  void scriptIsConfiguredUpgradedAndReplayed() throws IOException {
    String script =
        """
        const suffix = pawl.config.text();
        export function onMessage(message, { state }) {
          state.text = (state.text ?? "") + message.text() + suffix;
          state.values = [Math.random(), Date.now()];
        }
        """;
    run("module", "deploy", module, writeFile("rule.js", script).toString(), "--reset-state")
        .assertSuccess();
    sendPayloads("truck", "x");
    setConfig("é").assertSuccess();
    sendPayloads("truck", "y");
    String upgrade =
        "export const stateVersion = 2; export function onUpgrade(version, { state }) { state.text += version; }";
    run("module", "deploy", module, writeFile("rule.js", script + upgrade).toString())
        .assertSuccess();
    sendPayloads("truck", "z");

    assertThat(getState("truck")).startsWith("{\"text\":\"xyé1zé\"");
    JsonNode replay = run("instance", "replay", module, "truck", "--json").parseRecord();
    assertThat(decodeField(replay, "replayed_state_base64")).isEqualTo(getState("truck"));
  }

  @Test
  void moduleRunTakesAConfiguration() throws IOException {
    CommandResult result =
        CommandResult.execute(
            "module",
            "run",
            writeFile("guest.wat", GUEST).toString(),
            "--input",
            writeFile("input.jsonl", "{\"key\": \"truck\", \"payload\": \"x\"}").toString(),
            "--config",
            writeFile("config", "a").toString());

    assertThat(result.out()).contains("truck: a");
  }

  private CommandResult deployGuest(String... options) throws IOException {
    String file = writeFile("guest.wat", GUEST).toString();
    return run(
        concatenate(new String[] {"module", "deploy", module, file, "--reset-state"}, options));
  }

  private CommandResult setConfig(String config) throws IOException {
    return run("module", "config", "set", module, writeFile("config", config).toString(), "--json");
  }

  private String getConfig() {
    return run("module", "config", "get", module).out();
  }
}
