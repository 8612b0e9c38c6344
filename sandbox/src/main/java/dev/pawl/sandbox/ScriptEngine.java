package dev.pawl.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/**
 * Loads JavaScript modules. Each is an image of one guest, which {@code src/main/javascript} builds
 * from QuickJS, so all scripts of a process share its compiled code. Thread-safe.
 */
final class ScriptEngine {
  static final String RESOURCE_NAME = "quickjs-1.wasm";

  private static final int TIMER_FLAG = 1;
  private static final int UPGRADE_FLAG = 2;

  /** Compiles the engine when the first script needs it. */
  private static final class Holder {
    static final ScriptEngine INSTANCE = create();
  }

  private final CompiledModule engine;
  private final int loadFunction;

  private ScriptEngine(CompiledModule engine, int loadFunction) {
    this.engine = engine;
    this.loadFunction = loadFunction;
  }

  /** A script names its required export, and a WebAssembly binary starts with a zero byte. */
  static boolean isScript(byte[] bytes) {
    return bytes.length > 0 && bytes[0] != 0 && new String(bytes, ISO_8859_1).contains("onMessage");
  }

  static CompiledModule load(byte[] script, byte[] config) throws InvalidModuleException {
    ScriptEngine shared = Holder.INSTANCE;
    return ModuleInitializer.evaluateScript(
        shared.engine.forScript(config, true, true),
        shared.loadFunction,
        script,
        (module, flags) ->
            module.forScript(config, (flags & TIMER_FLAG) != 0, (flags & UPGRADE_FLAG) != 0));
  }

  private static ScriptEngine create() {
    try (InputStream input = ScriptEngine.class.getResourceAsStream(RESOURCE_NAME)) {
      byte[] wasm = requireNonNull(input, RESOURCE_NAME).readAllBytes();
      WorkBudget budget = new WorkBudget(wasm.length);
      ModuleDefinition definition = new ModuleDecoder(budget).decode(wasm);
      return new ScriptEngine(
          WasmRuntime.build(definition, budget, ExecutionLevel.INITIALIZER, new byte[0]),
          requireNonNull(definition.exportedFunctions.get("load_script")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InvalidModuleException e) {
      throw new IllegalStateException(RESOURCE_NAME + " does not load", e);
    }
  }
}
