package dev.pawl.sandbox.script;

import static java.util.Objects.requireNonNull;

import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.StateVersions;
import dev.pawl.sandbox.decode.ModuleDecoder;
import dev.pawl.sandbox.decode.ModuleDefinition;
import dev.pawl.sandbox.decode.WorkBudget;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.loader.ModuleBuilder;
import dev.pawl.sandbox.loader.ModuleInitializer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Loads JavaScript modules. Each is an image of an engine, which {@code src/main/javascript} builds
 * from QuickJS, so all scripts of an execution level share its compiled code. Thread-safe.
 */
public final class ScriptEngine {
  private static final int TIMER_FLAG = 1;
  private static final int UPGRADE_FLAG = 2;

  /** The engine has these exports for every script, and a flag says whether the script has too. */
  private static final Map<String, Integer> FLAGS_BY_EXPORT =
      Map.of(StateVersions.CURRENT_EXPORT, 4, StateVersions.OLDEST_EXPORT, 8);

  /** An engine is compiled when the first script needs it. */
  private static final Map<String, ScriptEngine> ENGINES_BY_RESOURCE = new ConcurrentHashMap<>();

  private final CompiledModule engine;
  private final Map<String, Integer> functionsByName;

  private ScriptEngine(CompiledModule engine, Map<String, Integer> functionsByName) {
    this.engine = engine;
    this.functionsByName = functionsByName;
  }

  public static String getResourceName(ExecutionLevel level) {
    return "/dev/pawl/sandbox/"
        + switch (level) {
          case START_FUNCTION, INITIALIZER -> "quickjs-1.wasm";
          case SECOND_SCRIPT_ENGINE -> "quickjs-2.wasm";
          case THIRD_SCRIPT_ENGINE -> "quickjs-3.wasm";
          case FOURTH_SCRIPT_ENGINE -> "quickjs-4.wasm";
        };
  }

  public static CompiledModule load(byte[] script, ExecutionLevel level, byte[] config)
      throws InvalidModuleException {
    ScriptEngine shared =
        ENGINES_BY_RESOURCE.computeIfAbsent(getResourceName(level), ScriptEngine::create);
    return ModuleInitializer.evaluateScript(
        shared.engine.forScript(level, config, true, true),
        requireNonNull(shared.functionsByName.get("load_script")),
        script,
        (module, flags) ->
            ModuleInitializer.readStateVersions(
                module.forScript(
                    level, config, (flags & TIMER_FLAG) != 0, (flags & UPGRADE_FLAG) != 0),
                shared.selectDeclarations(flags)));
  }

  private Map<String, Integer> selectDeclarations(long flags) {
    Map<String, Integer> declarations = new HashMap<>(functionsByName);
    declarations.keySet().removeIf(name -> (flags & FLAGS_BY_EXPORT.getOrDefault(name, 0)) == 0);
    return declarations;
  }

  private static ScriptEngine create(String resourceName) {
    try (InputStream input = ScriptEngine.class.getResourceAsStream(resourceName)) {
      byte[] wasm = requireNonNull(input, resourceName).readAllBytes();
      WorkBudget budget = new WorkBudget(wasm.length);
      ModuleDefinition definition = new ModuleDecoder(budget).decode(wasm);
      return new ScriptEngine(
          ModuleBuilder.build(definition, budget, ExecutionLevel.INITIALIZER, new byte[0]),
          Map.copyOf(definition.exportedFunctions));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InvalidModuleException e) {
      throw new IllegalStateException(resourceName + " does not load", e);
    }
  }
}
