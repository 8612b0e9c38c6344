package dev.pawl.sandbox;

/** Loads and runs tenants' modules. Thread-safe. */
public interface GuestRuntime {
  /** Validates and compiles a WebAssembly binary that follows the guest ABI. */
  GuestModule load(byte[] wasm) throws InvalidModuleException;

  /** Creates the stacks and linear memory on which one thread runs callbacks of any module. */
  GuestExecutor createExecutor();
}
