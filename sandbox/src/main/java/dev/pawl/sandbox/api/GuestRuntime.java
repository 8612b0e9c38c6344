package dev.pawl.sandbox.api;

/** Loads and runs tenants' modules. Thread-safe. */
public interface GuestRuntime {
  int MAX_MODULE_BYTES = 6 << 20;
  int MAX_MEMORY_BYTES = 16 << 20;
  int MAX_WARM_UP_MESSAGE_COUNT = 100;

  /**
   * Validates, compiles and initializes a WebAssembly binary that follows the guest ABI, or a
   * script.
   *
   * @param config what {@code config_read} returns. The module keeps the array.
   */
  GuestModule load(byte[] wasm, ExecutionLevel level, byte[] config) throws InvalidModuleException;

  /**
   * Like the other {@code load}, but stops before a binary's code and tables exceed {@code
   * maxCompiledBytes}. Compiling holds up to two and a half times their size.
   *
   * @throws LoadLimitException if they would
   */
  default GuestModule load(byte[] wasm, ExecutionLevel level, byte[] config, long maxCompiledBytes)
      throws InvalidModuleException {
    return load(wasm, level, config);
  }

  /** Loads a binary with no configuration. A deployed version has its own level. */
  default GuestModule load(byte[] wasm) throws InvalidModuleException {
    return load(wasm, ExecutionLevel.CURRENT, new byte[0]);
  }

  /**
   * Allows a module to run as machine code, if the runtime has that tier, until {@link
   * #deactivate}.
   *
   * @param tenantId who is charged for the compiler's time and the code's memory
   * @param name identifies the binary across restarts
   */
  default void activate(GuestModule module, int tenantId, String name) {}

  /** Frees what {@link #activate} has allowed. The module still runs on the interpreter. */
  default void deactivate(GuestModule module) {}

  /** Creates the stacks and linear memory on which one thread runs callbacks of any module. */
  GuestExecutor createExecutor();
}
