package dev.pawl.sandbox.loader;

import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.StateVersions;
import dev.pawl.sandbox.code.FunctionType;
import dev.pawl.sandbox.code.ValueType;
import dev.pawl.sandbox.decode.ModuleDefinition;
import dev.pawl.sandbox.decode.WorkBudget;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.machine.LinearMemory;
import java.util.List;

/** Compiles a decoded module, checks it against the guest ABI, and initializes it. */
public final class ModuleBuilder {
  private static final FunctionType ONE_PARAMETER =
      new FunctionType(List.of(ValueType.I32), List.of());

  private ModuleBuilder() {}

  public static CompiledModule build(
      ModuleDefinition module, WorkBudget budget, ExecutionLevel level, byte[] config)
      throws InvalidModuleException {
    CompiledModule compiled =
        ModuleCompiler.compile(
            module, budget, GuestRuntime.MAX_MEMORY_BYTES / LinearMemory.PAGE_BYTES, level, config);
    checkAbi(module);
    if (level.isAtLeast(ExecutionLevel.THIRD_SCRIPT_ENGINE)) {
      checkDeclarations(module);
    }
    return ModuleInitializer.readStateVersions(
        ModuleInitializer.initialize(module, compiled, level), module.exportedFunctions);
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
