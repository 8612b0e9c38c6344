package dev.pawl.sandbox.loader;

import static dev.pawl.sandbox.decode.ModuleDefinition.ABSENT;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestHost;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.StateVersions;
import dev.pawl.sandbox.api.Trap;
import dev.pawl.sandbox.code.FunctionType;
import dev.pawl.sandbox.decode.ModuleDefinition;
import dev.pawl.sandbox.decode.WarmUpMessage;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.interpreter.Interpreter;
import dev.pawl.sandbox.wasi.InitializationHost;
import java.lang.foreign.Arena;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a module's initialization code and captures the resulting image, on the loading thread. */
public final class ModuleInitializer {
  /** Shared by the start function, the initializer export and the warm-up messages. */
  static final long FUEL_LIMIT = 1_000_000_000;

  /**
   * The exports in which toolchains put constructors. Only the first that a module has is called,
   * because each calls the later ones itself.
   */
  private static final List<String> EXPORT_NAMES =
      List.of("_initialize", "_start", "__wasm_call_ctors");

  /** Receives a script's module with its image, and the result of the engine's load function. */
  public interface ScriptFinisher {
    CompiledModule apply(CompiledModule module, long result) throws InvalidModuleException;
  }

  private final CompiledModule module;
  private final Interpreter interpreter;
  private long remainingFuel = FUEL_LIMIT;

  private ModuleInitializer(CompiledModule module, Arena arena) {
    this.module = module;
    interpreter = new Interpreter(arena);
    interpreter.reset(module);
  }

  /** Returns {@code module} with the memory and globals that its initialization code leaves. */
  public static CompiledModule initialize(
      ModuleDefinition definition, CompiledModule module, ExecutionLevel level)
      throws InvalidModuleException {
    List<WarmUpMessage> messages =
        level == ExecutionLevel.START_FUNCTION ? List.of() : definition.warmUpMessages;
    return initialize(definition, module, level, messages);
  }

  private static CompiledModule initialize(
      ModuleDefinition definition,
      CompiledModule module,
      ExecutionLevel level,
      List<WarmUpMessage> messages)
      throws InvalidModuleException {
    Map<String, Integer> functionsByName = selectFunctions(definition, level);
    if (functionsByName.isEmpty() && messages.isEmpty()) {
      return module;
    }
    try (Arena arena = Arena.ofConfined()) {
      ModuleInitializer initializer = new ModuleInitializer(module, arena);
      for (Map.Entry<String, Integer> function : functionsByName.entrySet()) {
        initializer.invoke(function.getKey(), module.getFunctionEntry(function.getValue()), null);
      }
      InitializationHost host = new InitializationHost();
      for (int index = 0; index < messages.size(); index++) {
        host.setMessage(messages.get(index));
        initializer.invoke("warm-up message " + (index + 1), module.messageEntry(), host);
        if (host.hasDrawnForbiddenValue(level)) {
          // If it seeds a generator in the image, every callback would draw the same values.
          return initialize(definition, module, level, messages.subList(0, index));
        }
      }
      return initializer.interpreter.captureInitialState(module);
    }
  }

  /** Passes a script to {@code loadFunction} as its input. */
  public static CompiledModule evaluateScript(
      CompiledModule engine, int loadFunction, byte[] script, ScriptFinisher finish)
      throws InvalidModuleException {
    try (Arena arena = Arena.ofConfined()) {
      ModuleInitializer initializer = new ModuleInitializer(engine, arena);
      InitializationHost host = new InitializationHost();
      host.setMessage(new WarmUpMessage("", script));
      initializer.invoke("the script", engine.getFunctionEntry(loadFunction), host);
      Interpreter interpreter = initializer.interpreter;
      return finish.apply(interpreter.captureInitialState(engine), interpreter.getResult(0));
    }
  }

  /**
   * Returns an initialized module with what it declares about its state.
   *
   * @param functionsByName the indexes of its exports
   */
  public static CompiledModule readStateVersions(
      CompiledModule module, Map<String, Integer> functionsByName) throws InvalidModuleException {
    if (!module.level().isAtLeast(ExecutionLevel.THIRD_SCRIPT_ENGINE)) {
      return module;
    }
    return module.withStateVersions(
        StateVersions.fromExports(
            evaluateExport(module, functionsByName, StateVersions.CURRENT_EXPORT),
            evaluateExport(module, functionsByName, StateVersions.OLDEST_EXPORT),
            module.hasCallback(Callback.UPGRADE)));
  }

  /** Returns null if the module has no such export. Its effects are not part of the image. */
  private static @Nullable Integer evaluateExport(
      CompiledModule module, Map<String, Integer> functionsByName, String name)
      throws InvalidModuleException {
    Integer function = functionsByName.get(name);
    if (function == null) {
      return null;
    }
    try (Arena arena = Arena.ofConfined()) {
      ModuleInitializer initializer = new ModuleInitializer(module, arena);
      initializer.invoke(name, module.getFunctionEntry(function), null);
      return (int) initializer.interpreter.getResult(0);
    }
  }

  private void invoke(String subject, int entry, @Nullable GuestHost host)
      throws InvalidModuleException {
    Trap trap = interpreter.invoke(module, entry, remainingFuel, host);
    remainingFuel -= interpreter.getFuelUsed();
    if (trap != null) {
      String reason =
          remainingFuel > 0
              ? trap.getMessage()
              : "out of fuel: the limit is "
                  + FUEL_LIMIT
                  + " for initialization"
                  + interpreter.describeTrapContext(module);
      throw new InvalidModuleException(subject + " trapped: " + reason);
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
    Stream<String> constructors =
        EXPORT_NAMES.stream().filter(definition.exportedFunctions::containsKey).limit(1);
    for (String name : Stream.concat(constructors, Stream.of("on_initialize")).toList()) {
      Integer function = definition.exportedFunctions.get(name);
      if (function != null) {
        definition.checkExportType(name, FunctionType.EMPTY);
        functionsByName.put(name, function);
      }
    }
    return functionsByName;
  }
}
