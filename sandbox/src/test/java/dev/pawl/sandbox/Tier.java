package dev.pawl.sandbox;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.graph.Selection;
import dev.pawl.sandbox.runner.NativePlatform;
import java.util.List;

/** The ways to run a module. Each must give the results, traps and fuel of the interpreter. */
public enum Tier {
  INTERPRETER,
  /** Machine code for all of a module, with no profile. */
  NATIVE,
  /** Machine code for the words that have run, compiled again after the first fallbacks. */
  PROFILED_NATIVE;

  /** Returns the tiers that this machine can run. */
  public static List<Tier> listAvailable() {
    return NativePlatform.findObstacle() == null ? List.of(values()) : List.of(INTERPRETER);
  }

  /** Skips the test if this machine cannot run the tier. */
  public GuestExecutor createExecutor() {
    assumeTrue(listAvailable().contains(this), NativePlatform::findObstacle);
    return switch (this) {
      case INTERPRETER -> new WasmRuntime().createExecutor();
      case NATIVE -> new NativeTestExecutor(Selection.Scope.WHOLE_MODULE);
      case PROFILED_NATIVE -> new NativeTestExecutor(Selection.Scope.EXECUTED_WORDS);
    };
  }
}
