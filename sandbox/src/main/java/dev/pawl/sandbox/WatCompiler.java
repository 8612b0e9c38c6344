package dev.pawl.sandbox;

import com.dylibso.chicory.wabt.Wat2Wasm;

/** Translates the WebAssembly text format to a binary with WABT. Thread-safe. */
public final class WatCompiler {
  private WatCompiler() {}

  /** Returns the binary form of {@code wat}, to be passed to {@link GuestRuntime#load}. */
  public static byte[] compile(String wat) throws InvalidModuleException {
    try {
      return Wat2Wasm.parse(wat);
    } catch (RuntimeException e) {
      throw new InvalidModuleException("invalid WebAssembly text: " + e.getMessage());
    }
  }
}
