package dev.pawl.sandbox.decode;

import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.code.Instruction;
import dev.pawl.sandbox.code.Op;
import java.nio.LongBuffer;
import java.util.Arrays;

/** Collects one function's register code and resolves its jumps, on the loading thread. */
final class CodeBuffer {
  /** What {@link #peekProducer} returns when there is no producer. Its opcode is unassigned. */
  static final long NO_PRODUCER = -1;

  private static final int NONE = -1;

  /** A jump target. Until it is bound, its jumps form a list through their distances. */
  static final class Label {
    private int target = NONE;
    private int lastJump = NONE;
  }

  private final WorkBudget budget;
  private long[] words = new long[16];
  private int size;

  /** The last instruction, if it writes register {@code a} and no label follows it. */
  private int producerIndex = NONE;

  CodeBuffer(WorkBudget budget) {
    this.budget = budget;
  }

  LongBuffer getWords() {
    return LongBuffer.wrap(words, 0, size);
  }

  /** Appends an instruction that must stay as it is. */
  void emit(long word) throws InvalidModuleException {
    appendOperandWord(word);
    producerIndex = NONE;
  }

  /** Appends an instruction whose only use of register {@code a} is to write its result. */
  void emitProducer(long word) throws InvalidModuleException {
    producerIndex = size;
    appendOperandWord(word);
  }

  /** Appends a word that belongs to the last instruction. */
  void appendOperandWord(long word) throws InvalidModuleException {
    budget.chargeBytes(Long.BYTES);
    if (size == Instruction.MAX_DISTANCE) {
      throw new InvalidModuleException("a function compiles to more than " + size + " words");
    }
    if (size == words.length) {
      words = Arrays.copyOf(words, size + size / 2);
    }
    words[size++] = word;
  }

  void emitMove(int destination, int source) throws InvalidModuleException {
    if (destination == source) {
      return;
    }
    long last = peekLastProducer();
    if (Instruction.getOp(last) == Op.MOVE && source <= Instruction.MAX_D) {
      removeProducer();
      emit(
          Instruction.encode(
              Op.MOVE_PAIR, Instruction.getA(last), Instruction.getB(last), destination, source));
    } else {
      emitProducer(Instruction.encode(Op.MOVE, destination, source, 0, 0));
    }
  }

  private long peekLastProducer() {
    return producerIndex == NONE ? NO_PRODUCER : words[producerIndex];
  }

  /** Returns the last instruction if all paths run it to write {@code register}. */
  long peekProducer(int register) {
    boolean matches = producerIndex != NONE && Instruction.getA(words[producerIndex]) == register;
    return matches ? words[producerIndex] : NO_PRODUCER;
  }

  /** Removes the instruction that {@link #peekProducer} returned, to fuse it with its consumer. */
  void removeProducer() {
    budget.releaseBytes((long) Long.BYTES * (size - producerIndex));
    size = producerIndex;
    producerIndex = NONE;
  }

  /** Makes the instruction that {@link #peekProducer} returned write {@code register} instead. */
  void redirectProducer(int register) {
    words[producerIndex] = Instruction.withA(words[producerIndex], register);
  }

  void emitJump(long jump, Label label) throws InvalidModuleException {
    long last = peekLastProducer();
    if (jump == Op.JUMP && Instruction.getOp(last) == Op.MOVE) {
      removeProducer();
      jump = Instruction.encode(Op.MOVE_JUMP, 0, Instruction.getB(last), Instruction.getA(last), 0);
    }
    if (label.target == NONE) {
      emit(Instruction.withDistance(jump, label.lastJump));
      label.lastJump = size - 1;
    } else {
      emit(Instruction.withDistance(jump, label.target - size - 1));
    }
  }

  void bind(Label label) {
    label.target = size;
    producerIndex = NONE;
    for (int jump = label.lastJump; jump != NONE; ) {
      int previousJump = Instruction.getDistance(words[jump]);
      words[jump] = Instruction.withDistance(words[jump], size - jump - 1);
      jump = previousJump;
    }
  }
}
