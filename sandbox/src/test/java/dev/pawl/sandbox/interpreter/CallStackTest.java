package dev.pawl.sandbox.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.RecordingHost;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.WasmWriter;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallStackTest {
  private static final String FUNCTIONS =
      """
      (module
        (memory (export "memory") 1)
        (func $divide (result i32) (i32.div_u (i32.const 1) (i32.load (i32.const 0))))
        (func $unnamed (drop (call $divide)))
        (func $recurse (call $recurse))
        (func $spin (loop (br 0)))
        (func (export "on_message") BODY))
      """;

  private final WasmRuntime runtime = new WasmRuntime();

  private static byte[] compile(String body) throws InvalidModuleException {
    WasmWriter names = new WasmWriter().writeNumber(4);
    names.writeNumber(0).writeName("_ZN5trips13Trip$LT$T$GT$6divide17h0123456789abcdefE");
    names
        .writeNumber(2)
        .writeName("recurse")
        .writeNumber(3)
        .writeName("spin")
        .writeNumber(4)
        .writeName("on_message");
    WasmWriter wasm = new WasmWriter();
    wasm.writeBytes(WatCompiler.compile(FUNCTIONS.replace("BODY", body)));
    return wasm.writeSection(0, new WasmWriter().writeName("name").writeSection(1, names))
        .toByteArray();
  }

  private String runForReason(byte[] wasm, ExecutionLevel level, long sliceFuel)
      throws InvalidModuleException {
    GuestExecutor executor = runtime.createExecutor();
    boolean hasEnded =
        executor.start(
            runtime.load(wasm, level, new byte[0]),
            Callback.MESSAGE,
            0,
            100_000,
            sliceFuel,
            new RecordingHost());
    while (!hasEnded) {
      hasEnded = executor.resume(sliceFuel);
    }
    return executor.getTrap().getMessage();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (call $unnamed) | integer divide by zero; call stack: trips::Trip<T>::divide < function 1 < on_message
          unreachable     | unreachable instruction executed; call stack: on_message
          (call $spin)    | out of fuel: the limit is 100000 for one callback; call stack: spin < on_message
          """)
  void trapNamesItsFunctionsWhateverTheSlices(String body, String reason)
      throws InvalidModuleException {
    for (long sliceFuel : List.of(2L, 14L, 100_000L)) {
      assertThat(runForReason(compile(body), ExecutionLevel.CURRENT, sliceFuel)).isEqualTo(reason);
    }
  }

  @Test
  void deepStackIsCut() throws InvalidModuleException {
    assertThat(runForReason(compile("(call $recurse)"), ExecutionLevel.CURRENT, 100_000))
        .endsWith("call stack: " + "recurse < ".repeat(16) + "1009 more");
  }

  @Test
  void versionsOfTheFirstReleaseKeepTheirRecordedReasons() throws InvalidModuleException {
    assertThat(runForReason(compile("(call $unnamed)"), ExecutionLevel.START_FUNCTION, 100_000))
        .isEqualTo("integer divide by zero");
  }

  @Test
  void malformedNameIsIgnored() throws InvalidModuleException {
    byte[] wasm = compile("(call $spin)");
    wasm[wasm.length - 1] = -1;

    assertThat(runForReason(wasm, ExecutionLevel.CURRENT, 100_000)).endsWith("spin < function 4");
  }
}
