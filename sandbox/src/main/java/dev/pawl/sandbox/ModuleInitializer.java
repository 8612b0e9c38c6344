package dev.pawl.sandbox;

import static dev.pawl.sandbox.ModuleDefinition.ABSENT;

import java.lang.foreign.Arena;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Runs a module's initialization code and captures the resulting image, on the loading thread. */
final class ModuleInitializer {
  /** Shared by the start function and the initializer export. */
  static final long FUEL_LIMIT = 1_000_000_000;

  /**
   * The exports in which toolchains put constructors. Only the first that a module has is called,
   * because each calls the later ones itself.
   */
  private static final List<String> EXPORT_NAMES =
      List.of("_initialize", "_start", "__wasm_call_ctors");

  private ModuleInitializer() {}

  /** Returns {@code module} with the memory and globals that its initialization code leaves. */
  static CompiledModule initialize(
      ModuleDefinition definition, CompiledModule module, ExecutionLevel level)
      throws InvalidModuleException {
    Map<String, Integer> functionsByName = selectFunctions(definition, level);
    if (functionsByName.isEmpty()) {
      return module;
    }
    try (Arena arena = Arena.ofConfined()) {
      Interpreter interpreter = new Interpreter(arena);
      interpreter.reset(module);
      long remainingFuel = FUEL_LIMIT;
      for (Map.Entry<String, Integer> function : functionsByName.entrySet()) {
        int entry = module.getFunctionEntry(function.getValue());
        Trap trap = interpreter.invoke(module, entry, remainingFuel, null);
        remainingFuel -= interpreter.getFuelUsed();
        if (trap != null) {
          String reason =
              remainingFuel > 0
                  ? trap.getMessage()
                  : "out of fuel: the limit is " + FUEL_LIMIT + " for initialization";
          throw new InvalidModuleException(function.getKey() + " trapped: " + reason);
        }
      }
      return interpreter.captureInitialState(module);
    }
  }

  /** Returns the indexes of the functions to run, in order. */
  private static Map<String, Integer> selectFunctions(
      ModuleDefinition definition, ExecutionLevel level) throws InvalidModuleException {
    Map<String, Integer> functionsByName = new LinkedHashMap<>();
    if (definition.startFunction != ABSENT) {
      functionsByName.put("the start function", definition.startFunction);
    }
    if (level == ExecutionLevel.START_FUNCTION) {
      return functionsByName;
    }
    for (String name : EXPORT_NAMES) {
      Integer function = definition.exportedFunctions.get(name);
      if (function != null) {
        definition.checkExportType(name, FunctionType.EMPTY);
        functionsByName.put(name, function);
        break;
      }
    }
    return functionsByName;
  }
}
