package dev.pawl.sandbox.graph;

import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.interpreter.ExecutionProfile;

/** The words of a module that are compiled, and how often they ran. */
public record Selection(ExecutionProfile profile, Scope scope) {
  /** What is compiled. Reaching anything else is a fallback. */
  public enum Scope {
    EXECUTED_WORDS,
    EXECUTED_FUNCTIONS,
    WHOLE_MODULE
  }

  public boolean includesFunction(CompiledModule module, int function) {
    return scope == Scope.WHOLE_MODULE
        || profile.hasRunIn(module.getFunctionEntry(function), module.getFunctionEnd(function));
  }
}
