package dev.pawl.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.code.HostFunction;
import dev.pawl.sandbox.decode.WarmUpMessage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The start function and the initializer export, and the image that they leave. */
class InitializationTest {
  /** Records each caller in a text, whose length is a global. */
  private static final String APPEND_FUNCTION =
      """
      (global $length (mut i32) (i32.const 0))
      (func $append (param $character i32)
        (i32.store8 (global.get $length) (local.get $character))
        (global.set $length (i32.add (global.get $length) (i32.const 1))))
      """;

  private static final String START_FUNCTION =
      "(func $start (call $append (i32.const 0x73))) (start $start)";

  private static String createExport(String name, char character) {
    return "(func (export \"%s\") (call $append (i32.const %d)))".formatted(name, (int) character);
  }

  /** Returns the text after each of two callbacks, which append {@code m}. */
  private static List<String> runTwice(String fields, ExecutionLevel level)
      throws InvalidModuleException {
    String body = "(call $append (i32.const 0x6d)) (call $emit (i32.const 0) (global.get $length))";
    WasmRuntime runtime = new WasmRuntime();
    GuestModule module =
        runtime.load(Guests.compile(1, APPEND_FUNCTION + fields, body), level, new byte[0]);
    GuestExecutor executor = runtime.createExecutor();
    RecordingHost host = new RecordingHost();
    for (int i = 0; i < 2; i++) {
      assertThat(executor.run(module, Callback.MESSAGE, 0, 1_000, host)).isNull();
    }
    return host.outputs.stream().map(output -> new String(output, UTF_8)).toList();
  }

  @Test
  void runsStartFunctionThenInitializerOnce() throws InvalidModuleException {
    assertThat(runTwice(START_FUNCTION + createExport("_initialize", 'i'), ExecutionLevel.CURRENT))
        .containsExactly("sim", "sim");
  }

  @Test
  void runsOnlyTheOutermostInitializerExport() throws InvalidModuleException {
    String fields = createExport("__wasm_call_ctors", 'c');
    assertThat(runTwice(fields, ExecutionLevel.CURRENT)).containsOnly("cm");
    fields += createExport("_start", 'e');
    assertThat(runTwice(fields, ExecutionLevel.CURRENT)).containsOnly("em");
    fields += createExport("_initialize", 'i');
    assertThat(runTwice(fields, ExecutionLevel.CURRENT)).containsOnly("im");
  }

  @Test
  void versionsOfTheFirstReleaseKeepTheirImage() throws InvalidModuleException {
    for (String initializer :
        List.of(createExport("_initialize", 'i'), "(func (export \"_initialize\") (param i32))")) {
      assertThat(runTwice(START_FUNCTION + initializer, ExecutionLevel.START_FUNCTION))
          .containsExactly("sm", "sm");
    }
  }

  @Test
  void mayGrowAndFillMemoryWithMoreFuelThanCallbacks() throws InvalidModuleException {
    String initializer =
        """
        (func (export "_initialize") (local $address i32)
          (drop (memory.grow (i32.const 63)))
          (loop
            (i32.store8 (local.get $address) (i32.const 7))
            (local.set $address (i32.add (local.get $address) (i32.const 1)))
            (br_if 0 (i32.lt_u (local.get $address) (i32.const 0x400000)))))
        """;
    GuestModule module =
        Guests.load(1, initializer, "(call $emit (i32.const 0x3ffffe) (i32.const 2))");
    RecordingHost host = new RecordingHost();
    assertThat(new WasmRuntime().createExecutor().run(module, Callback.MESSAGE, 0, 1_000, host))
        .isNull();
    assertThat(host.outputs).containsExactly(new byte[] {7, 7});
    assertThat(module.getImageBytes()).isEqualTo(4 << 20);
  }

  @Test
  void onInitializeFollowsTheToolchainsInitializer() throws InvalidModuleException {
    String fields =
        """
        (func (export "on_initialize") (call $append (i32.const 0x62)))
        (func (export "_start") unreachable)
        (func (export "_initialize") (call $append (i32.const 0x61)))
        """;

    assertThat(runTwice(fields, ExecutionLevel.CURRENT)).containsOnly("abm");
  }

  @ParameterizedTest
  @CsvSource({
    "INITIALIZER, $env.seed, abcp",
    "SECOND_SCRIPT_ENGINE, $env.seed, ap",
    "SECOND_SCRIPT_ENGINE, $random_u64, abcp",
    "THIRD_SCRIPT_ENGINE, $env.seed, ap",
    "THIRD_SCRIPT_ENGINE, $random_u64, ap",
    "THIRD_SCRIPT_ENGINE, $wasi.random_get (i32.const 900) (i32.const 4), ap"
  })
  void warmUpEndsBeforeTheMessageThatDrawsASeed(
      ExecutionLevel level, String call, String expectedOutput) throws InvalidModuleException {
    // Appends the payload, and draws a seed if that is "b".
    String body =
        """
        (call $input_read (global.get $length) (i32.const 0) (i32.const 1))
        (if (i32.eq (i32.load8_u (global.get $length)) (i32.const 0x62)) (then (drop (call %s))))
        (global.set $length (i32.add (global.get $length) (i32.const 1)))
        (call $emit (i32.const 0) (global.get $length))
        """
            .formatted(call);
    WasmWriter wasm = new WasmWriter();
    wasm.writeBytes(Guests.compile(1, APPEND_FUNCTION, body));
    List.of("a", "b", "c").forEach(payload -> wasm.writeSection(0, createWarmUpSection(payload)));
    WasmRuntime runtime = new WasmRuntime();
    RecordingHost host = new RecordingHost();

    GuestModule module = runtime.load(wasm.toByteArray(), level, new byte[0]);
    assertThat(runtime.createExecutor().run(module, Callback.MESSAGE, 0, 10_000, host)).isNull();

    assertThat(host.outputs).containsExactly(expectedOutput.getBytes(UTF_8));
  }

  @Test
  void warmUpMessagesLeaveTheirMemoryButNoState() throws InvalidModuleException {
    // Appends the payload and the state's size to memory, and grows the state.
    String body =
        """
        (call $input_read (global.get $length) (i32.const 0) (i32.const 1))
        (global.set $length (i32.add (global.get $length) (i32.const 1)))
        (call $append (i32.add (i32.const 0x30) (call $state_size)))
        (call $state_resize (i32.add (call $state_size) (i32.const 1)))
        (call $emit (i32.const 0) (global.get $length))
        """;
    WasmWriter wasm = new WasmWriter();
    wasm.writeBytes(Guests.compile(1, APPEND_FUNCTION, body));
    wasm.writeSection(0, createWarmUpSection("a")).writeSection(0, createWarmUpSection("b"));
    WasmRuntime runtime = new WasmRuntime();
    RecordingHost host = new RecordingHost();

    runtime
        .createExecutor()
        .run(runtime.load(wasm.toByteArray()), Callback.MESSAGE, 0, 10_000, host);

    assertThat(host.outputs).containsExactly("a0b1p0".getBytes(UTF_8));
    byte[] withEmptyPayload = wasm.writeSection(0, createWarmUpSection("")).toByteArray();
    assertThatThrownBy(() -> runtime.load(withEmptyPayload))
        .hasMessageStartingWith("warm-up message 3 trapped: input_read");
  }

  private static WasmWriter createWarmUpSection(String payload) {
    WasmWriter section = new WasmWriter().writeName(WarmUpMessage.SECTION_NAME).writeName("key");
    section.writeBytes(payload.getBytes(UTF_8));
    return section;
  }

  @Test
  void configurationIsReadableDuringInitializationAndInCallbacks() throws InvalidModuleException {
    String fields =
        "(func (export \"_initialize\") (call $config_read (i32.const 0) (i32.const 1) (i32.const 2)))";
    String body =
        """
        (call $config_read (i32.const 2) (i32.const 0) (call $config_size))
        (call $emit (i32.const 0) (i32.const 5))
        (call $config_read (i32.const 0) (i32.const -1) (i32.const 1))
        """;
    WasmRuntime runtime = new WasmRuntime();
    GuestModule module =
        runtime.load(Guests.compile(1, fields, body), ExecutionLevel.CURRENT, new byte[] {1, 2, 3});
    RecordingHost host = new RecordingHost();

    assertThat(runtime.createExecutor().run(module, Callback.MESSAGE, 0, 10_000, host))
        .hasMessage("config_read: offset -1 and length 1 exceed the size 3");
    assertThat(host.outputs).containsExactly(new byte[] {2, 3, 1, 2, 3});
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"ABORT", "ASSEMBLYSCRIPT_ABORT", "CONFIG_SIZE", "CONFIG_READ"})
  void refusesHostCalls(HostFunction function) {
    StringBuilder body = new StringBuilder();
    function.getType().parameters().forEach(type -> body.append(type).append(".const 0 "));
    body.append("call $" + function.getImportName().replace("pawl.", "")).append(" return");
    assertThatThrownBy(() -> Guests.load(1, "(func (export \"_initialize\") " + body + ")", ""))
        .isInstanceOf(InvalidModuleException.class)
        .hasMessage(
            "_initialize trapped: %s can only be called from a callback, not during initialization",
            function.getImportName());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (func $f unreachable) (start $f)           | the start function trapped: unreachable instruction executed
          (func $f (drop (call $state_size))) (start $f) | the start function trapped: pawl.state_size can only be called from a callback
          (func (export "_initialize") (loop (br 0))) | _initialize trapped: out of fuel: the limit is 1000000000 for initialization
          (func (export "_initialize") (param i32))  | export _initialize has type [i32] -> [], expected [] -> []
          (data (i32.const 0) "no table") (func (export "_initialize") (call $abort (i32.const 0) (i32.const 8))) | _initialize trapped: abort: no table
          """)
  void refusesFailedInitializationWithTheReason(String fields, String reason) {
    assertThatThrownBy(() -> Guests.load(1, fields, ""))
        .isInstanceOf(InvalidModuleException.class)
        .hasMessageStartingWith(reason);
  }
}
