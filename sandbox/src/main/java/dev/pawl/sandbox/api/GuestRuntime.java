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

  /** Loads a binary with no configuration. A deployed version has its own level. */
  default GuestModule load(byte[] wasm) throws InvalidModuleException {
    return load(wasm, ExecutionLevel.CURRENT, new byte[0]);
  }

  /** Creates the stacks and linear memory on which one thread runs callbacks of any module. */
  GuestExecutor createExecutor();
}
