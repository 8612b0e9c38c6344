package dev.pawl.sandbox.decode;

import static dev.pawl.sandbox.code.Instruction.FIRST_LOCAL;
import static dev.pawl.sandbox.code.Instruction.REGISTER_COUNT;
import static dev.pawl.sandbox.code.Instruction.ZERO;

import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.code.Instruction;
import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.code.ValueType;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The compile-time operand stack of one function: checks types and assigns registers.
 *
 * <p>Each height has its own temporary register. An operand may instead alias a constant's or a
 * local's register, so that {@code t.const} and {@code local.get} need no instruction.
 */
final class OperandStack {
  /** Only this many topmost operands may alias locals, which bounds the search for aliases. */
  private static final int ALIAS_WINDOW = 16;

  private static final ValueType[] TYPES = ValueType.values();

  private final BinaryReader reader;
  private final CodeBuffer code;
  private final WorkBudget budget;
  private final int firstTemporary;
  private final Map<Long, Integer> constantRegisters = new HashMap<>(Map.of(0L, ZERO));
  private long[] constants = {0};
  private byte[] typeOrdinals = new byte[8];
  private int[] registers = new int[8];
  private int height;
  private int blockHeight;
  private boolean isUnreachable;

  OperandStack(BinaryReader reader, CodeBuffer code, WorkBudget budget, int localCount) {
    this.reader = reader;
    this.code = code;
    this.budget = budget;
    this.firstTemporary = FIRST_LOCAL + localCount;
  }

  int getHeight() {
    return height;
  }

  int getTemporary(int atHeight) {
    return firstTemporary + atHeight;
  }

  /** Returns the values of the constant registers, from {@link Instruction#ZERO} downwards. */
  long[] getConstants() {
    return constants;
  }

  boolean isConstant(int register) {
    return register <= ZERO;
  }

  long getConstant(int register) {
    return constants[ZERO - register];
  }

  /** Returns the instruction that just computed the popped {@code register} for this use only. */
  long peekProducer(int register) {
    return register >= firstTemporary ? code.peekProducer(register) : CodeBuffer.NO_PRODUCER;
  }

  boolean isUnreachable() {
    return isUnreachable;
  }

  /** Sets the height below which the current block may not pop. */
  void setBlock(int blockHeight, boolean isUnreachable) {
    this.blockHeight = blockHeight;
    this.isUnreachable = isUnreachable;
  }

  void markUnreachable() {
    height = blockHeight;
    isUnreachable = true;
  }

  /** Pushes an operand in its own temporary register, and returns that register. */
  int push(ValueType type) throws InvalidModuleException {
    int register = getTemporary(height);
    pushAlias(type, register);
    return register;
  }

  void pushAll(List<ValueType> pushedTypes) throws InvalidModuleException {
    budget.charge(pushedTypes.size());
    for (ValueType type : pushedTypes) {
      push(type);
    }
  }

  void pushAlias(ValueType type, int register) throws InvalidModuleException {
    requireRegister(height + 1);
    if (height == registers.length) {
      typeOrdinals = Arrays.copyOf(typeOrdinals, height * 2);
      registers = Arrays.copyOf(registers, height * 2);
    }
    if (height >= ALIAS_WINDOW && !isConstant(registers[height - ALIAS_WINDOW])) {
      materialize(height - ALIAS_WINDOW);
    }
    typeOrdinals[height] = (byte) type.ordinal();
    registers[height++] = register;
  }

  void pushConstant(ValueType type, long bits) throws InvalidModuleException {
    Integer register = constantRegisters.get(bits);
    if (register == null && constants.length == FIRST_LOCAL) {
      code.emitProducer(Instruction.encode(Op.CONSTANT, push(type), 0, 0, 0));
      code.appendOperandWord(bits);
      return;
    }
    if (register == null) {
      register = ZERO - constants.length;
      constantRegisters.put(bits, register);
      constants = Arrays.copyOf(constants, constants.length + 1);
      constants[constants.length - 1] = bits;
    }
    pushAlias(type, register);
  }

  ValueType peekType() {
    return height > blockHeight ? TYPES[typeOrdinals[height - 1]] : ValueType.ANY;
  }

  /** Pops an operand and returns its register. */
  int pop(ValueType expected) throws InvalidModuleException {
    int register = peek(expected, 0);
    height = Math.max(height - 1, blockHeight);
    return register;
  }

  int[] popAll(List<ValueType> expected) throws InvalidModuleException {
    int[] popped = peekAll(expected);
    height = Math.max(height - popped.length, blockHeight);
    return popped;
  }

  int[] peekAll(List<ValueType> expected) throws InvalidModuleException {
    int[] peeked = new int[expected.size()];
    budget.charge(peeked.length);
    for (int i = 0; i < peeked.length; i++) {
      peeked[i] = peek(expected.get(i), peeked.length - 1 - i);
    }
    return peeked;
  }

  private int peek(ValueType expected, int depth) throws InvalidModuleException {
    int index = height - 1 - depth;
    if (index < blockHeight) {
      reader.require(isUnreachable, "type mismatch: an operand is missing");
      return ZERO;
    }
    ValueType actual = TYPES[typeOrdinals[index]];
    if (actual != expected && actual != ValueType.ANY && expected != ValueType.ANY) {
      throw reader.createError("type mismatch: expected " + expected + " but found " + actual);
    }
    return registers[index];
  }

  /** Copies operands that alias {@code localRegister}, which is about to change. */
  void detachLocal(int localRegister) throws InvalidModuleException {
    for (int i = Math.max(0, height - ALIAS_WINDOW); i < height; i++) {
      if (registers[i] == localRegister) {
        materialize(i);
      }
    }
  }

  /** Copies operands that alias any local, before code that runs conditionally or repeatedly. */
  void detachAllLocals() throws InvalidModuleException {
    for (int i = Math.max(0, height - ALIAS_WINDOW); i < height; i++) {
      if (!isConstant(registers[i])) {
        materialize(i);
      }
    }
  }

  /** Moves operands to the temporaries from {@code atHeight}, which is at or below their own. */
  void emitMoves(int[] sources, int atHeight) throws InvalidModuleException {
    requireRegister(atHeight + sources.length);
    for (int i = 0; i < sources.length; i++) {
      code.emitMove(getTemporary(atHeight + i), sources[i]);
    }
  }

  private void requireRegister(int atHeight) throws InvalidModuleException {
    if (getTemporary(atHeight) >= REGISTER_COUNT) {
      throw createFrameSizeError(reader);
    }
  }

  private void materialize(int index) throws InvalidModuleException {
    code.emitMove(getTemporary(index), registers[index]);
    registers[index] = getTemporary(index);
  }

  static InvalidModuleException createFrameSizeError(BinaryReader reader) {
    return reader.createError(
        "a function needs " + (REGISTER_COUNT - FIRST_LOCAL) + " or more locals and operands");
  }
}
