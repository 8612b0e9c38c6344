package dev.pawl.sandbox;

/** Loads and runs tenants' modules. Thread-safe. */
public interface GuestRuntime {
  /** Validates, compiles and initializes a WebAssembly binary that follows the guest ABI. */
  GuestModule load(byte[] wasm, ExecutionLevel level) throws InvalidModuleException;

  /** Loads a binary that is not deployed yet. A deployed version has its own level. */
  default GuestModule load(byte[] wasm) throws InvalidModuleException {
    return load(wasm, ExecutionLevel.CURRENT);
  }

  /** Creates the stacks and linear memory on which one thread runs callbacks of any module. */
  GuestExecutor createExecutor();
}
