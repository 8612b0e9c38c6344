package dev.pawl.sandbox.verifier;

import static dev.pawl.sandbox.verifier.Operands.isRegister;
import static dev.pawl.sandbox.verifier.Operands.matchesImmediate;
import static dev.pawl.sandbox.verifier.Operands.matchesMemory;
import static dev.pawl.sandbox.verifier.Operands.matchesRegisters;

import com.github.icedland.iced.x86.Code;
import com.github.icedland.iced.x86.Instruction;
import com.github.icedland.iced.x86.Mnemonic;
import com.github.icedland.iced.x86.OpKind;
import com.github.icedland.iced.x86.Register;
import dev.pawl.sandbox.verifier.MachineCode.Stub;
import dev.pawl.sandbox.verifier.Operation.Access;
import dev.pawl.sandbox.verifier.Operation.Branch;
import dev.pawl.sandbox.verifier.Operation.CallFunction;
import dev.pawl.sandbox.verifier.Operation.CallStub;
import dev.pawl.sandbox.verifier.Operation.Charge;
import dev.pawl.sandbox.verifier.Operation.CheckStack;
import dev.pawl.sandbox.verifier.Operation.Copy;
import dev.pawl.sandbox.verifier.Operation.EndOfCode;
import dev.pawl.sandbox.verifier.Operation.Jump;
import dev.pawl.sandbox.verifier.Operation.ReadSlot;
import dev.pawl.sandbox.verifier.Operation.ResizeFrame;
import dev.pawl.sandbox.verifier.Operation.Return;
import dev.pawl.sandbox.verifier.Operation.Write;
import dev.pawl.sandbox.verifier.Targets.Table;
import dev.pawl.sandbox.verifier.VerificationException.Rule;

/**
 * Reduces the code to operations. It handles control flow, the reserved registers and the fixed
 * sequences, and leaves the rest to {@link DataTranslator}. A fixed sequence is translated as one
 * instruction, so nothing can jump into it. Methods that return an int return how many instructions
 * they have translated.
 */
final class InstructionTranslator {
  private static final int STACK_LIMIT_DISPLACEMENT = -8;

  private final InstructionWindow window;
  private final Program program;
  private final Targets targets;
  private final DataTranslator dataTranslator;

  InstructionTranslator(MachineCode code, WorkLimit workLimit) {
    window = new InstructionWindow(code);
    program = new Program(code.bytes().length);
    targets = new Targets(code, window, workLimit);
    dataTranslator = new DataTranslator(window, program, code.contextSlotCount());
  }

  Program translate() {
    while (window.hasInstruction()) {
      program.startInstruction(window.getOffset());
      window.advance(translateNext());
    }
    program.add(new EndOfCode());
    return program;
  }

  private int translateNext() {
    Instruction instruction = window.peek(0);
    if (window.peek(3).getMemoryBase() == Register.RIP) {
      return translateTableJump();
    } else if (window.peek(3).getMnemonic() == Mnemonic.DIV) {
      return translateUnsignedDivision();
    } else if (window.peek(4).getMnemonic() == Mnemonic.IDIV) {
      return translateSignedDivision();
    } else if (matchesImmediate(instruction, Mnemonic.SUB, Register.R15)) {
      return translateCharge();
    } else if (instruction.getCode() == Code.CMP_RM8_IMM8
        && instruction.getOp0Kind() == OpKind.MEMORY
        && instruction.getMemoryBase() == Register.RBP) {
      return translateMemoryCheck();
    } else if (matchesMemory(
        instruction, Mnemonic.CMP, Register.RSP, Register.RBX, STACK_LIMIT_DISPLACEMENT)) {
      requireSequence(isBranchToStub(window.peek(1), Mnemonic.JB, Stub.FALLBACK));
      program.add(new CheckStack());
      return 2;
    }
    translateSingleInstruction(instruction);
    return 1;
  }

  private void translateSingleInstruction(Instruction instruction) {
    if (instruction.isJccShortOrNear()) {
      int target = getJumpTarget(instruction);
      if (target != Operation.FALLBACK_TARGET) {
        program.add(new Branch(target, false, false, null));
      }
    } else if (instruction.isJmpShortOrNear()) {
      int target = getJumpTarget(instruction);
      program.add(new Jump(target == Operation.FALLBACK_TARGET ? new int[0] : new int[] {target}));
    } else if (instruction.isCallNear()) {
      translateCall(instruction.getNearBranchTarget());
    } else if (instruction.getCode() == Code.PUSH_R64) {
      program.add(new ResizeFrame(1));
      program.add(new Copy(Location.FIRST_SLOT, getCalleeSaved(instruction), Long.BYTES));
    } else if (instruction.getCode() == Code.POP_R64) {
      program.add(new ReadSlot(Location.FIRST_SLOT, Long.BYTES));
      program.add(new Copy(getCalleeSaved(instruction), Location.FIRST_SLOT, Long.BYTES));
      program.add(new ResizeFrame(-1));
    } else if (matchesImmediate(instruction, Mnemonic.SUB, Register.RSP)) {
      program.add(new ResizeFrame(getSlotCount(instruction)));
    } else if (matchesImmediate(instruction, Mnemonic.ADD, Register.RSP)) {
      program.add(new ResizeFrame(-getSlotCount(instruction)));
    } else if (instruction.getMnemonic() != Mnemonic.NOP) {
      dataTranslator.translate(instruction);
    }
  }

  private void translateCall(long address) {
    Stub stub = targets.findStub(address);
    if (stub != null && stub != Stub.FALLBACK) {
      program.add(new CallStub(stub));
    } else {
      targets.checkFunction(address);
      program.add(new CallFunction());
    }
  }

  private int translateCharge() {
    program.add(new Charge((int) window.peek(0).getImmediate(1)));
    Instruction branch = window.peek(1);
    if (isBranchToStub(branch, Mnemonic.JL, Stub.SUSPEND)) {
      requireSequence(window.peek(2).getCode() == Code.RETNQ);
      program.add(new Return());
      return 3;
    }
    boolean passesIfTaken = branch.getMnemonic() == Mnemonic.JGE;
    if (passesIfTaken || branch.getMnemonic() == Mnemonic.JL) {
      program.add(new Branch(getJumpTarget(branch), passesIfTaken, true, null));
      return 2;
    }
    return 1;
  }

  private int translateMemoryCheck() {
    Instruction comparison = window.peek(0);
    Instruction branch = window.peek(1);
    boolean passesIfTaken = branch.getMnemonic() == Mnemonic.JAE;
    requireSequence(passesIfTaken || branch.getMnemonic() == Mnemonic.JB);
    Access access =
        dataTranslator.createAccess(comparison, Byte.toUnsignedInt(comparison.getImmediate8()));
    program.add(new Branch(getJumpTarget(branch), passesIfTaken, false, access));
    return 2;
  }

  private int translateUnsignedDivision() {
    boolean isWide = isRegister(window.peek(3), 0, Register.RCX);
    int divisor = isWide ? Register.RCX : Register.ECX;
    requireSequence(
        matchesRegisters(window.peek(0), Mnemonic.TEST, divisor, divisor)
            && isBranchToStub(window.peek(1), Mnemonic.JE, Stub.FALLBACK)
            && matchesRegisters(window.peek(2), Mnemonic.XOR, Register.EDX, Register.EDX)
            && isRegister(window.peek(3), 0, divisor));
    addDivisionResults(isWide);
    return 4;
  }

  private int translateSignedDivision() {
    boolean isWide = isRegister(window.peek(4), 0, Register.RCX);
    int scratch = isWide ? Register.RDX : Register.EDX;
    requireSequence(
        matchesMemory(window.peek(0), Mnemonic.LEA, scratch, Register.RCX, 1)
            && matchesImmediate(window.peek(1), Mnemonic.CMP, scratch)
            && window.peek(1).getImmediate(1) == 1
            && isBranchToStub(window.peek(2), Mnemonic.JBE, Stub.FALLBACK)
            && window.peek(3).getMnemonic() == (isWide ? Mnemonic.CQO : Mnemonic.CDQ)
            && (isWide || isRegister(window.peek(4), 0, Register.ECX)));
    addDivisionResults(isWide);
    return 5;
  }

  private void addDivisionResults(boolean isWide) {
    Value result = isWide ? Value.UNKNOWN : Value.ZERO_EXTENDED;
    program.add(new Write(Location.RAX, result));
    program.add(new Write(Location.RDX, result));
  }

  private int translateTableJump() {
    Instruction tableAddress = window.peek(3);
    Instruction load = window.peek(4);
    Instruction transfer = window.peek(6);
    requireSequence(
        matchesImmediate(window.peek(0), Mnemonic.MOV, Register.ECX)
            && matchesRegisters(window.peek(1), Mnemonic.CMP, Register.EAX, Register.ECX)
            && matchesRegisters(window.peek(2), Mnemonic.CMOVAE, Register.EAX, Register.ECX)
            && tableAddress.getCode() == Code.LEA_R64_M
            && isRegister(tableAddress, 0, Register.RCX)
            && load.getCode() == Code.MOVSXD_R64_RM32
            && isRegister(load, 0, Register.RAX)
            && load.getOp1Kind() == OpKind.MEMORY
            && load.getMemoryBase() == Register.RCX
            && load.getMemoryIndex() == Register.RAX
            && load.getMemoryIndexScale() == Integer.BYTES
            && load.getMemoryDisplacement64() == 0
            && matchesRegisters(window.peek(5), Mnemonic.ADD, Register.RAX, Register.RCX)
            && (transfer.getCode() == Code.JMP_RM64 || transfer.getCode() == Code.CALL_RM64)
            && isRegister(transfer, 0, Register.RAX));
    long entryCount = Integer.toUnsignedLong(window.peek(0).getImmediate32()) + 1;
    Table table = new Table(tableAddress.ipRelativeMemoryAddress(), entryCount);
    if (transfer.getCode() == Code.CALL_RM64) {
      targets.checkCallTable(table);
      program.add(new CallFunction());
    } else {
      program.add(new Write(Location.RAX, Value.UNKNOWN));
      program.add(new Write(Location.RCX, Value.UNKNOWN));
      program.add(new Jump(targets.readTable(table)));
    }
    return 7;
  }

  private int getJumpTarget(Instruction jump) {
    return targets.getJumpTarget(jump.getNearBranchTarget());
  }

  private boolean isBranchToStub(Instruction instruction, int mnemonic, Stub stub) {
    return instruction.getMnemonic() == mnemonic
        && targets.findStub(instruction.getNearBranchTarget()) == stub;
  }

  private int getCalleeSaved(Instruction instruction) {
    int register = instruction.getOp0Register() - Register.RAX;
    if (!Location.isCalleeSaved(register)) {
      throw window.createException(Rule.REGISTER);
    }
    return register;
  }

  private int getSlotCount(Instruction instruction) {
    long byteCount = instruction.getImmediate(1);
    if (byteCount <= 0 || byteCount % Location.SLOT_BYTES != 0) {
      throw window.createException(Rule.FRAME_SIZE);
    }
    return (int) (byteCount / Location.SLOT_BYTES);
  }

  private void requireSequence(boolean isMatch) {
    if (!isMatch) {
      throw window.createException(Rule.SEQUENCE);
    }
  }
}
