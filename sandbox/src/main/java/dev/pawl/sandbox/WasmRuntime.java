package dev.pawl.sandbox;

import java.lang.foreign.Arena;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Loads WebAssembly and JavaScript guests and runs them on a deterministic interpreter.
 * Thread-safe.
 */
public final class WasmRuntime implements GuestRuntime {
  public static final int MAX_MODULE_BYTES = 6 << 20;
  public static final int MAX_MEMORY_BYTES = 16 << 20;
  public static final int MAX_WARM_UP_MESSAGE_COUNT = 100;

  private static final FunctionType ONE_PARAMETER =
      new FunctionType(List.of(ValueType.I32), List.of());

  private final @Nullable CompiledTier tier;

  public WasmRuntime() {
    this(null);
  }

  WasmRuntime(@Nullable CompiledTier tier) {
    this.tier = tier;
  }

  /** Creates a runtime that translates the JavaScript engine to JVM bytecode. No result changes. */
  public static WasmRuntime createWithCompiledTier(Executor translationExecutor) {
    return new WasmRuntime(new CompiledTier(translationExecutor, System::nanoTime));
  }

  @Override
  public GuestModule load(byte[] wasm, ExecutionLevel level, byte[] config)
      throws InvalidModuleException {
    if (wasm.length > MAX_MODULE_BYTES) {
      throw new InvalidModuleException(
          "module of " + wasm.length + " bytes exceeds the limit of 6 MiB");
    }
    if (ScriptEngine.isScript(wasm)) {
      return ScriptEngine.load(wasm, level, config);
    }
    WorkBudget budget = new WorkBudget(wasm.length);
    return build(new ModuleDecoder(budget).decode(wasm), budget, level, config);
  }

  static CompiledModule build(
      ModuleDefinition module, WorkBudget budget, ExecutionLevel level, byte[] config)
      throws InvalidModuleException {
    CompiledModule compiled =
        ModuleCompiler.compile(
            module, budget, MAX_MEMORY_BYTES / LinearMemory.PAGE_BYTES, level, config);
    checkAbi(module);
    if (level.isAtLeast(ExecutionLevel.THIRD_SCRIPT_ENGINE)) {
      checkDeclarations(module);
    }
    return ModuleInitializer.readStateVersions(
        ModuleInitializer.initialize(module, compiled, level), module.exportedFunctions);
  }

  @Override
  public GuestExecutor createExecutor() {
    return new Interpreter(Arena.ofAuto(), tier == null ? null : new TierSelector(tier));
  }

  private static void checkDeclarations(ModuleDefinition module) throws InvalidModuleException {
    for (String name : List.of(StateVersions.CURRENT_EXPORT, StateVersions.OLDEST_EXPORT)) {
      if (module.exportNames.contains(name) && !module.exportedFunctions.containsKey(name)) {
        throw new InvalidModuleException("export " + name + " must be a function");
      }
      module.checkExportType(name, new FunctionType(List.of(), List.of(ValueType.I32)));
    }
  }

  private static void checkAbi(ModuleDefinition module) throws InvalidModuleException {
    if (module.usesReferenceValues) {
      throw new InvalidModuleException(
          "unsupported feature: reference types (funcref or externref values)");
    }
    if (!module.exportedFunctions.containsKey("on_message")) {
      throw new InvalidModuleException("the module must export a function named on_message");
    }
    if (!module.exportsMemory) {
      throw new InvalidModuleException("the module must export its memory under the name memory");
    }
    module.checkExportType("on_message", FunctionType.EMPTY);
    module.checkExportType("on_timer", ONE_PARAMETER);
    module.checkExportType("on_upgrade", ONE_PARAMETER);
  }
}
