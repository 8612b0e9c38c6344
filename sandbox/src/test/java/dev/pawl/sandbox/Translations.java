package dev.pawl.sandbox;

import java.lang.foreign.Arena;
import java.util.SplittableRandom;

/** Translates modules from made-up profiles. */
final class Translations {
  private Translations() {}

  static Translation translateAll(GuestModule module) {
    return translatePart(module, 1, 0);
  }

  /** Selects each word with {@code probability}, so that exits occur between any instructions. */
  static Translation translatePart(GuestModule module, double probability, long seed) {
    CompiledModule compiled = (CompiledModule) module;
    return ModuleTranslator.translate(
        compiled,
        new SplittableRandom(seed)
            .doubles(compiled.code().length)
            .mapToInt(draw -> draw < probability ? 1 : 0)
            .toArray());
  }

  static Interpreter createExecutor(Translation translation) {
    Interpreter executor = new Interpreter(Arena.ofAuto());
    executor.setTranslation(translation);
    return executor;
  }
}
