package dev.pawl.sandbox.x64;

import static dev.pawl.sandbox.x64.Operand.ofRegister;
import static dev.pawl.sandbox.x64.Register.R8;
import static dev.pawl.sandbox.x64.Register.RAX;
import static dev.pawl.sandbox.x64.Register.RBP;
import static dev.pawl.sandbox.x64.Register.RDX;
import static dev.pawl.sandbox.x64.Register.RSP;

/** Appends instructions to a section. {@code isWide} selects operands of 64 rather than 32 bits. */
public final class Assembler {
  private static final int REX = 0x40;

  private Section section;

  public Assembler(Section section) {
    this.section = section;
  }

  public void setSection(Section section) {
    this.section = section;
  }

  public Label bind(Label label) {
    return section.bind(label);
  }

  public void emit(Opcode opcode, boolean isWide, int register, Operand operand) {
    boolean needsRex =
        switch (opcode) {
          case MOV_STORE_8 -> register >= RSP;
          case MOVSX_8, MOVZX_8 -> needsRexAsByte(operand);
          default -> false;
        };
    encode(opcode.prefix, opcode.code, isWide, needsRex, register, operand);
  }

  public void emit(Opcode opcode, int register, Operand operand, int immediateByte) {
    emit(opcode, false, register, operand);
    section.addByte(immediateByte);
  }

  public void emit(Alu operation, boolean isWide, int register, Operand operand) {
    encode(operation.ordinal() << 3 | 3, isWide, register, operand);
  }

  public void emitImmediate(Alu operation, boolean isWide, Operand operand, int value) {
    boolean isShort = value == (byte) value;
    encode(isShort ? 0x83 : 0x81, isWide, operation.ordinal(), operand);
    addImmediate(value, isShort ? 1 : Integer.BYTES);
  }

  public void load(boolean isWide, int register, Operand source) {
    emit(Opcode.MOV, isWide, register, source);
  }

  public void store(boolean isWide, Operand destination, int register) {
    emit(Opcode.MOV_STORE, isWide, register, destination);
  }

  /** Changes the flags if {@code value} is 0. */
  public void loadImmediate(int register, long value) {
    if (value == 0) {
      emit(Alu.XOR, false, register, ofRegister(register));
    } else if (value < 0 && value == (int) value) {
      storeImmediate(true, ofRegister(register), (int) value);
    } else {
      boolean isWide = value >>> Integer.SIZE != 0;
      encodeShort(0xB8, isWide, register);
      addImmediate(value, isWide ? Long.BYTES : Integer.BYTES);
    }
  }

  public void storeImmediate(boolean isWide, Operand destination, int value) {
    encode(0xC7, isWide, 0, destination);
    addImmediate(value, Integer.BYTES);
  }

  public void storeByte(Operand destination, int value) {
    encode(0xC6, false, 0, destination);
    section.addByte(value);
  }

  public void loadAddress(int register, Label target) {
    section.addByte(REX | 8 | (register >> 3) << 2);
    section.addByte(0x8D);
    section.addByte((register & 7) << 3 | 5);
    section.addDistance(target, null);
  }

  /** Emits {@code prefetcht1}, which never faults. */
  public void prefetch(Operand memory) {
    encode(0x0F18, false, 2, memory);
  }

  public void compareByte(Operand memory, int value) {
    encode(0x80, false, Alu.CMP.ordinal(), memory);
    section.addByte(value);
  }

  /** Sets only the zero flag reliably. */
  public void testImmediate(boolean isWide, Operand operand, int mask) {
    if (mask >>> Byte.SIZE == 0) {
      encode(0, 0xF6, false, needsRexAsByte(operand), 0, operand);
      section.addByte(mask);
    } else {
      encode(0xF7, isWide, 0, operand);
      addImmediate(mask, Integer.BYTES);
    }
  }

  public void multiplyImmediate(boolean isWide, int register, Operand source, int value) {
    boolean isShort = value == (byte) value;
    encode(isShort ? 0x6B : 0x69, isWide, register, source);
    addImmediate(value, isShort ? 1 : Integer.BYTES);
  }

  public void shift(Shift kind, boolean isWide, int register, int count) {
    encode(0xC1, isWide, kind.extension, ofRegister(register));
    section.addByte(count);
  }

  public void shiftByCl(Shift kind, boolean isWide, int register) {
    encode(0xD3, isWide, kind.extension, ofRegister(register));
  }

  public void negate(boolean isWide, int register) {
    encode(0xF7, isWide, 3, ofRegister(register));
  }

  /** Extends {@code rax} to {@code rdx}, and divides by {@code register}. */
  public void divide(boolean isSigned, boolean isWide, int register) {
    if (isSigned) {
      encodeShort(0x99, isWide, 0);
    } else {
      loadImmediate(RDX, 0);
    }
    encode(0xF7, isWide, isSigned ? 7 : 6, ofRegister(register));
  }

  public void moveIf(Condition condition, boolean isWide, int register, Operand source) {
    encode(0x0F40 | condition.ordinal(), isWide, register, source);
  }

  public void setAlIf(Condition condition) {
    encode(0x0F90 | condition.ordinal(), false, 0, ofRegister(RAX));
  }

  public void jump(Label target) {
    section.addJump(null, target);
  }

  public void jumpIf(Condition condition, Label target) {
    section.addJump(condition, target);
  }

  public void jumpIndirect(Operand target) {
    encode(0xFF, false, 4, target);
  }

  public void call(Label target) {
    section.addByte(0xE8);
    section.addDistance(target, null);
  }

  public void callIndirect(Operand target) {
    encode(0xFF, false, 2, target);
  }

  public void emitReturn() {
    section.addByte(0xC3);
  }

  public void push(int register) {
    encodeShort(0x50, false, register);
  }

  public void pop(int register) {
    encodeShort(0x58, false, register);
  }

  /** Emits {@code vmovdqu} of 16 or 32 bytes. */
  public void loadVector(int byteCount, int vector, Operand memory) {
    encodeVex(2, 0x6F, byteCount == 32, vector, 0, memory);
  }

  public void storeVector(int byteCount, Operand memory, int vector) {
    encodeVex(2, 0x7F, byteCount == 32, vector, 0, memory);
  }

  /** Sets all 256 bits of {@code vector} to one, or to zero. */
  public void fillVector(int vector, boolean bit) {
    encodeVex(1, bit ? 0x76 : 0xEF, true, vector, vector, ofRegister(vector));
  }

  /** Copies the lowest byte of {@code register} to all bytes of {@code vector}. */
  public void broadcastByte(int vector, int register) {
    encodeVex(1, 0x6E, false, vector, 0, ofRegister(register));
    encodeVex(1, 0x3878, true, vector, 0, ofRegister(vector));
  }

  /** Emits {@code vzeroall}, or {@code vzeroupper}. */
  public void clearVectors(boolean includesLowerHalves) {
    addImmediate(includesLowerHalves ? 0x77FCC5 : 0x77F8C5, 3);
  }

  /** Without a prefix, the numbers of {@code spl} to {@code dil} mean {@code ah} to {@code bh}. */
  private static boolean needsRexAsByte(Operand operand) {
    return operand.isRegister() && operand.base() >= RSP;
  }

  private void addImmediate(long value, int byteCount) {
    for (int index = 0; index < byteCount; index++) {
      section.addByte((int) (value >> (Byte.SIZE * index)));
    }
  }

  /** Encodes an instruction that has its register in the opcode. */
  private void encodeShort(int opcode, boolean isWide, int register) {
    if (isWide || register >= R8) {
      section.addByte(REX | (isWide ? 8 : 0) | register >> 3);
    }
    section.addByte(opcode | (register & 7));
  }

  private void encode(int opcode, boolean isWide, int register, Operand operand) {
    encode(0, opcode, isWide, false, register, operand);
  }

  /** {@code opcode} has up to three bytes, and {@code register} may be its extension. */
  private void encode(
      int prefix, int opcode, boolean isWide, boolean needsRex, int register, Operand operand) {
    if (prefix != 0) {
      section.addByte(prefix);
    }
    int rexBits = (isWide ? 8 : 0) | getExtensionBits(register, operand);
    if (rexBits != 0 || needsRex) {
      section.addByte(REX | rexBits);
    }
    for (int shift = opcode > 0xFFFF ? 16 : opcode > 0xFF ? 8 : 0; shift >= 0; shift -= 8) {
      section.addByte(opcode >> shift);
    }
    encodeOperands(register, operand);
  }

  /** {@code opcode} follows {@code 0F}, and may start with {@code 38}. */
  private void encodeVex(
      int prefixCode, int opcode, boolean is256Bits, int register, int source, Operand operand) {
    section.addByte(0xC4);
    section.addByte((~getExtensionBits(register, operand) & 7) << 5 | (opcode > 0xFF ? 2 : 1));
    section.addByte((~source & 15) << 3 | (is256Bits ? 4 : 0) | prefixCode);
    section.addByte(opcode);
    encodeOperands(register, operand);
  }

  private static int getExtensionBits(int register, Operand operand) {
    return (register >> 3) << 2 | (operand.index() >= R8 ? 2 : 0) | operand.base() >> 3;
  }

  private void encodeOperands(int register, Operand operand) {
    int registerBits = (register & 7) << 3;
    int base = operand.base() & 7;
    if (operand.isRegister()) {
      section.addByte(0xC0 | registerBits | base);
      return;
    }
    int displacement = operand.displacement();
    int mode = displacement == 0 && base != RBP ? 0 : displacement == (byte) displacement ? 1 : 2;
    if (operand.index() != Register.NONE || base == RSP) {
      int index = operand.index() == Register.NONE ? RSP : operand.index() & 7;
      section.addByte(mode << 6 | registerBits | RSP);
      section.addByte(operand.scale() << 6 | index << 3 | base);
    } else {
      section.addByte(mode << 6 | registerBits | base);
    }
    addImmediate(displacement, mode == 2 ? Integer.BYTES : mode);
  }
}
