package dev.pawl.sandbox;

import dev.pawl.sandbox.api.GuestExecutor;

/** The ways to run a module. Each must give the results, traps and fuel of the interpreter. */
public enum Tier {
  INTERPRETER;

  public GuestExecutor createExecutor() {
    return new WasmRuntime().createExecutor();
  }
}
