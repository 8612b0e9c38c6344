package dev.pawl.cli;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ModuleRunTest {
  /** Logs "hi", stores and emits the payload, and sets timer 7. It traps on an empty payload. */
  private static final String ECHO_MODULE =
      """
      (module
        (import "pawl" "input_size" (func $input_size (result i32)))
        (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (import "pawl" "log" (func $log (param i32 i32)))
        (import "pawl" "now_millis" (func $now (result i64)))
        (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
        (memory (export "memory") 1)
        (data (i32.const 0) "hidue")
        (func (export "on_message")
          (call $log (i32.const 0) (i32.const 2))
          (call $input_read (i32.const 8) (i32.const 0) (call $input_size))
          (call $state_resize (call $input_size))
          (call $state_write (i32.const 0) (i32.const 8) (call $input_size))
          (call $emit (i32.const 8) (call $input_size))
          (call $timer_set (i32.const 7) (i64.add (call $now) (i64.const 1500)))
          (if (i32.eqz (call $input_size)) (then unreachable)))
        (func (export "on_timer") (param i32) (call $emit (i32.const 2) (i32.const 3))))
      """;

  /** Emits a random value in each callback, and always sets its timer in the past. */
  private static final String OVERDUE_TIMER_MODULE =
      """
      (module
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (import "pawl" "random_u64" (func $random (result i64)))
        (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
        (memory (export "memory") 1)
        (func $tick (export "on_message")
          (i64.store (i32.const 0) (call $random))
          (call $emit (i32.const 0) (i32.const 8))
          (call $timer_set (i32.const 0) (i64.const 0)))
        (func (export "on_timer") (param i32) (call $tick)))
      """;

  @TempDir Path directory;

  @Test
  void scriptHasFuelForAFullJsonState(@TempDir Path scriptDirectory) throws IOException {
    Path script =
        Files.writeString(
            scriptDirectory.resolve("rule.js"),
            """
        export function onMessage(message, { state }) {
          state.points ??= Array.from({ length: 1900 }, (_, index) => ({ time: 1767225600 + index, lat: 52.1234 }));
          state.points[0].time++;
        }
        """);
    Path input =
        Files.writeString(
            scriptDirectory.resolve("input.jsonl"), "{\"key\": \"k\", \"payload\": 1}\n".repeat(2));

    CommandResult result =
        CommandResult.execute("module", "run", script.toString(), "--input", input.toString());

    assertThat(result.out()).contains("[{\"time\":1767225602,", "traps: 0", "limit 100000000");
  }

  @Test
  void readsAScriptInUtf16() throws IOException {
    Path script =
        Files.writeString(
            directory.resolve("rule.js"),
            "\uFEFFexport function onMessage(message, context) {\r\n context.emit('Köln'); }",
            UTF_16LE);
    Path input =
        Files.writeString(directory.resolve("input.jsonl"), "{\"key\": \"k\", \"payload\": 1}");

    CommandResult result =
        CommandResult.execute("module", "run", script.toString(), "--input", input.toString());

    assertThat(result.out()).contains("output k (line 1): \"Köln\"");
  }

  @Test
  void showsForwardedMessagesWithoutDeliveringThem() throws IOException {
    String relay =
        """
        (module
          (import "pawl" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
          (memory (export "memory") 1)
          (data (i32.const 0) "depotsnorthin")
          (func (export "on_message")
            (call $send (i32.const 0) (i32.const 6) (i32.const 6) (i32.const 5) (i32.const 11) (i32.const 2))))
        """;

    assertThat(runModule(relay, createInput("a", "x")).assertSuccess().out())
        .startsWith("send   a (line 1): to north of depots: in\ncallbacks: 1,");
    assertThat(runModule(relay, createInput("a", "x"), "--json").assertSuccess().out())
        .contains("\"destination_stream\":\"depots\",\"destination_key\":\"north\"")
        .contains("\"send_count\":1");
  }

  @Test
  void firesDueTimersBetweenMessages() throws IOException {
    CommandResult result =
        runModule(ECHO_MODULE, createInput("a", "x", "b", "y", "a", "z"), "--interval", "1s");

    assertThat(result.assertSuccess().out())
        .startsWith(
            """
            log    a (line 1): hi
            output a (line 1): x
            log    b (line 2): hi
            output b (line 2): y
            output a (timer 7): due
            log    a (line 3): hi
            output a (line 3): z
            output b (timer 7): due
            state  a: z; timer 7 at 1970-01-01T00:00:03.500Z
            state  b: y
            callbacks: 5, outputs: 5, traps: 0, fuel:""");
  }

  @Test
  void printsJsonAndAdvancesTheClockAtTheEnd() throws IOException {
    List<JsonNode> rows =
        runModule(ECHO_MODULE, createInput("a", "x"), "--advance", "2s", "--json").parseRows();

    assertThat(rows.subList(0, 4))
        .map(row -> row.toString().replace('"', '\''))
        .containsExactly(
            "{'type':'log','key':'a','line':1,'time_millis':0,'text':'hi'}",
            "{'type':'output','key':'a','line':1,'time_millis':0,'payload_base64':'eA=='}",
            "{'type':'output','key':'a','timer':7,'time_millis':1500,'payload_base64':'ZHVl'}",
            "{'type':'state','key':'a','state_base64':'eA==','timers':[]}");
    JsonNode summary = rows.get(4);
    assertThat(summary.get("max_fuel").asLong())
        .isPositive()
        .isLessThan(summary.get("total_fuel").asLong());
  }

  @Test
  void trapDiscardsEffectsAndFailsTheCommand() throws IOException {
    CommandResult result = runModule(ECHO_MODULE, createInput("a", "x", "a", "", "b", "y"));

    result.assertFailure("1 of the callbacks trapped");
    assertThat(result.out())
        .contains("log    a (line 2): hi", "trap   a (line 2): unreachable", "output b (line 3): y")
        .contains("state  a: x; timer 7 at 1970-01-01T00:00:01.500Z")
        .doesNotContain("output a (line 2)");
  }

  @Test
  void instanceWithoutStateOrTimersDoesNotExist() throws IOException {
    assertThat(runModule(ECHO_MODULE, createInput("a", "")).out())
        .contains("trap   a (line 1)")
        .doesNotContain("state  a");
  }

  @Test
  void overdueTimerFiresOncePerMillisecond() throws IOException {
    CommandResult result =
        runModule(OVERDUE_TIMER_MODULE, createInput("a", "x"), "--advance", "0.009s");

    assertThat(result.assertSuccess().out()).contains("callbacks: 11,");
  }

  @Test
  void seedDecidesRandomValues() throws IOException {
    String input = createInput("a", "x");
    String first = runModule(OVERDUE_TIMER_MODULE, input, "--seed", "1").out();

    assertThat(runModule(OVERDUE_TIMER_MODULE, input, "--seed", "1").out()).isEqualTo(first);
    assertThat(runModule(OVERDUE_TIMER_MODULE, input, "--seed", "2").out()).isNotEqualTo(first);
  }

  @Test
  void namesTheCauseOfBadInput() throws IOException {
    runModule("(module)", "").assertFailure("INVALID_MODULE", "on_message");
    runModule(ECHO_MODULE, createInput("a", "x") + "{oops\n").assertFailure("line 2");
    assertThat(runModule(ECHO_MODULE, "", "--interval=-1s").exitStatus()).isEqualTo(2);
  }

  /** The last report is late, and so runs at the time of the one before it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1767225610",
        "1767225610000",
        "1767225610.0",
        "2026-01-01T01:00:10+01:00",
        "2026-01-01 00:00:10"
      })
  void runsAtRecordedTimesFromAStartingState(String time) throws IOException {
    String state =
        """
        {"key": "a", "state_base64": "eyJuIjo3fQ==", "timers": [{"id": 1, "deadline_millis": 1767225605000}]}
        """;

    CommandResult result =
        runRecorded("id,at\na,1767225600\na," + time + "\na,1767225601\n", state);

    assertThat(result.assertSuccess().out())
        .containsSubsequence(
            "8@1767225600000", "timer@1767225605000", "9@1767225610000", "10@1767225610000");
  }

  @Test
  void refusesAnInvalidTimeOrTimer() throws IOException {
    runRecorded("id,at\na,1\na,noon\n", "").assertFailure("line 3", "ISO 8601");
    runRecorded("id,at\na,1767225600000000\n", "").assertFailure("line 2", "ISO 8601");
    runRecorded("id,time\na,1\n", "").assertFailure("line 2", "missing time field");
    runRecorded(
            "id,at\na,1\n", "{\"key\": \"a\", \"state_base64\": \"\", \"timers\": [{\"id\": 1}]}")
        .assertFailure("line 1", "deadline_millis");
  }

  private CommandResult runRecorded(String csv, String states) throws IOException {
    String script =
        """
        export function onMessage(message, context) { context.emit(++context.state.n + "@" + Date.now()); }
        export function onTimer(id, context) { context.emit("timer@" + Date.now()); }
        """;
    return CommandResult.execute(
        "module",
        "run",
        Files.writeString(directory.resolve("rule.js"), script).toString(),
        "--input=" + Files.writeString(directory.resolve("input.csv"), csv),
        "--state=" + Files.writeString(directory.resolve("states.jsonl"), states),
        "--key-field=id",
        "--time-field=at");
  }

  private static String createInput(String... keysAndPayloads) {
    StringBuilder input = new StringBuilder();
    for (int index = 0; index < keysAndPayloads.length; index += 2) {
      input.append(
          "{\"key\": \"%s\", \"payload\": \"%s\"}\n"
              .formatted(keysAndPayloads[index], keysAndPayloads[index + 1]));
    }
    return input.toString();
  }

  private CommandResult runModule(String wat, String input, String... options) throws IOException {
    Stream<String> arguments =
        Stream.of(
            "module",
            "run",
            Files.writeString(directory.resolve("module.wat"), wat).toString(),
            "--input=" + Files.writeString(directory.resolve("input"), input),
            "--start-time=1970-01-01T00:00:00Z");
    return CommandResult.execute(
        Stream.concat(arguments, Stream.of(options)).toArray(String[]::new));
  }
}
