package dev.pawl.sandbox.compiler;

import static dev.pawl.sandbox.x64.Register.R8;
import static dev.pawl.sandbox.x64.Register.R9;
import static dev.pawl.sandbox.x64.Register.RDI;
import static dev.pawl.sandbox.x64.Register.RDX;
import static dev.pawl.sandbox.x64.Register.RSI;

import dev.pawl.sandbox.code.FunctionType;
import dev.pawl.sandbox.graph.CompilerBudget;
import dev.pawl.sandbox.interpreter.CompiledModule;
import java.util.List;

/**
 * The part of the context that a module's code uses, below address 0 of its memory: three
 * constants, then its globals, then its arguments. All offsets are relative to {@code rbx}.
 *
 * @param argumentCount the slots for arguments beyond the registers, further results, and exits
 */
public record ContextLayout(int globalCount, int argumentCount) {
  public static final int STACK_LIMIT = -8;
  public static final int CANONICAL_NAN_64 = -16;
  public static final int CANONICAL_NAN_32 = -24;
  public static final int MAX_SLOT_COUNT = 8192;

  /** Calls may use this much of the stack. It implies the interpreter's limits on calls. */
  public static final int STACK_BUDGET_BYTES = 60_000;

  /** The registers of a function's first arguments. Its first result is in {@code rax}. */
  public static final List<Integer> ARGUMENT_REGISTERS = List.of(RDI, RSI, RDX, R8, R9);

  /** The argument in which an exit leaves its result. */
  public static final int EXIT_RESULT_INDEX = 2;

  /**
   * Enough for any WASI function, and to overwrite the 128 bytes that a stub may read
   * speculatively.
   */
  private static final int MIN_ARGUMENT_COUNT = 13;

  public static ContextLayout of(CompiledModule module) {
    int argumentCount = MIN_ARGUMENT_COUNT;
    for (FunctionType type : module.types().functions()) {
      argumentCount =
          Math.max(argumentCount, Math.max(type.parameters().size(), type.results().size()));
    }
    if (module.globals().length + argumentCount > MAX_SLOT_COUNT) {
      throw new CompilerBudget.ExceededException("globals");
    }
    return new ContextLayout(module.globals().length, argumentCount);
  }

  public static int getGlobalOffset(int slot) {
    return CANONICAL_NAN_32 - Long.BYTES * (slot + 1);
  }

  /** Returns what {@code ecx} holds when the code leaves an instruction to Java. */
  public static int encodeExit(int op, int operandD) {
    return op | operandD << Byte.SIZE;
  }

  public int getArgumentOffset(int index) {
    return getGlobalOffset(getSlotCount() - 1 - index);
  }

  int getSlotCount() {
    return globalCount + argumentCount;
  }
}
