package dev.pawl.sandbox.interpreter;

import dev.pawl.sandbox.decode.FunctionNames;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Describes the functions that were running when a guest trapped. */
final class CallStack {
  private static final int MAX_FRAME_COUNT = 16;

  private CallStack() {}

  /**
   * Lists the functions, innermost first, or returns null if that would tell nothing.
   *
   * @param callPcs a word of each of the {@code callDepth} callers, outermost first
   */
  static @Nullable String describe(
      CompiledModule module, FunctionNames names, int pc, int[] callPcs, int callDepth) {
    if (callDepth == 0) {
      return names.find(module.findFunction(pc));
    }
    StringJoiner frames = new StringJoiner(" < ");
    for (int index = 0; index < Math.min(callDepth + 1, MAX_FRAME_COUNT); index++) {
      int function = module.findFunction(index == 0 ? pc : callPcs[callDepth - index]);
      String name = names.find(function);
      frames.add(name == null ? "function " + function : name);
    }
    if (callDepth >= MAX_FRAME_COUNT) {
      frames.add(callDepth + 1 - MAX_FRAME_COUNT + " more");
    }
    return frames.toString();
  }
}
