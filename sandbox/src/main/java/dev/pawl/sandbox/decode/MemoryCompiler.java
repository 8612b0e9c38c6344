package dev.pawl.sandbox.decode;

import static dev.pawl.sandbox.code.Instruction.MAX_IMMEDIATE;
import static dev.pawl.sandbox.code.Instruction.ZERO;
import static dev.pawl.sandbox.code.Instruction.encode;
import static dev.pawl.sandbox.code.Instruction.encodeImmediate;
import static dev.pawl.sandbox.code.ValueType.F32;
import static dev.pawl.sandbox.code.ValueType.F64;
import static dev.pawl.sandbox.code.ValueType.I32;
import static dev.pawl.sandbox.code.ValueType.I64;

import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.code.Instruction;
import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.code.Superinstructions;
import dev.pawl.sandbox.code.ValueType;
import java.util.List;

/** Validates and compiles the memory instructions of one function. */
final class MemoryCompiler {
  static final int FIRST_ACCESS_OPCODE = 0x28;
  static final int LAST_ACCESS_OPCODE = 0x3E;

  private record Access(ValueType type, int op) {}

  /** The loads and stores, in opcode order. */
  private static final List<Access> ACCESSES =
      List.of(
          new Access(I32, Op.LOAD_32_S),
          new Access(I64, Op.LOAD_64),
          new Access(F32, Op.LOAD_32_S),
          new Access(F64, Op.LOAD_64),
          new Access(I32, Op.LOAD_8_S),
          new Access(I32, Op.LOAD_8_U),
          new Access(I32, Op.LOAD_16_S),
          new Access(I32, Op.LOAD_16_U),
          new Access(I64, Op.LOAD_8_S),
          new Access(I64, Op.LOAD_8_U),
          new Access(I64, Op.LOAD_16_S),
          new Access(I64, Op.LOAD_16_U),
          new Access(I64, Op.LOAD_32_S),
          new Access(I64, Op.LOAD_32_U),
          new Access(I32, Op.STORE_32),
          new Access(I64, Op.STORE_64),
          new Access(F32, Op.STORE_32),
          new Access(F64, Op.STORE_64),
          new Access(I32, Op.STORE_8),
          new Access(I32, Op.STORE_16),
          new Access(I64, Op.STORE_8),
          new Access(I64, Op.STORE_16),
          new Access(I64, Op.STORE_32));

  private final ModuleDefinition module;
  private final BinaryReader reader;
  private final CodeBuffer code;
  private final OperandStack stack;

  MemoryCompiler(
      ModuleDefinition module, BinaryReader reader, CodeBuffer code, OperandStack stack) {
    this.module = module;
    this.reader = reader;
    this.code = code;
    this.stack = stack;
  }

  void compileAccess(int opcode) throws InvalidModuleException {
    Access access = ACCESSES.get(opcode - FIRST_ACCESS_OPCODE);
    module.requireMemory(reader);
    reader.require(
        reader.readUnsigned32() <= Integer.numberOfTrailingZeros(Op.getAccessBytes(access.op())),
        "alignment is larger than natural");
    long offset = reader.readUnsigned32();
    if (access.op() >= Op.STORE_8) {
      int value = stack.pop(access.type());
      emitStore(popAddress(access.op(), offset), value);
    } else {
      long load = popAddress(access.op(), offset);
      code.emitProducer(Instruction.withA(load, stack.push(access.type())));
    }
  }

  private void emitStore(long store, int value) throws InvalidModuleException {
    long producer = stack.peekProducer(value);
    int updateOp = Superinstructions.selectUpdateOp(producer, store);
    if (updateOp == Superinstructions.NONE) {
      code.emit(Instruction.withA(store, value));
    } else {
      code.removeProducer();
      code.emit(Instruction.withOp(producer, updateOp));
    }
  }

  /** Pops a base address and returns {@code op} with its address operands filled in. */
  private long popAddress(int op, long offset) throws InvalidModuleException {
    int base = stack.pop(I32);
    if (stack.isConstant(base)) {
      // Static variables share one constant register for each 64 KiB.
      long address = Integer.toUnsignedLong((int) stack.getConstant(base)) + offset;
      address = Math.min(address, 0xFFFF_FFFFL);
      stack.pushConstant(I32, (int) address & ~MAX_IMMEDIATE);
      return encodeImmediate(op, 0, stack.pop(I32), (int) address & MAX_IMMEDIATE, ZERO);
    }
    if (offset > MAX_IMMEDIATE) {
      stack.pushAlias(I32, base);
      stack.push(ValueType.ANY); // Reserves the register of a store's value.
      stack.pushConstant(I32, (int) offset & ~MAX_IMMEDIATE);
      int highOffset = stack.popAll(List.of(I32, I32, I32))[2];
      int sum = stack.getTemporary(stack.getHeight());
      code.emit(encode(Op.ADD_OFFSET, sum, base, highOffset, 0));
      return encodeImmediate(op, 0, sum, (int) offset & MAX_IMMEDIATE, ZERO);
    }
    long producer = stack.peekProducer(base);
    int index = Instruction.getC(producer);
    if (Instruction.getOp(producer) == Op.I32_ADD && index <= Instruction.MAX_D) {
      code.removeProducer();
      return encodeImmediate(op, 0, Instruction.getB(producer), (int) offset, index);
    }
    return encodeImmediate(op, 0, base, (int) offset, ZERO);
  }

  void compileSize() throws InvalidModuleException {
    readMemoryIndex();
    code.emitProducer(encode(Op.MEMORY_SIZE, stack.push(I32), 0, 0, 0));
  }

  void compileGrow() throws InvalidModuleException {
    readMemoryIndex();
    int pageCount = stack.pop(I32);
    code.emitProducer(encode(Op.MEMORY_GROW, stack.push(I32), pageCount, 0, 0));
  }

  void compileCopy() throws InvalidModuleException {
    readMemoryIndex();
    compileBulk(Op.MEMORY_COPY);
  }

  void compileFill() throws InvalidModuleException {
    compileBulk(Op.MEMORY_FILL);
  }

  void compileInit() throws InvalidModuleException {
    int segment = readDataIndex();
    compileBulk(Op.MEMORY_INIT);
    code.appendOperandWord(segment);
  }

  /** A segment's length is a hidden global, so dropping it is undone with the other globals. */
  void compileDataDrop() throws InvalidModuleException {
    int slot = module.mutableGlobalCount + readDataIndex();
    code.emit(encodeImmediate(Op.GLOBAL_SET, 0, ZERO, slot, 0));
  }

  private void compileBulk(int op) throws InvalidModuleException {
    readMemoryIndex();
    int[] operands = stack.popAll(List.of(I32, I32, I32));
    code.emit(encode(op, operands[2], operands[0], operands[1], 0));
  }

  private int readDataIndex() throws InvalidModuleException {
    reader.require(
        module.declaredDataCount != ModuleDefinition.ABSENT, "data count section required");
    return reader.readIndex(module.declaredDataCount, "data segment");
  }

  private void readMemoryIndex() throws InvalidModuleException {
    module.requireMemory(reader);
    reader.require(reader.readByte() == 0, "zero byte expected");
  }
}
