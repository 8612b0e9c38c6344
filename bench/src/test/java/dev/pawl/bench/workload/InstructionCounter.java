package dev.pawl.bench.workload;

import com.dylibso.chicory.runtime.HostFunction;
import com.dylibso.chicory.runtime.ImportValues;
import com.dylibso.chicory.runtime.Instance;
import com.dylibso.chicory.runtime.Memory;
import com.dylibso.chicory.wasm.Parser;
import com.dylibso.chicory.wasm.WasmModule;
import com.dylibso.chicory.wasm.types.FunctionImport;

/** Counts a fleet guest's Wasm instructions in Chicory, because fuel counts fused instructions. */
final class InstructionCounter {
  private final Instance instance;
  private final byte[] state = new byte[65_536];
  private int stateSize;
  private byte[] input;
  private long instructionCount;

  InstructionCounter(byte[] wasm) {
    WasmModule module = Parser.parse(wasm);
    ImportValues.Builder imports = ImportValues.builder();
    module.importSection().stream()
        .map(FunctionImport.class::cast)
        .forEach(
            function ->
                imports.addFunction(
                    new HostFunction(
                        "pawl",
                        function.name(),
                        module.typeSection().getType(function.typeIndex()),
                        (caller, arguments) ->
                            callHost(function.name(), caller.memory(), arguments))));
    instance =
        Instance.builder(module)
            .withImportValues(imports.build())
            .withUnsafeExecutionListener((_, _) -> instructionCount++)
            .build();
  }

  long countInstructions(byte[] payload) {
    input = payload;
    instructionCount = 0;
    instance.export("on_message").apply();
    return instructionCount;
  }

  private long[] callHost(String name, Memory memory, long[] arguments) {
    switch (name) {
      case "state_size" -> {
        return new long[] {stateSize};
      }
      case "now_millis" -> {
        return new long[] {0};
      }
      case "state_resize" -> stateSize = (int) arguments[0];
      case "input_read", "state_read" ->
          memory.write(
              (int) arguments[0],
              name.equals("input_read") ? input : state,
              (int) arguments[1],
              (int) arguments[2]);
      case "state_write" -> {
        byte[] bytes = memory.readBytes((int) arguments[1], (int) arguments[2]);
        System.arraycopy(bytes, 0, state, (int) arguments[0], bytes.length);
      }
      default -> {}
    }
    return null;
  }
}
