package dev.pawl.sandbox;

import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.ModuleFormat;
import dev.pawl.sandbox.decode.ModuleDecoder;
import dev.pawl.sandbox.decode.WorkBudget;
import dev.pawl.sandbox.interpreter.Interpreter;
import dev.pawl.sandbox.loader.ModuleBuilder;
import dev.pawl.sandbox.script.ScriptEngine;
import java.lang.foreign.Arena;

/**
 * Loads WebAssembly and JavaScript guests and runs them on a deterministic interpreter.
 * Thread-safe.
 */
public final class WasmRuntime implements GuestRuntime {

  @Override
  public GuestModule load(byte[] wasm, ExecutionLevel level, byte[] config)
      throws InvalidModuleException {
    return load(wasm, level, config, Long.MAX_VALUE);
  }

  @Override
  public GuestModule load(byte[] wasm, ExecutionLevel level, byte[] config, long maxCompiledBytes)
      throws InvalidModuleException {
    if (wasm.length > MAX_MODULE_BYTES) {
      throw new InvalidModuleException(
          "module of " + wasm.length + " bytes exceeds the limit of 6 MiB");
    }
    if (ModuleFormat.isScript(wasm)) {
      return ScriptEngine.load(wasm, level, config);
    }
    WorkBudget budget = new WorkBudget(wasm.length, maxCompiledBytes);
    return ModuleBuilder.build(new ModuleDecoder(budget).decode(wasm), budget, level, config);
  }

  @Override
  public GuestExecutor createExecutor() {
    return new Interpreter(Arena.ofAuto());
  }
}
