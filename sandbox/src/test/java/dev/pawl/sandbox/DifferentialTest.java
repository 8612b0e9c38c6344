package dev.pawl.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.dylibso.chicory.runtime.ImportFunction;
import com.dylibso.chicory.runtime.ImportValues;
import com.dylibso.chicory.runtime.Instance;
import com.dylibso.chicory.wasm.Parser;
import com.dylibso.chicory.wasm.types.FunctionType;
import com.dylibso.chicory.wasm.types.ValType;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares random programs' final memory with that left by Chicory's interpreter. */
class DifferentialTest {
  /** Shared, so that each program starts on the stale memory and registers of the last. */
  private static final GuestExecutor EXECUTOR = new WasmRuntime().createExecutor();

  static LongStream createSeeds() {
    return LongStream.range(0, Integer.getInteger("pawl.differential.seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("createSeeds")
  void matchesTheReferenceInterpreter(long seed) throws InvalidModuleException {
    byte[] wasm = WatCompiler.compile(new ProgramGenerator(seed).createModule());
    RecordingHost host = new RecordingHost();
    GuestModule module = new WasmRuntime().load(wasm);
    assertThat(EXECUTOR.run(module, Callback.MESSAGE, 0, Long.MAX_VALUE, host)).isNull();
    assertThat(host.outputs).containsExactly(runReference(wasm));
  }

  private static byte[] runReference(byte[] wasm) {
    ImportFunction emit =
        new ImportFunction(
            "pawl",
            "emit",
            FunctionType.of(List.of(ValType.I32, ValType.I32), List.of()),
            (_, _) -> null);
    Instance instance =
        Instance.builder(Parser.parse(wasm))
            .withImportValues(ImportValues.builder().addFunction(emit).build())
            .build();
    instance.export("on_message").apply();
    return instance.memory().readBytes(0, ProgramGenerator.MEMORY_BYTES);
  }
}
