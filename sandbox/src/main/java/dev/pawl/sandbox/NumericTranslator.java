package dev.pawl.sandbox;

import static dev.pawl.sandbox.Instruction.getA;
import static dev.pawl.sandbox.Instruction.getB;
import static dev.pawl.sandbox.Instruction.getC;
import static dev.pawl.sandbox.Instruction.getD;
import static java.lang.classfile.TypeKind.DOUBLE;
import static java.lang.classfile.TypeKind.INT;
import static java.lang.classfile.TypeKind.LONG;
import static java.util.Objects.requireNonNull;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;

/** Translates one function's arithmetic and comparisons to JVM bytecode. */
final class NumericTranslator {
  private final CodeBuilder code;
  private final MethodLocals locals;
  private final ExitTranslator exits;

  NumericTranslator(CodeBuilder code, MethodLocals locals, ExitTranslator exits) {
    this.code = code;
    this.locals = locals;
    this.exits = exits;
  }

  void translate(DecodedInstruction instruction) {
    long word = instruction.word;
    if (Op.isCondition(instruction.op)) {
      code.ifThenElse(
          emitComparison(instruction.op, word), CodeBuilder::iconst_1, CodeBuilder::iconst_0);
      locals.emitStore(getA(word), INT);
      return;
    }
    emitTrapCheck(instruction);
    Superinstructions.Parts parts = Superinstructions.findParts(instruction.op);
    locals.emitLoad(getB(word), LONG);
    TypeKind type =
        emitOperation(parts == null ? instruction.op : parts.producer(), LONG, getC(word));
    if (parts != null) {
      type = emitOperation(parts.consumer(), type, getD(word));
    }
    locals.emitStore(getA(word), type);
  }

  /** Applies {@code op} to the top of the stack and a register, and returns the result's type. */
  TypeKind emitOperation(int op, TypeKind stackType, int rightRegister) {
    Operation operation = requireNonNull(Operation.find(op), () -> "no operation " + op);
    locals.emitConversion(stackType, operation.leftType());
    if (operation.rightType() != null) {
      locals.emitLoad(rightRegister, operation.rightType());
    }
    operation.bytecode().accept(code);
    return operation.resultType();
  }

  /**
   * Compares b with c, and returns the JVM branch that is then taken if {@code condition} holds.
   */
  Opcode emitComparison(int condition, long word) {
    int positiveCondition = condition & ~1;
    boolean isNegated = condition != positiveCondition;
    boolean isDouble = positiveCondition == Op.F64_LT || positiveCondition == Op.F64_LE;
    for (int register : new int[] {getB(word), getC(word)}) {
      locals.emitLoad(register, isDouble ? DOUBLE : LONG);
      if (positiveCondition == Op.LT_U) {
        code.loadConstant(Long.MIN_VALUE).ladd();
      }
    }
    if (positiveCondition == Op.ANY_BIT) {
      code.land().lconst_0();
    }
    if (isDouble) {
      code.dcmpg();
    } else {
      code.lcmp();
    }
    return switch (positiveCondition) {
      case Op.EQ -> isNegated ? Opcode.IFNE : Opcode.IFEQ;
      case Op.ANY_BIT -> isNegated ? Opcode.IFEQ : Opcode.IFNE;
      case Op.F64_LE -> isNegated ? Opcode.IFGT : Opcode.IFLE;
      default -> isNegated ? Opcode.IFGE : Opcode.IFLT;
    };
  }

  /** Leaves the instruction to the interpreter if its operands might trap. */
  private void emitTrapCheck(DecodedInstruction instruction) {
    int divisor = getC(instruction.word);
    switch (instruction.op) {
      case Op.I32_DIV_S -> // The divisor is -1 or 0.
          locals
              .emitLoad(divisor, INT)
              .iconst_1()
              .iadd()
              .iconst_1()
              .iushr()
              .ifeq(exits.getLabel(instruction.pc));
      case Op.I64_DIV_S ->
          locals
              .emitLoad(divisor, LONG)
              .lconst_1()
              .ladd()
              .iconst_1()
              .lushr()
              .lconst_0()
              .lcmp()
              .ifeq(exits.getLabel(instruction.pc));
      case Op.I32_DIV_U, Op.I32_REM_S, Op.I32_REM_U ->
          locals.emitLoad(divisor, INT).ifeq(exits.getLabel(instruction.pc));
      case Op.I64_DIV_U, Op.I64_REM_S, Op.I64_REM_U ->
          locals.emitLoad(divisor, LONG).lconst_0().lcmp().ifeq(exits.getLabel(instruction.pc));
      case Op.I32_FROM_F64 -> emitRangeCheck(instruction, 0x1p31);
      case Op.I64_FROM_F64 -> emitRangeCheck(instruction, 0x1p63);
      default -> {}
    }
  }

  private void emitRangeCheck(DecodedInstruction instruction, double limit) {
    Label exit = exits.getLabel(instruction.pc);
    locals.emitLoad(getB(instruction.word), DOUBLE).loadConstant(limit).dcmpg().ifge(exit);
    locals.emitLoad(getB(instruction.word), DOUBLE).loadConstant(-limit).dcmpg().iflt(exit);
  }
}
