package dev.pawl.sandbox.verifier;

import com.github.icedland.iced.x86.Instruction;
import com.github.icedland.iced.x86.MemorySize;
import com.github.icedland.iced.x86.Mnemonic;
import com.github.icedland.iced.x86.OpKind;
import com.github.icedland.iced.x86.Register;
import dev.pawl.sandbox.verifier.Operation.Access;
import dev.pawl.sandbox.verifier.Operation.Copy;
import dev.pawl.sandbox.verifier.Operation.ReadSlot;
import dev.pawl.sandbox.verifier.Operation.Write;
import dev.pawl.sandbox.verifier.Operation.WriteConstant;
import dev.pawl.sandbox.verifier.Operation.WriteLowBits;
import dev.pawl.sandbox.verifier.VerificationException.Rule;

/**
 * Translates the instructions that move and compute data. None has an implicit operand other than
 * the flags, and each writes at most its first operand.
 */
final class DataTranslator {
  private static final int FIRST_CONSTANT_DISPLACEMENT = -16;
  private static final int FIRST_SLOT_DISPLACEMENT = -32;

  /** What an instruction does to its first operand. */
  private enum Effect {
    READ,
    WRITE,
    READ_AND_WRITE,
    /** The same, but some operands or processors may leave the destination unwritten. */
    READ_AND_MAYBE_WRITE
  }

  private final InstructionWindow window;
  private final Program program;
  private final long minContextDisplacement;

  DataTranslator(InstructionWindow window, Program program, int contextSlotCount) {
    this.window = window;
    this.program = program;
    minContextDisplacement = FIRST_SLOT_DISPLACEMENT - 8L * (contextSlotCount - 1);
  }

  void translate(Instruction instruction) {
    Effect effect = getEffect(instruction);
    int destination = translateOperand(instruction, 0, effect != Effect.READ);
    int source = Location.NONE;
    for (int operand = 1; operand < instruction.getOpCount(); operand++) {
      source = translateOperand(instruction, operand, false);
      addRead(instruction, source);
    }
    if (effect != Effect.WRITE) {
      addRead(instruction, destination);
    }
    if (effect != Effect.READ && destination != Location.NONE) {
      program.add(createWrite(instruction, effect, destination, source));
    }
  }

  /** Returns the {@code size} bytes at the memory operand's index and displacement. */
  Access createAccess(Instruction instruction, int size) {
    long displacement = instruction.getMemoryDisplacement64();
    int index = instruction.getMemoryIndex();
    if (displacement < 0
        || displacement > Location.MAX_DISPLACEMENT
        || (index != Register.NONE && instruction.getMemoryIndexScale() != 1)) {
      throw window.createException(Rule.MEMORY_OPERAND);
    }
    return new Access(getLocation(index), (int) displacement, (int) displacement + size);
  }

  private Effect getEffect(Instruction instruction) {
    return switch (instruction.getMnemonic()) {
      case Mnemonic.CMP, Mnemonic.TEST, Mnemonic.UCOMISS, Mnemonic.UCOMISD -> Effect.READ;
      case Mnemonic.MOV, Mnemonic.MOVZX, Mnemonic.MOVSX, Mnemonic.MOVSXD, Mnemonic.LEA ->
          Effect.WRITE;
      case Mnemonic.SETO,
          Mnemonic.SETNO,
          Mnemonic.SETB,
          Mnemonic.SETAE,
          Mnemonic.SETE,
          Mnemonic.SETNE,
          Mnemonic.SETBE,
          Mnemonic.SETA,
          Mnemonic.SETS,
          Mnemonic.SETNS,
          Mnemonic.SETP,
          Mnemonic.SETNP,
          Mnemonic.SETL,
          Mnemonic.SETGE,
          Mnemonic.SETLE,
          Mnemonic.SETG ->
          Effect.WRITE;
      case Mnemonic.POPCNT, Mnemonic.MOVD, Mnemonic.MOVQ, Mnemonic.CVTTSD2SI -> Effect.WRITE;
      case Mnemonic.CMOVO,
          Mnemonic.CMOVNO,
          Mnemonic.CMOVB,
          Mnemonic.CMOVAE,
          Mnemonic.CMOVE,
          Mnemonic.CMOVNE,
          Mnemonic.CMOVBE,
          Mnemonic.CMOVA,
          Mnemonic.CMOVS,
          Mnemonic.CMOVNS,
          Mnemonic.CMOVP,
          Mnemonic.CMOVNP,
          Mnemonic.CMOVL,
          Mnemonic.CMOVGE,
          Mnemonic.CMOVLE,
          Mnemonic.CMOVG ->
          Effect.READ_AND_WRITE;
      case Mnemonic.ADD, Mnemonic.SUB, Mnemonic.AND, Mnemonic.OR, Mnemonic.XOR, Mnemonic.NEG ->
          Effect.READ_AND_WRITE;
      case Mnemonic.SHL,
          Mnemonic.SHR,
          Mnemonic.SAR,
          Mnemonic.ROL,
          Mnemonic.ROR,
          Mnemonic.LZCNT,
          Mnemonic.TZCNT ->
          Effect.READ_AND_MAYBE_WRITE;
      case Mnemonic.CVTSS2SD,
          Mnemonic.CVTSD2SS,
          Mnemonic.CVTSI2SS,
          Mnemonic.CVTSI2SD,
          Mnemonic.ADDSS,
          Mnemonic.ADDSD,
          Mnemonic.SUBSS,
          Mnemonic.SUBSD,
          Mnemonic.MULSS,
          Mnemonic.MULSD,
          Mnemonic.DIVSS,
          Mnemonic.DIVSD,
          Mnemonic.SQRTSS,
          Mnemonic.SQRTSD ->
          Effect.READ_AND_WRITE;
      // With one operand, it would write rax and rdx.
      case Mnemonic.IMUL -> admitIf(instruction.getOpCount() > 1);
      // A memory operand would have to be aligned.
      case Mnemonic.XORPS, Mnemonic.MOVAPS -> admitIf(!instruction.hasOpKind(OpKind.MEMORY));
      // The immediates' other bits are reserved.
      case Mnemonic.ROUNDSS, Mnemonic.ROUNDSD -> admitIf((instruction.getImmediate8() & ~15) == 0);
      case Mnemonic.CMPSS, Mnemonic.CMPSD ->
          admitIf(Operands.isImmediate(instruction, 2) && (instruction.getImmediate8() & ~7) == 0);
      case Mnemonic.CDQ, Mnemonic.CQO, Mnemonic.DIV, Mnemonic.IDIV, Mnemonic.RET ->
          throw window.createException(Rule.SEQUENCE);
      default -> throw window.createException(Rule.INSTRUCTION);
    };
  }

  private Effect admitIf(boolean isAdmitted) {
    if (!isAdmitted) {
      throw window.createException(Rule.INSTRUCTION);
    }
    return Effect.READ_AND_WRITE;
  }

  /** Checks an operand, and returns its location if it is a general register or a stack slot. */
  private int translateOperand(Instruction instruction, int operand, boolean isWritten) {
    if (instruction.getOpKind(operand) == OpKind.REGISTER) {
      int register = instruction.getOpRegister(operand);
      // xmm15 names the module in a crash report.
      if (isWritten && (Register.isGPR16(register) || register == Register.XMM15)) {
        throw window.createException(Rule.REGISTER);
      }
      return Register.isXMM(register) ? Location.NONE : getLocation(register);
    }
    if (Operands.isImmediate(instruction, operand)) {
      return Location.NONE;
    }
    if (instruction.getOpKind(operand) != OpKind.MEMORY) {
      throw window.createException(Rule.INSTRUCTION);
    }
    if (instruction.getMnemonic() == Mnemonic.LEA) {
      getLocation(instruction.getMemoryBase());
      getLocation(instruction.getMemoryIndex());
      return Location.NONE;
    }
    return translateMemoryOperand(instruction, isWritten);
  }

  private int translateMemoryOperand(Instruction instruction, boolean isWritten) {
    int base = instruction.getMemoryBase();
    long displacement = instruction.getMemoryDisplacement64();
    int size = getMemorySize(instruction);
    if (base == Register.RBX && displacement >= 0) {
      program.add(createAccess(instruction, size));
      return Location.NONE;
    }
    boolean isWord = size == Integer.BYTES || size == Long.BYTES;
    if (instruction.getMemoryIndex() == Register.NONE && displacement % Location.SLOT_BYTES == 0) {
      if (base == Register.RBX
          && isWord
          && displacement >= minContextDisplacement
          && displacement <= (isWritten ? FIRST_SLOT_DISPLACEMENT : FIRST_CONSTANT_DISPLACEMENT)) {
        return Location.NONE;
      }
      if (base == Register.RSP
          && (isWord || !isWritten)
          && displacement >= 0
          && displacement < Location.MAX_FRAME_BYTES) {
        return Location.FIRST_SLOT + (int) displacement / Location.SLOT_BYTES;
      }
    }
    throw window.createException(Rule.MEMORY_OPERAND);
  }

  /** Returns the location of a general register that is not reserved, or of no register. */
  private int getLocation(int register) {
    if (register == Register.NONE) {
      return Location.NONE;
    }
    if (Register.isGPR(register) && (register < Register.AH || register > Register.BH)) {
      int location = Register.getFullRegister(register) - Register.RAX;
      if (!Location.isReserved(location)) {
        return location;
      }
    }
    throw window.createException(Rule.REGISTER);
  }

  private void addRead(Instruction instruction, int location) {
    if (Location.isSlot(location)) {
      program.add(new ReadSlot(location, getMemorySize(instruction)));
    }
  }

  private static Operation createWrite(
      Instruction instruction, Effect effect, int destination, int source) {
    boolean isSlot = Location.isSlot(destination);
    int size = isSlot ? getMemorySize(instruction) : Register.getSize(instruction.getOp0Register());
    boolean isMove = instruction.getMnemonic() == Mnemonic.MOV;
    if (size < Integer.BYTES) {
      return new WriteLowBits(destination);
    }
    if (isMove && source != Location.NONE) {
      return new Copy(destination, source, size);
    }
    if (isSlot) {
      return new Write(destination, size == Long.BYTES ? Value.UNKNOWN : Value.HALF_SLOT);
    }
    if (isMove && Operands.isImmediate(instruction, 1)) {
      long constant = instruction.getImmediate(1);
      return new WriteConstant(
          destination, size == Long.BYTES ? constant : Integer.toUnsignedLong((int) constant));
    }
    if (instruction.getMnemonic() == Mnemonic.XOR && source == destination) {
      return new WriteConstant(destination, 0);
    }
    if (size == Long.BYTES) {
      return new Write(destination, Value.UNKNOWN);
    }
    return effect == Effect.READ_AND_MAYBE_WRITE
        ? new WriteLowBits(destination)
        : new Write(destination, Value.ZERO_EXTENDED);
  }

  private static int getMemorySize(Instruction instruction) {
    return MemorySize.getSize(instruction.getMemorySize());
  }
}
