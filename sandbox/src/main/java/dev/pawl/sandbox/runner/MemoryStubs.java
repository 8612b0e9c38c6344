package dev.pawl.sandbox.runner;

import static dev.pawl.sandbox.machine.LinearMemory.BLOCK_BYTES;
import static dev.pawl.sandbox.machine.LinearMemory.BLOCK_SHIFT;
import static dev.pawl.sandbox.machine.LinearMemory.OVERHANG_BYTES;
import static dev.pawl.sandbox.x64.Operand.ofMemory;
import static dev.pawl.sandbox.x64.Operand.ofRegister;
import static dev.pawl.sandbox.x64.Register.R15;
import static dev.pawl.sandbox.x64.Register.R8;
import static dev.pawl.sandbox.x64.Register.R9;
import static dev.pawl.sandbox.x64.Register.RAX;
import static dev.pawl.sandbox.x64.Register.RBP;
import static dev.pawl.sandbox.x64.Register.RBX;
import static dev.pawl.sandbox.x64.Register.RCX;
import static dev.pawl.sandbox.x64.Register.RDI;
import static dev.pawl.sandbox.x64.Register.RDX;
import static dev.pawl.sandbox.x64.Register.RSI;

import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.graph.Check;
import dev.pawl.sandbox.machine.Machine;
import dev.pawl.sandbox.x64.Alu;
import dev.pawl.sandbox.x64.Assembler;
import dev.pawl.sandbox.x64.Condition;
import dev.pawl.sandbox.x64.Label;
import dev.pawl.sandbox.x64.Opcode;
import dev.pawl.sandbox.x64.Operand;
import dev.pawl.sandbox.x64.Shift;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Emits the stubs that map, clear, copy and fill the memory of a {@link GuestSpace}. */
final class MemoryStubs {
  private static final int VECTOR_BYTES = 32;
  private static final int HALF_BLOCK_BYTES = BLOCK_BYTES / 2;

  final Label touch = new Label();
  final Label copy = new Label();
  final Label fill = new Label();

  private final Assembler assembler;
  private final Label fallback;
  private final Label exit;
  private final Label mapBlock = new Label();

  MemoryStubs(Assembler assembler, Label fallback, Label exit) {
    this.assembler = assembler;
    this.fallback = fallback;
    this.exit = exit;
  }

  void emitStubs() {
    emitTouch();
    emitMapBlock();
    emitBulk(copy, /* isCopy= */ true);
    emitBulk(fill, /* isCopy= */ false);
  }

  /**
   * Zeroes all that the previous callback could write, and its shadow. Changes rax and rcx.
   *
   * @param emitBlockStep emits further code for each block, which may not change those registers
   */
  void emitClearMappedBlocks(Runnable emitBlockStep) {
    Label test = new Label();
    assembler.fillVector(0, false);
    assembler.load(true, RCX, HostContext.locate(HostContext.MAPPED_COUNT));
    assembler.jump(test);
    Label loop = assembler.bind(new Label());
    assembler.load(false, RAX, ofMemory(RBX, RCX, 2, HostContext.MAPPED_LIST));
    emitBlockStep.run();
    emitFill(RBP, RAX, 0, BLOCK_BYTES, 0);
    emitFill(RBX, RAX, 0, BLOCK_BYTES, 0);
    assembler.storeImmediate(true, ofMemory(RBX, RAX, BLOCK_BYTES), 0);
    assembler.bind(test);
    assembler.emitImmediate(Alu.SUB, true, ofRegister(RCX), 1);
    assembler.jumpIf(Condition.GREATER_OR_EQUAL, loop);
    assembler.storeImmediate(true, HostContext.locate(HostContext.MAPPED_COUNT), 0);
  }

  private void emitTouch() {
    int[] saved = {RAX, RDX, RSI, RDI};
    assembler.bind(touch);
    Arrays.stream(saved).forEach(assembler::push);
    // edi is the range's address, edx its size less 1, and ecx the offset of its last access.
    assembler.load(false, RDI, ofRegister(RAX));
    assembler.emit(Opcode.MOVZX_8, false, RDX, ofRegister(RCX));
    assembler.load(true, RAX, ofRegister(RCX));
    assembler.shift(Shift.SHR, true, RAX, 16);
    assembler.emit(Alu.ADD, true, RDI, ofRegister(RAX));
    assembler.shift(Shift.SHR, false, RCX, 8);
    assembler.emit(Opcode.MOVZX_8, false, RCX, ofRegister(RCX));
    emitBoundsCheck(RDI);
    assembler.emitImmediate(Alu.SUB, false, ofRegister(RDX), 1);
    // The range must end within the overhang of the last access's block.
    assembler.load(false, RAX, ofRegister(RDX));
    assembler.emit(Alu.SUB, false, RAX, ofRegister(RCX));
    assembler.emitImmediate(Alu.CMP, false, ofRegister(RAX), OVERHANG_BYTES);
    assembler.jumpIf(Condition.ABOVE_OR_EQUAL, fallback);
    // At earlier levels, an access that maps its own block also maps the block of its last byte.
    assembler.emit(Opcode.MOVZX_8, false, RAX, ofMemory(RBP, RDI, 0));
    assembler.emit(Alu.CMP, false, RAX, HostContext.locate(HostContext.MAPS_WHOLE_ACCESS));
    assembler.moveIf(Condition.ABOVE_OR_EQUAL, false, RDX, ofRegister(RCX));
    emitMapRange(RDI, 0);
    for (int index = saved.length - 1; index >= 0; index--) {
      assembler.pop(saved[index]);
    }
    assembler.loadImmediate(RCX, 0);
    assembler.emitReturn();
  }

  /** Falls back unless the {@code rdx} bytes at the address in {@code register} are in bounds. */
  private void emitBoundsCheck(int register) {
    assembler.emit(Opcode.LEA, true, RAX, ofMemory(register, RDX, 0));
    assembler.emit(Alu.CMP, true, RAX, HostContext.locate(HostContext.MEMORY_BYTES));
    assembler.jumpIf(Condition.ABOVE, fallback);
  }

  /** Maps the blocks of {@code register} and of {@code register + rdx + lastOffset}. */
  private void emitMapRange(int register, int lastOffset) {
    for (Operand address : List.of(ofMemory(register, 0), ofMemory(register, RDX, lastOffset))) {
      Label isMapped = new Label();
      assembler.emit(Opcode.LEA, false, RAX, address);
      assembler.compareByte(ofMemory(RBP, RAX, 0), 0);
      assembler.jumpIf(Condition.NOT_EQUAL, isMapped);
      assembler.call(mapBlock);
      assembler.bind(isMapped);
    }
  }

  /**
   * Does what {@link GuestSpace#mapBlock} does, for the address in eax. Changes rax, rcx and rsi.
   */
  private void emitMapBlock() {
    Label uncached = new Label();
    Label shadow = new Label();
    assembler.bind(mapBlock);
    assembler.emitImmediate(Alu.AND, false, ofRegister(RAX), -BLOCK_BYTES);
    assembler.load(false, RCX, ofRegister(RAX));
    assembler.shift(Shift.SHR, false, RCX, BLOCK_SHIFT);
    Operand blockCount = HostContext.locate(HostContext.IMAGE_BLOCK_COUNT);
    assembler.emit(Alu.SUB, false, RCX, HostContext.locate(HostContext.IMAGE_FIRST_BLOCK));
    assembler.emit(Alu.CMP, false, RCX, blockCount);
    assembler.moveIf(Condition.ABOVE_OR_EQUAL, false, RCX, blockCount);
    assembler.load(true, RSI, HostContext.locate(HostContext.IMAGE_TABLE));
    assembler.load(false, RSI, ofMemory(RSI, RCX, 2, 0));
    assembler.emitImmediate(Alu.CMP, false, ofRegister(RSI), ImageCache.UNCACHED_ENTRY);
    assembler.jumpIf(Condition.EQUAL, uncached);
    assembler.jumpIf(Condition.BELOW, shadow);
    emitCopyImage();

    assembler.bind(shadow);
    assembler.emitImmediate(Alu.SUB, true, ofRegister(R15), GuestSpace.WORDS_PER_BLOCK);
    assembler.load(true, RCX, HostContext.locate(HostContext.MAPPED_COUNT));
    assembler.store(false, ofMemory(RBX, RCX, 2, HostContext.MAPPED_LIST), RAX);
    assembler.emitImmediate(Alu.ADD, true, HostContext.locate(HostContext.MAPPED_COUNT), 1);
    emitMarkShadow();
    assembler.clearVectors(/* includesLowerHalves= */ false);
    assembler.emitReturn();

    assembler.bind(uncached);
    assembler.loadImmediate(RCX, Stubs.MISSED_BLOCK);
    assembler.jump(exit);
  }

  /** A mapped neighbor has initialized the 8 bytes after it, and they may have changed since. */
  private void emitCopyImage() {
    assembler.shift(Shift.SHL, true, RSI, ImageCache.ENTRY_SHIFT);
    assembler.loadImmediate(RCX, Region.IMAGES.getAddress());
    assembler.emit(Alu.ADD, true, RSI, ofRegister(RCX));
    assembler.load(true, RCX, ofMemory(RSI, BLOCK_BYTES));
    assembler.compareByte(ofMemory(RBP, RAX, BLOCK_BYTES), 0);
    assembler.moveIf(Condition.NOT_EQUAL, true, RCX, ofMemory(RBX, RAX, BLOCK_BYTES));
    assembler.store(true, ofMemory(RBX, RAX, BLOCK_BYTES), RCX);
    assembler.load(true, RCX, ofMemory(RSI, 0));
    assembler.compareByte(ofMemory(RBP, RAX, -1), 0);
    assembler.moveIf(Condition.NOT_EQUAL, true, RCX, ofMemory(RBX, RAX, 0));
    for (int offset = 0; offset < BLOCK_BYTES; offset += VECTOR_BYTES) {
      assembler.loadVector(VECTOR_BYTES, 0, ofMemory(RSI, offset));
      assembler.storeVector(VECTOR_BYTES, ofMemory(RBX, RAX, offset), 0);
    }
    assembler.store(true, ofMemory(RBX, RAX, 0), RCX);
  }

  /** Has no branch, since whether a neighbor is mapped is unpredictable. */
  private void emitMarkShadow() {
    assembler.emit(Opcode.LEA, true, RCX, ofMemory(RAX, -HALF_BLOCK_BYTES));
    assembler.compareByte(ofMemory(RBP, RAX, -1), 0);
    assembler.moveIf(Condition.EQUAL, true, RCX, ofRegister(RAX));
    assembler.fillVector(0, true);
    emitFill(RBP, RCX, 0, HALF_BLOCK_BYTES, 0);
    emitFill(RBP, RAX, 0, HALF_BLOCK_BYTES, 0);
    assembler.loadImmediate(RCX, 0);
    assembler.loadImmediate(RSI, HALF_BLOCK_BYTES);
    assembler.compareByte(ofMemory(RBP, RAX, BLOCK_BYTES), 0);
    assembler.moveIf(Condition.EQUAL, false, RCX, ofRegister(RSI));
    for (int offset = 0; offset < HALF_BLOCK_BYTES; offset += VECTOR_BYTES) {
      assembler.loadVector(
          VECTOR_BYTES, 0, ofMemory(RBX, RCX, HostContext.SHADOW_PATTERNS + offset));
      assembler.storeVector(VECTOR_BYTES, ofMemory(RBP, RAX, HALF_BLOCK_BYTES + offset), 0);
    }
  }

  private void emitFill(int base, int index, int startOffset, int endOffset, int vector) {
    for (int offset = startOffset; offset < endOffset; offset += VECTOR_BYTES) {
      assembler.storeVector(VECTOR_BYTES, ofMemory(base, index, offset), vector);
    }
  }

  /**
   * edi is the destination, esi the source or the value, and edx the length. Java takes long
   * ranges.
   */
  private void emitBulk(Label entry, boolean isCopy) {
    Label unchecked = new Label();
    Label checked = new Label();
    Label end = new Label();
    Label tooLong = new Label();
    assembler.bind(entry);
    IntStream.of(RDI, RSI, RDX).forEach(it -> assembler.load(false, it, ofRegister(it)));
    assembler.emit(Opcode.MOVZX_8, false, RAX, ofMemory(RBP, RDI, 0));
    if (isCopy) {
      assembler.emit(Opcode.MOVZX_8, false, RCX, ofMemory(RBP, RSI, 0));
      assembler.emit(Alu.CMP, false, RCX, ofRegister(RAX));
      assembler.moveIf(Condition.BELOW, false, RAX, ofRegister(RCX));
    }
    assembler.emit(Opcode.LEA, false, RCX, ofMemory(RDX, -1));
    assembler.emit(Alu.CMP, false, RCX, ofRegister(RAX));
    assembler.jumpIf(Condition.ABOVE_OR_EQUAL, unchecked);

    assembler.bind(checked);
    // Keeps the length small even if that branch is mispredicted.
    assembler.emit(Opcode.MOVZX_8, false, RDX, ofRegister(RDX));
    assembler.load(false, RAX, ofRegister(RDX));
    assembler.shift(Shift.SHR, false, RAX, Integer.numberOfTrailingZeros(Machine.BYTES_PER_WORD));
    for (int rangeCount = isCopy ? 2 : 1; rangeCount > 0; rangeCount--) {
      assembler.emit(Alu.SUB, true, R15, ofRegister(RAX));
    }
    emitShortRange(isCopy);

    assembler.bind(unchecked);
    assembler.emitImmediate(Alu.CMP, false, ofRegister(RDX), Check.MAX_BYTES);
    assembler.jumpIf(Condition.ABOVE, tooLong);
    emitBoundsCheck(RDI);
    if (isCopy) {
      emitBoundsCheck(RSI);
    }
    assembler.emit(Opcode.TEST, false, RDX, ofRegister(RDX));
    assembler.jumpIf(Condition.EQUAL, end);
    assembler.load(false, R8, ofRegister(RSI));
    emitMapRange(RDI, -1);
    if (isCopy) {
      emitMapRange(R8, -1);
    }
    assembler.load(false, RSI, ofRegister(R8));
    assembler.loadImmediate(RCX, 0);
    assembler.jump(checked);
    assembler.bind(end);
    assembler.emitReturn();

    assembler.bind(tooLong);
    assembler.loadImmediate(RCX, isCopy ? Op.MEMORY_COPY : Op.MEMORY_FILL);
    assembler.jump(exit);
  }

  /** Handles 1 to 255 bytes as a head and a tail that may overlap. All loads precede all stores. */
  private void emitShortRange(boolean isCopy) {
    if (!isCopy) {
      assembler.emit(Opcode.MOVZX_8, false, RSI, ofRegister(RSI));
      assembler.loadImmediate(RAX, 0x0101_0101_0101_0101L);
      assembler.emit(Opcode.IMUL, true, RAX, ofRegister(RSI));
      assembler.load(true, RCX, ofRegister(RAX));
    }
    assembler.emit(Opcode.LEA, true, R8, ofMemory(RSI, RDX, 0));
    assembler.emit(Opcode.LEA, true, R9, ofMemory(RDI, RDX, 0));
    for (int partBytes = 1; partBytes <= 128; partBytes *= 2) {
      Label isLonger = new Label();
      if (partBytes < 128) {
        assembler.emitImmediate(Alu.CMP, false, ofRegister(RDX), 2 * partBytes);
        assembler.jumpIf(Condition.ABOVE, isLonger);
      }
      if (partBytes <= Long.BYTES) {
        emitScalarParts(isCopy, partBytes);
      } else {
        emitVectorParts(isCopy, partBytes);
      }
      assembler.emitReturn();
      assembler.bind(isLonger);
    }
  }

  private void emitScalarParts(boolean isCopy, int partBytes) {
    boolean isWide = partBytes == Long.BYTES;
    if (isCopy) {
      Opcode load = partBytes == 1 ? Opcode.MOVZX_8 : partBytes == 2 ? Opcode.MOVZX_16 : Opcode.MOV;
      assembler.emit(load, isWide, RAX, ofMemory(RBX, RSI, 0));
      assembler.emit(load, isWide, RCX, ofMemory(RBX, R8, -partBytes));
    }
    Opcode store =
        partBytes == 1
            ? Opcode.MOV_STORE_8
            : partBytes == 2 ? Opcode.MOV_STORE_16 : Opcode.MOV_STORE;
    assembler.emit(store, isWide, RAX, ofMemory(RBX, RDI, 0));
    assembler.emit(store, isWide, RCX, ofMemory(RBX, R9, -partBytes));
  }

  private void emitVectorParts(boolean isCopy, int partBytes) {
    int unitBytes = Math.min(partBytes, VECTOR_BYTES);
    int unitCount = partBytes / unitBytes;
    if (!isCopy) {
      assembler.broadcastByte(0, RSI);
    }
    for (int unit = 0; isCopy && unit < unitCount; unit++) {
      assembler.loadVector(unitBytes, 2 * unit, ofMemory(RBX, RSI, unit * unitBytes));
      assembler.loadVector(
          unitBytes, 2 * unit + 1, ofMemory(RBX, R8, unit * unitBytes - partBytes));
    }
    for (int unit = 0; unit < unitCount; unit++) {
      Operand tail = ofMemory(RBX, R9, unit * unitBytes - partBytes);
      assembler.storeVector(unitBytes, ofMemory(RBX, RDI, unit * unitBytes), isCopy ? 2 * unit : 0);
      assembler.storeVector(unitBytes, tail, isCopy ? 2 * unit + 1 : 0);
    }
    assembler.clearVectors(/* includesLowerHalves= */ false);
  }
}
