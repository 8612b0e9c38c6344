package dev.pawl.sandbox.api;

/**
 * The rules by which a binary becomes a module. A module version keeps the level at which it was
 * deployed, so that its history replays on later releases. Ordinals are stored in the catalog.
 */
public enum ExecutionLevel {
  /** Release 0.1.0: the memory image is taken after the start function. */
  START_FUNCTION,

  /**
   * The memory image is taken after the start function, the module's initializer export and its
   * warm-up messages. Traps have a call stack.
   */
  INITIALIZER,

  /**
   * Scripts run on {@code quickjs-2.wasm}, and the warm-up ends before a message that would seed
   * AssemblyScript's {@code Math.random}.
   */
  SECOND_SCRIPT_ENGINE,

  /**
   * Scripts run on {@code quickjs-3.wasm}, random values are cryptographic, the warm-up ends before
   * a message that draws one, and {@link #chargesFirstTouchByStart} holds.
   */
  THIRD_SCRIPT_ENGINE,

  /** Scripts run on {@code quickjs-4.wasm}. */
  FOURTH_SCRIPT_ENGINE;

  /** The level of a new module version, once every node supports it. */
  public static final ExecutionLevel CURRENT = FOURTH_SCRIPT_ENGINE;

  /**
   * Returns whether a load or store pays only for the block of memory in which it starts. At
   * earlier levels it also pays for the next one, but only if it is the first to touch its own, so
   * that fuel depends on the order of accesses.
   */
  public boolean chargesFirstTouchByStart() {
    return isAtLeast(THIRD_SCRIPT_ENGINE);
  }

  public boolean isAtLeast(ExecutionLevel other) {
    return compareTo(other) >= 0;
  }
}
