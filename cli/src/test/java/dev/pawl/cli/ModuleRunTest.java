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
import org.junit.jupiter.params.provider.CsvSource;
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

  private static final String CONVERTING_SCRIPT =
      """
      export const stateVersion = 3, oldestStateVersion = 1;
      export function onUpgrade(layout, context) {
        if (context.key === "failing") throw new Error("no");
        if (context.key === "cancelled") context.cancelTimer(1);
        context.state.n *= 1000;
        context.emit(Date.now());
      }
      export function onMessage(message, context) { context.emit(++context.state.n); }
      export function onTimer(id, context) { context.emit(context.state.n); }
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1767225610",
        "1767225610000",
        "1767225610.0",
        "2026-01-01T01:00:10+01:00",
        "2026-01-01 00:00:10",
        "2026-01-01 00:00:10 UTC",
        "2026-01-01T00:00:10.000+0000",
        "2025-12-31T22:30:10-0130",
        "2026-01-01 02:00:10+02",
        "2026-01-01 02:00:10 +0200",
        "2026-01-01T01:00:10+01:00[Europe/Paris]",
        "20260101T000010Z",
        "20260101000010"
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
            "8@1767225600000", "9@1767225601000", "timer@1767225605000", "10@1767225610000");
  }

  @Test
  void exportThatIsGroupedByKeyRunsInTheOrderOfItsTimes() throws IOException {
    String csv = "ID,AT\na,1767225600\na,1767225609\nb,1767225601\nb,1767225609\n";
    String script =
        """
        export function onMessage(message, context) { context.emit(Date.now()); context.setTimer(1, Date.now() + 5000); }
        export function onTimer(id, context) { context.emit(Date.now()); }
        """;

    assertThat(runRecorded(script, csv, "").assertSuccess().out())
        .startsWith(
            """
            output a (line 2): 1767225600000
            output b (line 4): 1767225601000
            output a (timer 1): 1767225605000
            output b (timer 1): 1767225606000
            output a (line 3): 1767225609000
            output b (line 5): 1767225609000
            """);
  }

  @ParameterizedTest
  @CsvSource({"1767225000000, 1767225000000", "1767225600000, 1767225600000", "0, 1767225600000"})
  void listedTimerFiresBeforeALaterFirstRow(long deadlineMillis, long expectedMillis)
      throws IOException {
    String state =
        """
        {"key": "a", "state_base64": "eyJuIjo3fQ==", "timers": [{"id": 1, "deadline_millis": %d}]}"""
            .formatted(deadlineMillis);

    assertThat(runRecorded("id,at\na,1767225600\n", state).assertSuccess().out())
        .containsSubsequence("timer@" + expectedMillis, "8@1767225600000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"43223.63", "20180503", "180503150957", "201805031509", "2026-02-30T00:00:00Z"})
  void refusesANumberOfAnotherFormOrAnImpossibleDate(String time) throws IOException {
    runRecorded("id,at\na," + time + "\n", "").assertFailure("line 2", "ISO 8601");
  }

  @Test
  void convertsEachOldStateOnceBeforeItsFirstCallbackOrAtTheEnd() throws IOException {
    String timer = ", \"timers\": [{\"id\": 1, \"deadline_millis\": 1767225601000}]";
    String states =
        createListedState("sent", 1, "")
            + createListedState("current", 3, "")
            + createListedState("due", 2, timer)
            + createListedState("cancelled", 2, timer)
            + createListedState("idle", 2, "")
            + createListedState("failing", 2, timer);
    String csv =
        "id,at\nsent,1767225600\ncurrent,1767225602\nfailing,1767225602\nsent,1767225603\n";

    CommandResult result = runRecorded(CONVERTING_SCRIPT, csv, states);

    result.assertFailure("1 of the callbacks trapped");
    assertThat(result.out().lines().filter(line -> line.matches("(output|skip|state) .*")))
        .containsExactly(
            "output sent (upgrade 1): 1767225600000",
            "output sent (line 2): 7001",
            "output cancelled (upgrade 2): 1767225601000",
            "output due (upgrade 2): 1767225601000",
            "output due (timer 1): 7000",
            "output current (line 3): 8",
            "skip   failing (line 4): on_upgrade trapped, so a cluster would run the earlier binary",
            "output sent (line 5): 7002",
            "output idle (upgrade 2): 1767225603000",
            "state  cancelled: {\"n\":7000}",
            "state  current: {\"n\":8}",
            "state  due: {\"n\":7000}",
            "state  failing: {\"n\":7}; timer 1 at 2026-01-01T00:00:01Z",
            "state  idle: {\"n\":7000}",
            "state  sent: {\"n\":7002}");
  }

  @Test
  void refusesAListedStateOfAnUnacceptedOrUnknownLayout() throws IOException {
    runRecorded(CONVERTING_SCRIPT, "id,at\n", createListedState("a", 4, ""))
        .assertFailure("line 1", "layout 4");
    runRecorded(CONVERTING_SCRIPT, "id,at\n", createListedState("a", null, ""))
        .assertFailure("line 1", "no layout");
  }

  private static String createListedState(String key, Integer layout, String fields) {
    return """
        {"key": "%s", "module_version": 9, "layout": %d, "state_base64": "eyJuIjo3fQ=="%s}
        """
        .formatted(key, layout, fields);
  }

  @Test
  void refusesAnInvalidTimeOrTimer() throws IOException {
    runRecorded("id,at\na,1767225600\na,noon\n", "").assertFailure("line 3", "ISO 8601");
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
    return runRecorded(script, csv, states);
  }

  private CommandResult runRecorded(String script, String csv, String states) throws IOException {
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
