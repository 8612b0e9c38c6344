package dev.pawl.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.Trap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A script finds its state as the previous callback left it, or that callback throws. */
@Tag("slow")
class ScriptStateTest {
  private static final String SHARE_TRIP =
      "state.trips = [{ count: 1 }]; state.current = state.trips[0]";
  private static final String COUNT_TRIP = "state.current.count++; emit(state)";

  private final WasmRuntime runtime = new WasmRuntime();
  private final GuestExecutor executor = runtime.createExecutor();
  private final RecordingHost host = new RecordingHost();

  private @Nullable Trap runBody(ExecutionLevel level, String body) throws InvalidModuleException {
    String script = "export function onMessage(_, { state, emit }) {" + body + "}";
    GuestModule module = runtime.load(script.getBytes(UTF_8), level, new byte[0]);
    return executor.run(module, Callback.MESSAGE, 0, 100_000_000, host);
  }

  private @Nullable Trap runBody(String body) throws InvalidModuleException {
    return runBody(ExecutionLevel.CURRENT, body);
  }

  private String getLastOutput() {
    return new String(host.outputs.getLast(), UTF_8);
  }

  @Test
  void generatedStatesEqualThoseThatStayInMemory() throws Exception {
    GuestModule module =
        runtime.load(Guests.readGeneratorScript("generated-states.js").getBytes(UTF_8));
    for (int seed = 0; seed < 100 * Integer.getInteger("pawl.differential.scale", 1); seed++) {
      host.state = new byte[0];
      for (int step = 0; step < 5; step++) {
        assertThat(executor.run(module, Callback.TIMER, seed, Long.MAX_VALUE, host))
            .as("seed %d, step %d", seed, step)
            .isNull();
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Object.defineProperty(state, "a", { value: 1 })          | non-enumerable property a has no JSON form
          state.a = Object.defineProperty([], "b", { value: 1 })   | array property b has no JSON form
          state.a = Object.create({ step: 1 })                     | inherited property step has no JSON form
          state.a = Object.create(Object.create({ step: 1 }))      | inherited property step has no JSON form
          state.a = [Object.setPrototypeOf([], { step: 1 })]       | inherited property step has no JSON form
          state.a = { count: 1, get total() { return this.count } } | accessor property total has no JSON form
          state.a = new Proxy({}, {})                              | Proxy has no JSON form, in property a
          """)
  void dataThatJsonWouldLoseThrows(String body, String reason) throws InvalidModuleException {
    assertThat(runBody(body)).hasMessageContaining(reason);
  }

  @Test
  void prototypeMayHaveMethodsAndShadowedDefaults() throws InvalidModuleException {
    String body = "state.a = Object.assign(Object.create({ count: 0, add() {} }), { count: 2 })";

    assertThat(runBody(body)).isNull();
    assertThat(host.state).asString(UTF_8).isEqualTo("{\"a\":{\"count\":2}}");
  }

  @Test
  void outputsHaveTheTextOfStringify() throws InvalidModuleException {
    assertThat(runBody("const row = [-0]; emit([row, row]); emit([row, row, new Date(0)])"))
        .isNull();
    assertThat(host.outputs)
        .map(output -> new String(output, UTF_8))
        .containsExactly("[[0],[0]]", "[[0],[0],\"1970-01-01T00:00:00.000Z\"]");
  }

  @Test
  void earlierEngineReadsTheSameJsonAndKeepsItsOwnResults() throws InvalidModuleException {
    assertThat(runBody(SHARE_TRIP)).isNull();
    assertThat(runBody(ExecutionLevel.THIRD_SCRIPT_ENGINE, COUNT_TRIP)).isNull();

    assertThat(getLastOutput()).isEqualTo("{\"trips\":[{\"count\":1}],\"current\":{\"count\":2}}");
  }

  @Test
  void editedCopyOfASharedObjectKeepsItsValue() throws InvalidModuleException {
    assertThat(runBody(SHARE_TRIP)).isNull();
    host.state = new String(host.state, UTF_8).replaceFirst(":1", ":7").getBytes(UTF_8);

    assertThat(runBody(COUNT_TRIP)).isNull();
    assertThat(getLastOutput()).isEqualTo("{\"trips\":[{\"count\":7}],\"current\":{\"count\":2}}");
  }

  @ParameterizedTest
  @ValueSource(strings = {" ", "\t", "\n\t", " \t\n", " \t                    "})
  void otherWhitespaceSharesNothing(String whitespace) throws InvalidModuleException {
    host.state = "{\"a\":_[],\"b\":_[],\"c\":[_]}".replace("_", whitespace).getBytes(UTF_8);

    assertThat(runBody("state.a.push(1); emit(state)")).isNull();
    assertThat(getLastOutput()).isEqualTo("{\"a\":[1],\"b\":[],\"c\":[]}");
  }

  @Test
  void stateThatIsTooDeepToKeepASharedObjectThrows() throws InvalidModuleException {
    String body =
        "state.list = state.last = {}; for (let i = 2; i < %d; i++) state.list = [state.list]";

    assertThat(runBody(body.formatted(65))).hasMessageContaining("may have only 64 levels");
    assertThat(runBody(body.formatted(64) + "; state.time = new Date(0)")).isNull();
    assertThat(runBody("emit(state.list.flat(Infinity)[0] === state.last)")).isNull();
    assertThat(getLastOutput()).isEqualTo("true");
  }
}
