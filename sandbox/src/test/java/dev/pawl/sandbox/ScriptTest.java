package dev.pawl.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.Trap;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.script.ScriptEngine;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ScriptTest {
  private final WasmRuntime runtime = new WasmRuntime();
  private final GuestExecutor executor = runtime.createExecutor();
  private final RecordingHost host = new RecordingHost();

  private GuestModule load(String script) throws InvalidModuleException {
    return runtime.load(
        script.getBytes(UTF_8), ExecutionLevel.CURRENT, "{\"limit\": 7}".getBytes(UTF_8));
  }

  private GuestModule loadBody(String body) throws InvalidModuleException {
    return load("export async function onMessage(message, context) {\n" + body + "\n}");
  }

  private Trap run(GuestModule module, Callback callback) {
    return executor.run(module, callback, 5, GuestExecutor.DEFAULT_FUEL_LIMIT, host);
  }

  private List<String> getOutputs() {
    return host.outputs.stream().map(output -> new String(output, UTF_8)).toList();
  }

  @Test
  void onlyTheStateSurvivesACallback() throws InvalidModuleException {
    GuestModule module =
        load(
            """
            let count = pawl.config.json().limit;
            export function onMessage(message, context) {
              context.state.total = (context.state.total ?? 0) + ++count;
            }
            export function onTimer(id, context) {
              context.emit([id, context.state]);
              context.state = {};
            }
            """);

    assertThat(run(module, Callback.MESSAGE)).isNull();
    assertThat(run(module, Callback.MESSAGE)).isNull();
    assertThat(host.state).asString(UTF_8).isEqualTo("{\"total\":16}");
    assertThat(run(module, Callback.TIMER)).isNull();
    assertThat(getOutputs()).containsExactly("[5,{\"total\":16}]");
    assertThat(host.state).isEmpty();
    assertThat(module.hasCallback(Callback.UPGRADE)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"INITIALIZER", "SECOND_SCRIPT_ENGINE", "THIRD_SCRIPT_ENGINE", "FOURTH_SCRIPT_ENGINE"})
  void largeOutputWithADateFitsTheMaximumFuel(ExecutionLevel level) throws InvalidModuleException {
    String script =
        "export const onMessage = (_, { emit }) => emit({ time: new Date(0), samples: Array(60000).fill(1) })";
    GuestModule module = runtime.load(script.getBytes(UTF_8), level, new byte[0]);

    assertThat(executor.run(module, Callback.MESSAGE, 0, 100_000_000, host)).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "index",
        "'a'",
        "index / 7",
        "[]",
        "({})",
        "new Date(index)",
        "({ time: new Date(index), speed: index })",
        "({ a: 1, b: 2.5, c: null, d: true, e: 'e', f: 1, g: 1, h: 1, i: 1, j: 1 })",
        "({ 1: 1, 2: 2, 3: 3, 4: 4 })",
        "({ toJSON: (key) => key })"
      })
  void checkedStateNeedsNoMoreFuelThanOnTheFirstEngine(String element) throws Exception {
    byte[] script =
        """
        const rows = Array.from({ length: 40 }, (_, index) => %s);
        export function onMessage(_, context) { context.state = { rows, time: new Date(0) } }
        """
            .formatted(element)
            .getBytes(UTF_8);
    GuestModule first = runtime.load(script, ExecutionLevel.INITIALIZER, new byte[0]);
    GuestModule second = runtime.load(script, ExecutionLevel.CURRENT, new byte[0]);
    assertThat(run(first, Callback.MESSAGE)).isNull();
    long firstFuel = executor.getFuelUsed();
    byte[] expectedState = host.state.clone();
    host.state = new byte[0];

    assertThat(run(second, Callback.MESSAGE)).isNull();

    assertThat(host.state).isEqualTo(expectedState);
    assertThat(executor.getFuelUsed()).isLessThanOrEqualTo(firstFuel);
  }

  @Test
  void forAwaitRethrowsTheExceptionOfItsBodyAndDoesNotCloseAfterThatOfNext() throws Exception {
    String body =
        """
        const createIterable = (next, close) => ({ [Symbol.asyncIterator]: () => ({ next, return: close }) });
        const rejectClose = async () => { await 0; context.emit(0); throw -1 };
        for (const close of [rejectClose, () => { throw -1 }, () => 5, undefined, 5]) {
          try { for await (const _ of createIterable(() => ({}), close)) throw 1 } catch (e) { context.emit(e) }
        }
        try { for await (const _ of createIterable(() => Promise.reject(2), rejectClose)); } catch (e) { context.emit(e) }
        const rows = createIterable(() => ({}), rejectClose);
        try { for await (const _ of rows) for await (const { field } of rows); } catch { context.emit(3) }
        """;

    assertThat(run(loadBody(body), Callback.MESSAGE)).isNull();
    assertThat(String.join("", getOutputs())).isEqualTo("0111112003");
  }

  @Test
  void exceptionInForAwaitWaitsForTheIteratorToClose() throws InvalidModuleException {
    GuestModule module =
        loadBody(
            """
            let closedCount = 0;
            async function* readRows() { try { yield 1; } finally { await 0; closedCount++; } }
            try { for await (const row of readRows()) throw row; } catch {}
            context.emit(closedCount);
            """);

    assertThat(run(module, Callback.MESSAGE)).isNull();
    assertThat(getOutputs()).as("closedCount").containsExactly("1");
  }

  @Test
  void contextReachesEveryHostFunction() throws InvalidModuleException {
    GuestModule module =
        loadBody(
            """
            context.emit([message.key, await message.text(), Date.now(), Math.random(), "é😀"]);
            context.emit(message.bytes().subarray(3));
            context.send("depots", context.key, 1);
            context.setTimer(-7, new Date(9));
            context.cancelTimer(9);
            console.warn("a", { b: 1 }, null, undefined);
            """);

    assertThat(run(module, Callback.MESSAGE)).isNull();
    assertThat(getOutputs())
        .containsExactly(
            "[\"bus-14\",\"payload\",1700000000000,0.9999999999999999,\"é😀\"]", "load");
    assertThat(host.events)
        .containsExactly(
            "send depots bus-14 1", "set -7 9", "cancel 9", "log a {\"b\":1} null undefined");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          context.state.a.b                         | TypeError: cannot read property 'b' of undefined; at onMessage (script.js:2:
          throw { code: 3 }                         | {"code":3}
          message.json()                            | SyntaxError
          context.emit()                            | a value of type undefined has no JSON form
          context.state.seen = new Set([1])         | Set has no JSON form
          context.state.last = message.bytes()      | TypedArray has no JSON form
          context.emit(message.bytes().buffer)      | ArrayBuffer has no JSON form
          context.emit([Promise.resolve(1)])        | Promise has no JSON form
          context.emit(new Map().keys())            | Iterator has no JSON form
          context.emit((async function* () {})())   | AsyncGenerator has no JSON form
          context.emit({ toJSON: () => new Set() }) | Set has no JSON form
          context.state.a = { toJSON: () => /a/ }   | RegExp has no JSON form, in property a
          context.state = new Proxy(new Map(), {})  | Map has no JSON form
          (context.state.a = []).depot = 1          | array property depot has no JSON form
          (context.state.a = [])[Date.now()] = 1    | array property 1700000000000 has no JSON form
          (context.state = [])[-3] = 1              | array property -3 has no JSON form
          context.state = new (class { #a = 1 })()  | property #a has no JSON form
          context.state[Symbol("a")] = 1            | property a has no JSON form
          context.state.a = [Symbol()]              | Symbol has no JSON form
          context.state.a = () => 1                 | Function has no JSON form
          context.state.a = Math.max()              | Infinity has no JSON form
          context.state.total = 100 + undefined     | NaN has no JSON form, in property total
          context.state.a = [new Number(NaN)]       | NaN has no JSON form, in property 0
          context.state.a = [new Date("noon")]      | Invalid Date has no JSON form, in property 0
          context.state.self = context.state        | circular reference
          context.state = 1                         | state must be an object
          context.stat = {}                         | not extensible
          context.setTimer("a", 1)                  | timer id a is not a 32-bit integer
          context.setTimer(1, undefined)            | deadline undefined is not a time
          context.setTimer(1, null)                 | deadline null is not a time
          context.setTimer(1, true)                 | deadline true is not a time
          context.setTimer(1, "")                   | is not a time
          context.setTimer(1, new Date(NaN))        | deadline Invalid Date is not a time
          JSON.parse("-01")                         | SyntaxError
          context.send("depots", 7, 1)              | key has type number
          await new Promise(() => {})               | never settles
          (async () => { throw new Error("x") })()  | Error: x
          for (;;);                                 | out of fuel
          (function recurse() { recurse() })()      | call stack exhausted
          new ArrayBuffer(20 << 20)                 | out of memory
          """)
  void failureTrapsWithTheReason(String body, String reason) throws InvalidModuleException {
    assertThat(run(loadBody(body), Callback.MESSAGE)).hasMessageContaining(reason);
  }

  @Test
  void jsonCodecsMatchTheBuiltInOnes() throws Exception {
    GuestModule module = load(Guests.readGeneratorScript("json-codecs.js"));
    for (int seed = 0; seed < 500 * Integer.getInteger("pawl.differential.scale", 1); seed++) {
      host.outputs.clear();
      assertThat(executor.run(module, Callback.TIMER, seed, Long.MAX_VALUE, host)).isNull();
      List<byte[]> texts = List.copyOf(host.outputs);
      assertThat(getOutputs().get(0)).as("seed %d", seed).isEqualTo(getOutputs().get(1));
      for (byte[] text : texts.subList(1, texts.size())) {
        host.input = text;
        assertThat(executor.run(module, Callback.MESSAGE, 0, Long.MAX_VALUE, host))
            .as("seed %d", seed)
            .isNull();
      }
    }
  }

  @Test
  void stateThatIsNotJsonCanBeReplacedByOneThatIsNotPlainData() throws InvalidModuleException {
    host.state = new byte[] {'{'};
    assertThat(run(loadBody("try { context.state } catch {}"), Callback.MESSAGE)).isNull();
    assertThat(host.state).containsExactly('{');

    String body = "try { context.state } catch { context.state = [new Date(0)] }";
    assertThat(run(loadBody(body), Callback.MESSAGE)).isNull();
    assertThat(host.state).asString(UTF_8).isEqualTo("[\"1970-01-01T00:00:00.000Z\"]");
  }

  @Test
  void stateKeepsItsDocumentedConversionsAndAnOutputThoseOfStringify()
      throws InvalidModuleException {
    String body =
        """
        context.state = [null, , { a: undefined }, new (class { count = 1; #add() {} })()];
        context.emit([NaN, Infinity, { add() {} }, /a/.exec("a")]);
        """;

    assertThat(run(loadBody(body), Callback.MESSAGE)).isNull();
    assertThat(host.state).asString(UTF_8).isEqualTo("[null,null,{},{\"count\":1}]");
    assertThat(getOutputs()).containsExactly("[null,null,{},[\"a\"]]");
  }

  @Test
  void bufferViewDeliversOnlyItsOwnBytes() throws InvalidModuleException {
    String body =
        """
        class Buffer extends Uint8Array { slice = this.subarray }
        const view = new Buffer(message.bytes()).slice(3, 5);
        context.emit(view);
        context.send("depots", "a", view);
        """;

    assertThat(run(loadBody(body), Callback.MESSAGE)).isNull();
    assertThat(getOutputs()).containsExactly("lo");
    assertThat(host.events).containsExactly("send depots a lo");
  }

  @Test
  void jsonMayStartWithAByteOrderMark() throws InvalidModuleException {
    String script =
        "export const onMessage = (message, { emit }) => emit([pawl.config.json(), message.json()])";
    host.input = "\uFEFF[7]".getBytes(UTF_8);
    GuestModule module = runtime.load(script.getBytes(UTF_8), ExecutionLevel.CURRENT, host.input);

    assertThat(run(module, Callback.MESSAGE)).isNull();
    assertThat(getOutputs()).containsExactly("[[7],[7]]");
  }

  @Test
  void forAwaitClosesOnlyAnUnfinishedIteratorAndAwaitsIt() throws InvalidModuleException {
    String body =
        """
        const createIterable = (name, done) => ({
          [Symbol.asyncIterator]: () => ({
            next: () => ({ done }),
            return: async () => (await 0, context.emit(name), {}),
          }),
        });
        for await (const value of createIterable(0, true));
        for await (const value of createIterable(1, false)) break;
        context.emit(2);
        outer: for (;;) for await (const value of createIterable(3, false)) break outer;
        context.emit(4);
        try { for await (const value of createIterable(5, false)) return } finally { context.emit(6) }
        """;

    assertThat(run(loadBody(body), Callback.MESSAGE)).isNull();
    assertThat(getOutputs()).containsExactly("1", "2", "3", "4", "5", "6");
  }

  @Test
  void arrayPatternExportsItsNames() throws InvalidModuleException {
    GuestModule module = load("export const onMessage = () => {}, [onTimer] = [() => {}]");

    assertThat(module.hasCallback(Callback.TIMER)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"INITIALIZER, -1", "SECOND_SCRIPT_ENGINE, 4294967295"})
  void versionKeepsTheResultsOfItsLevel(ExecutionLevel level, String expectedOutput)
      throws InvalidModuleException {
    String script =
        "export const onMessage = (_, { emit }) => emit(Number(BigInt.asUintN(32, -1n)))";

    assertThat(run(runtime.load(script.getBytes(UTF_8), level, new byte[0]), Callback.MESSAGE))
        .isNull();
    assertThat(getOutputs()).containsExactly(expectedOutput);
  }

  /** Node.js 20 reads it afterwards, so ScriptConformanceTest cannot compare this. */
  @Test
  void setYearReadsTheTimeBeforeItConvertsItsArgument() throws InvalidModuleException {
    String body =
        "const date = new Date(0); context.emit(date.setYear({ valueOf: () => (date.setTime(4e9), 70) }))";

    assertThat(run(loadBody(body), Callback.MESSAGE)).isNull();
    assertThat(getOutputs()).containsExactly("0");
  }

  @Test
  void caughtRejectionDoesNotTrap() throws InvalidModuleException {
    assertThat(run(loadBody("await Promise.reject(1).catch(context.emit)"), Callback.MESSAGE))
        .isNull();
    assertThat(getOutputs()).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          export function onMessage( {                               | SyntaxError
          function onMessage() {}                                    | must export a function named onMessage
          export const onMessage = () => {}, onTimer = 1             | export onTimer is not a function
          import "fs"; export function onMessage() {}                | could not load module
          export function onMessage() {} throw new Error("no fence") | Error: no fence; at <anonymous> (script.js:1:
          export function on_message() {}                            | nor a script that exports onMessage
          """)
  void invalidScriptIsRefusedWithTheReason(String script, String reason) {
    assertThatThrownBy(() -> load(script))
        .isInstanceOf(InvalidModuleException.class)
        .hasMessageContaining(reason);
  }

  @Test
  void scriptsShareTheEngine() throws InvalidModuleException {
    CompiledModule first = (CompiledModule) loadBody("1");

    assertThat(((CompiledModule) loadBody("2")).code()).isSameAs(first.code());
    assertThat(first.getLoadedBytes()).isLessThan(32 << 10);
  }

  /** Deployed scripts must replay, so another engine needs another execution level. */
  @ParameterizedTest
  @CsvSource({
    "INITIALIZER, 2799c68a2c24f7b070c24c3fdbbc8ab5bd99e8a21b37ef4397be5e77e21b7f10",
    "SECOND_SCRIPT_ENGINE, 1505fbfa45c5bc1659636c9c80d692fc0f00b5a270305e9bc38d184abf6898ea",
    "THIRD_SCRIPT_ENGINE, 5608b2d7a677e28256ad603d0e4dfbcfd6f6b09b21cd8ca53bf8b5d9d69bdfab"
  })
  void engineIsUnchanged(ExecutionLevel level, String expectedSha256) throws Exception {
    try (InputStream input =
        ScriptEngine.class.getResourceAsStream(ScriptEngine.getResourceName(level))) {
      assertThat(
              HexFormat.of()
                  .formatHex(MessageDigest.getInstance("SHA-256").digest(input.readAllBytes())))
          .isEqualTo(expectedSha256);
    }
  }
}
