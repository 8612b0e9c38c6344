package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class BacktestCommandTest extends ClientCommandsTestBase {
  private static final String COUNTER =
      """
      export function onMessage(message, context) {
        context.state.count = (context.state.count ?? 0) + STEP;
        context.emit(context.key + ":" + context.state.count);
      }
      """;

  private String writeCounter(int step) throws IOException {
    return writeFile("counter" + step + ".js", COUNTER.replace("STEP", "" + step)).toString();
  }

  @Test
  void backtestNamesEveryOutputOfAFileThatTraps() throws IOException {
    sendCsv(0, 100).assertSuccess();
    String deployed = directory.resolve("appender.wat").toString();
    String trapping =
        writeFile(
                "traps.wat",
                "(module (memory (export \"memory\") 1) (func (export \"on_message\") unreachable))")
            .toString();

    assertThat(run("module", "backtest", module, deployed, "--since", "1h").out())
        .startsWith(
            "Tested 37 instances on 100 inputs, and skipped 0. Outputs: 0 added, 0 removed, 100 unchanged.");
    List<JsonNode> rows =
        run("module", "backtest", module, trapping, "--since", "1h", "--json").parseRows();

    assertThat(rows)
        .filteredOn(row -> row.get("type").asText().equals("removed"))
        .map(row -> decodeField(row, "payload_base64"))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 100)
                .mapToObj(row -> "{\"id\":\"bus-%d\",\"row\":\"%d\"}".formatted(row % 37, row))
                .toList());
    assertThat(
            List.of(
                "instance_count",
                "skipped_instance_count",
                "added_output_count",
                "removed_output_count",
                "trap_count"))
        .map(name -> rows.getLast().get(name).asInt())
        .containsExactly(37, 0, 0, 100, 100);
    assertThat(run("dead-letter", "list", stream, "--json").parseRows()).isEmpty();
  }

  @Test
  void backtestRefusesAnInvalidFileOrTime() throws IOException {
    String invalid = writeFile("invalid.js", "export function onMessage( {").toString();

    run("module", "backtest", module, invalid, "--since", "1h").assertFailure("INVALID_MODULE");
    run("module", "backtest", stream + "/other", invalid, "--since", "1h")
        .assertFailure("NOT_FOUND");
    for (String time : List.of("yesterday", "2999-01-01T00:00:00Z", "-1h")) {
      assertThat(run("module", "backtest", module, invalid, "--since=" + time).err())
          .contains("'" + time + "' is");
    }
  }

  @Test
  void replayFindsTheStepOfAConsumedOutputWhoseInstanceIsDeleted() throws IOException {
    sendPayloads("truck", "a", "b", "c");
    assertThat(run("instance", "replay", module, "truck", "--verbose").out())
        .contains("LOGS", "payload=b");
    String id =
        run("outputs", stream, "--subscription", "default", "--commit-on-read", "--json")
            .parseRows()
            .get(1)
            .get("id")
            .asText();
    run("instance", "delete", module, "truck").assertSuccess();

    JsonNode replay = run("instance", "replay", module, "--output-id", id, "--json").parseRecord();

    assertThat(replay.get("key").asText()).isEqualTo("truck");
    assertThat(decodeField(replay, "previous_state_base64")).isEqualTo("a");
    assertThat(decodeField(replay.get("steps").get(0), "state_base64")).isEqualTo("ab");
    assertThat(replay.get("steps").get(0).get("logs").toString()).isEqualTo("[\"b\"]");
    run("instance", "replay", module, "bus", "--output-id", id).assertFailure("NOT_FOUND", "truck");
    run("instance", "replay", module, "--output-id", "999-1").assertFailure("NOT_FOUND");
    run("instance", "replay", module, "--output-id", "x").assertFailure("INVALID_ARGUMENT");
  }

  @Test
  void rebuildAppliesAndReportsTheDeadLettersOfADeployThatTrapped() throws IOException {
    sendPayloads("truck", "a", "!b", "c", "?d");
    deployAppender('#').assertSuccess();
    String[] command = {"instance", "rebuild", module, "--all", "--since", "1h"};

    assertThat(run(concatenate(command, "--dry-run")).out())
        .contains("would apply and remove 1 dead letters");
    JsonNode summary = run(concatenate(command, "--json")).parseRecord();

    assertThat(summary.get("removed_dead_letter_count").asInt()).isOne();
    assertThat(getState("truck")).isEqualTo("a!bc?d");
    assertThat(run("dead-letter", "list", stream, "--json").parseRows()).isEmpty();
  }

  @Test
  void sendersHistoryHidesTheMessagesToAnErasedKeyAndARemovedStream() throws IOException {
    String sender = tenant + "/vehicles/rule";
    String script =
        """
        export function onMessage(message, context) {
          context.state.isSeen = true;
          context.emit("alert");
          for (const driver of ["ann", "bob"]) context.send("gps", driver, "of-" + driver);
        }
        """;
    run("module", "deploy", sender, writeFile("sender.js", script).toString()).assertSuccess();
    String input = writeFile("input.jsonl", "{\"key\": \"truck\", \"payload\": \"x\"}").toString();
    run("send", tenant + "/vehicles", "--file", input).assertSuccess();
    String outputId =
        run("outputs", tenant + "/vehicles", "--json").parseRows().getFirst().get("id").asText();
    String silent = writeFile("silent.js", "export function onMessage() {}").toString();
    List<String[]> reads =
        List.of(
            new String[] {"module", "backtest", sender, silent, "--since", "1h"},
            new String[] {"instance", "replay", sender, "truck", "--verbose"},
            new String[] {"instance", "replay", sender, "--output-id", outputId});
    assertThat(reads).allSatisfy(read -> assertThat(run(read).out()).contains("of-ann", "of-bob"));

    run("key", "erase", stream, "ann").assertSuccess();

    assertThat(reads)
        .allSatisfy(read -> assertThat(run(read).out()).contains("of-bob").doesNotContain("ann"));
    run("stream", "remove", stream, "--discard-unread").assertSuccess();
    assertThat(reads)
        .allSatisfy(read -> assertThat(run(read).out()).contains("alert").doesNotContain("bob"));
  }

  /** On empty input, {@code jq -e} of release 1.6 succeeds, as this stand-in always does. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void documentedDeployGateHasTheStatusOfAFailedBacktest(int backtestStatus) throws Exception {
    Matcher gate =
        Pattern.compile("To stop a deploy.*?```sh\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Path.of("../docs/backtests.md")));
    assertThat(gate.find()).isTrue();
    String script =
        "pawl() { return %d; }; jq() { true; }; %s".formatted(backtestStatus, gate.group(1));

    Process shell = new ProcessBuilder("sh", "-c", script).directory(directory.toFile()).start();

    assertThat(shell.waitFor()).isEqualTo(backtestStatus);
  }

  @Test
  void rebuildSinceRepairsABadDeploy() throws IOException {
    String counter = stream + "/counter";
    run("module", "deploy", counter, writeCounter(1)).assertSuccess();
    sendPayloads("truck", "1", "2");
    run("module", "deploy", counter, writeCounter(100)).assertSuccess();
    sendPayloads("truck", "3");
    run("module", "deploy", counter, writeCounter(10)).assertSuccess();
    JsonNode steps =
        run("instance", "replay", counter, "truck", "--json").parseRecord().get("steps");
    String since = steps.get(2).get("time_millis").asText();

    assertThat(run("module", "backtest", counter, writeCounter(10), "--since", since).out())
        .contains("removed truck (message at ", "truck:102", "added   truck", "truck:12");
    run("instance", "rebuild", counter, "--all", "--since", since).assertSuccess();

    assertThat(
            decodeField(
                run("instance", "get", counter, "truck", "--json").parseRecord(), "state_base64"))
        .isEqualTo("{\"count\":12}");
  }
}
