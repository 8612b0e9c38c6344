package dev.pawl.sandbox.verifier;

import dev.pawl.sandbox.verifier.MachineCode.Stub;
import org.jspecify.annotations.Nullable;

/**
 * An effect of an instruction that matters to the contract. Operands are {@link Location}s, and
 * targets are offsets in the code.
 */
sealed interface Operation {
  /** The target of a branch to {@link Stub#FALLBACK}. */
  int FALLBACK_TARGET = -1;

  /** Stores a value of which only the facts in {@code value} are known. */
  record Write(int location, Value value) implements Operation {}

  /** Changes the low 32 bits of a register, and keeps or clears the others. */
  record WriteLowBits(int register) implements Operation {}

  record WriteConstant(int register, long constant) implements Operation {}

  /** Copies {@code size} bytes, 4 or 8. */
  record Copy(int destination, int source, int size) implements Operation {}

  record ReadSlot(int location, int size) implements Operation {}

  /**
   * Accesses the linear memory from {@code start} to before {@code end}, relative to the register
   * {@code index}, which may be {@link Location#NONE}.
   */
  record Access(int index, int start, int end) implements Operation {}

  /** Adds slots to the frame, or removes them if {@code slotCount} is negative. */
  record ResizeFrame(int slotCount) implements Operation {}

  record CheckStack() implements Operation {}

  record Charge(int fuel) implements Operation {}

  record CallFunction() implements Operation {}

  record CallStub(Stub stub) implements Operation {}

  /** An operation that ends a basic block. */
  sealed interface Terminator extends Operation {}

  /** Continues at one of {@code targets}, or abandons the callback. */
  record Jump(int[] targets) implements Terminator {}

  /**
   * Continues at {@code target} or at the next operation. One of the two edges passes the fuel test
   * or proves {@code checkedAccess}, if the branch has either.
   */
  record Branch(
      int target, boolean passesIfTaken, boolean isFuelTest, @Nullable Access checkedAccess)
      implements Terminator {}

  /** Tests the fuel and returns. */
  record Return() implements Terminator {}

  /** Follows the last instruction. */
  record EndOfCode() implements Terminator {}
}
