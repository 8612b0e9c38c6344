package dev.pawl.sandbox.verifier;

import com.github.icedland.iced.x86.Instruction;
import com.github.icedland.iced.x86.OpKind;
import com.github.icedland.iced.x86.Register;

/** Predicates on the operands of a decoded instruction. Registers are the decoder's constants. */
final class Operands {
  private Operands() {}

  static boolean isRegister(Instruction instruction, int operand, int register) {
    return operand < instruction.getOpCount()
        && instruction.getOpKind(operand) == OpKind.REGISTER
        && instruction.getOpRegister(operand) == register;
  }

  static boolean isImmediate(Instruction instruction, int operand) {
    return operand < instruction.getOpCount()
        && switch (instruction.getOpKind(operand)) {
          case OpKind.IMMEDIATE8,
              OpKind.IMMEDIATE16,
              OpKind.IMMEDIATE32,
              OpKind.IMMEDIATE64,
              OpKind.IMMEDIATE8TO32,
              OpKind.IMMEDIATE8TO64,
              OpKind.IMMEDIATE32TO64 ->
              true;
          default -> false;
        };
  }

  /** Returns whether {@code instruction} is {@code mnemonic first, second}. */
  static boolean matchesRegisters(Instruction instruction, int mnemonic, int first, int second) {
    return instruction.getMnemonic() == mnemonic
        && isRegister(instruction, 0, first)
        && isRegister(instruction, 1, second);
  }

  /** Returns whether {@code instruction} is {@code mnemonic register, imm}. */
  static boolean matchesImmediate(Instruction instruction, int mnemonic, int register) {
    return instruction.getMnemonic() == mnemonic
        && isRegister(instruction, 0, register)
        && isImmediate(instruction, 1);
  }

  /** Returns whether {@code instruction} is {@code mnemonic register, [base + displacement]}. */
  static boolean matchesMemory(
      Instruction instruction, int mnemonic, int register, int base, long displacement) {
    return instruction.getMnemonic() == mnemonic
        && isRegister(instruction, 0, register)
        && instruction.getOp1Kind() == OpKind.MEMORY
        && instruction.getMemoryBase() == base
        && instruction.getMemoryIndex() == Register.NONE
        && instruction.getMemoryDisplacement64() == displacement;
  }
}
