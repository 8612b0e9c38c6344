package dev.pawl.sandbox;

import java.lang.foreign.Arena;

/**
 * Loads WebAssembly and JavaScript guests and runs them on a deterministic interpreter.
 * Thread-safe.
 */
public final class WasmRuntime implements GuestRuntime {

  @Override
  public GuestModule load(byte[] wasm, ExecutionLevel level, byte[] config)
      throws InvalidModuleException {
    if (wasm.length > MAX_MODULE_BYTES) {
      throw new InvalidModuleException(
          "module of " + wasm.length + " bytes exceeds the limit of 6 MiB");
    }
    if (ModuleFormat.isScript(wasm)) {
      return ScriptEngine.load(wasm, level, config);
    }
    WorkBudget budget = new WorkBudget(wasm.length);
    return ModuleBuilder.build(new ModuleDecoder(budget).decode(wasm), budget, level, config);
  }

  @Override
  public GuestExecutor createExecutor() {
    return new Interpreter(Arena.ofAuto());
  }
}
