package dev.pawl.sandbox.decode;

import static dev.pawl.sandbox.code.Instruction.ZERO;
import static dev.pawl.sandbox.code.Instruction.encode;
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

/** Validates and compiles the numeric instructions of one function. */
final class NumericCompiler {
  static final int FIRST_OPCODE = 0x45;
  static final int LAST_OPCODE = 0xC4;

  /** The saturating truncations, 0xFC 0 to 7, are numbered from here. */
  static final int FIRST_SATURATING_OPCODE = LAST_OPCODE + 1;

  private static final int FIRST_CONVERSION_OPCODE = 0xA7;

  /** The operand and result type of each conversion, in opcode order. */
  private static final List<ValueType> CONVERSION_TYPES =
      List.of(
          I64, I32, F32, I32, F32, I32, F64, I32, F64, I32, // i32.wrap, i32.trunc
          I32, I64, I32, I64, F32, I64, F32, I64, F64, I64, F64, I64, // i64.extend, i64.trunc
          I32, F32, I32, F32, I64, F32, I64, F32, F64, F32, // f32.convert, f32.demote
          I32, F64, I32, F64, I64, F64, I64, F64, F32, F64, // f64.convert, f64.promote
          F32, I32, F64, I64, I32, F32, I64, F64, // reinterpret
          I32, I32, I32, I32, I64, I64, I64, I64, I64, I64, // sign extension
          F32, I32, F32, I32, F64, I32, F64, I32, // i32.trunc_sat
          F32, I64, F32, I64, F64, I64, F64, I64); // i64.trunc_sat

  private final CodeBuffer code;
  private final OperandStack stack;

  NumericCompiler(CodeBuffer code, OperandStack stack) {
    this.code = code;
    this.stack = stack;
  }

  void compile(int opcode) throws InvalidModuleException {
    if (opcode == 0x45 || opcode == 0x50) {
      compileIsZero(opcode == 0x45 ? I32 : I64);
    } else if (opcode <= 0x66) {
      compileComparison(opcode);
    } else if (opcode < FIRST_CONVERSION_OPCODE) {
      compileArithmetic(opcode);
    } else {
      compileConversion(opcode);
    }
  }

  private void compileIsZero(ValueType type) throws InvalidModuleException {
    int operand = stack.pop(type);
    long producer = stack.peekProducer(operand);
    int op = Instruction.getOp(producer);
    if (Op.isCondition(op) || op == Op.AND) {
      code.removeProducer();
      int negated = op == Op.AND ? Op.NO_BIT : op ^ 1;
      emit(negated, I32, Instruction.getB(producer), Instruction.getC(producer), 0);
    } else {
      emit(Op.EQ, I32, operand, ZERO, 0);
    }
  }

  private void compileComparison(int opcode) throws InvalidModuleException {
    ValueType type = opcode <= 0x4F ? I32 : opcode <= 0x5A ? I64 : opcode <= 0x60 ? F32 : F64;
    int right = stack.pop(type);
    int left = stack.pop(type);
    switch (type == I64 ? opcode - 0x0B : opcode) {
      case 0x46 -> emit(Op.EQ, I32, left, right, 0);
      case 0x47 -> emit(Op.NE, I32, left, right, 0);
      case 0x48 -> emit(Op.LT_S, I32, left, right, 0);
      case 0x49 -> emit(Op.LT_U, I32, left, right, 0);
      case 0x4A -> emit(Op.LT_S, I32, right, left, 0);
      case 0x4B -> emit(Op.LT_U, I32, right, left, 0);
      case 0x4C -> emit(Op.GE_S, I32, right, left, 0);
      case 0x4D -> emit(Op.GE_U, I32, right, left, 0);
      case 0x4E -> emit(Op.GE_S, I32, left, right, 0);
      case 0x4F -> emit(Op.GE_U, I32, left, right, 0);
      case 0x5B, 0x5C -> emit(Op.F32_EQ, I32, left, right, 0);
      case 0x5D -> emit(Op.F32_LT, I32, left, right, 0);
      case 0x5E -> emit(Op.F32_LT, I32, right, left, 0);
      case 0x5F -> emit(Op.F32_LE, I32, left, right, 0);
      case 0x60 -> emit(Op.F32_LE, I32, right, left, 0);
      case 0x61, 0x62 -> emit(Op.F64_EQ, I32, left, right, 0);
      case 0x63 -> emit(Op.F64_LT, I32, left, right, 0);
      case 0x64 -> emit(Op.F64_LT, I32, right, left, 0);
      case 0x65 -> emit(Op.F64_LE, I32, left, right, 0);
      default -> emit(Op.F64_LE, I32, right, left, 0);
    }
    if (opcode == 0x5C || opcode == 0x62) { // f32.ne, f64.ne
      compileIsZero(I32);
    }
  }

  private void compileArithmetic(int opcode) throws InvalidModuleException {
    ValueType type = opcode <= 0x78 ? I32 : opcode <= 0x8A ? I64 : opcode <= 0x98 ? F32 : F64;
    int op = selectArithmeticOp(opcode);
    boolean isUnary =
        switch (type) {
          case I32 -> opcode <= 0x69;
          case I64 -> opcode <= 0x7B;
          case F32 -> opcode <= 0x91;
          default -> opcode <= 0x9F;
        };
    if (op == Op.AND && isUnary) { // abs
      stack.pushConstant(type, type == F32 ? Integer.MAX_VALUE : Long.MAX_VALUE);
    } else if (op == Op.XOR && isUnary) { // neg
      stack.pushConstant(type, type == F32 ? Integer.MIN_VALUE : Long.MIN_VALUE);
    } else if (isUnary) {
      stack.pushConstant(type, 0);
    }
    int right = stack.pop(type);
    int left = stack.pop(type);
    if (!tryFuse(op, type, left, right)
        && !(Superinstructions.isCommutative(op) && tryFuse(op, type, right, left))) {
      emit(op, type, left, right, op == Op.RARE_NUMERIC ? opcode : 0);
    }
  }

  /**
   * Merges {@code op} into the instruction that computed {@code left}, if there is a form for it.
   */
  private boolean tryFuse(int op, ValueType type, int left, int right)
      throws InvalidModuleException {
    long producer = stack.peekProducer(left);
    int fusedOp = Superinstructions.selectOp(producer, op);
    if (fusedOp == Superinstructions.NONE || right > Instruction.MAX_D) {
      return false;
    }
    code.removeProducer();
    long fused = Instruction.withD(Instruction.withOp(producer, fusedOp), right);
    code.emitProducer(Instruction.withA(fused, stack.push(type)));
    return true;
  }

  private static int selectArithmeticOp(int opcode) {
    return switch (opcode) {
      case 0x6A -> Op.I32_ADD;
      case 0x6B -> Op.I32_SUB;
      case 0x6C -> Op.I32_MUL;
      case 0x6D -> Op.I32_DIV_S;
      case 0x6E -> Op.I32_DIV_U;
      case 0x6F -> Op.I32_REM_S;
      case 0x70 -> Op.I32_REM_U;
      case 0x71, 0x83, 0x8B, 0x99 -> Op.AND;
      case 0x72, 0x84 -> Op.OR;
      case 0x73, 0x85, 0x8C, 0x9A -> Op.XOR;
      case 0x74 -> Op.I32_SHL;
      case 0x75 -> Op.I32_SHR_S;
      case 0x76 -> Op.I32_SHR_U;
      case 0x77 -> Op.I32_ROTL;
      case 0x7C -> Op.I64_ADD;
      case 0x7D -> Op.I64_SUB;
      case 0x7E -> Op.I64_MUL;
      case 0x7F -> Op.I64_DIV_S;
      case 0x80 -> Op.I64_DIV_U;
      case 0x81 -> Op.I64_REM_S;
      case 0x82 -> Op.I64_REM_U;
      case 0x86 -> Op.I64_SHL;
      case 0x87 -> Op.I64_SHR_S;
      case 0x88 -> Op.I64_SHR_U;
      case 0x89 -> Op.I64_ROTL;
      case 0x91 -> Op.F32_SQRT;
      case 0x92 -> Op.F32_ADD;
      case 0x93 -> Op.F32_SUB;
      case 0x94 -> Op.F32_MUL;
      case 0x95 -> Op.F32_DIV;
      case 0x9F -> Op.F64_SQRT;
      case 0xA0 -> Op.F64_ADD;
      case 0xA1 -> Op.F64_SUB;
      case 0xA2 -> Op.F64_MUL;
      case 0xA3 -> Op.F64_DIV;
      case 0xA4 -> Op.F64_MIN;
      case 0xA5 -> Op.F64_MAX;
      default -> Op.RARE_NUMERIC;
    };
  }

  private void compileConversion(int opcode) throws InvalidModuleException {
    int index = 2 * (opcode - FIRST_CONVERSION_OPCODE);
    int operand = stack.pop(CONVERSION_TYPES.get(index));
    ValueType resultType = CONVERSION_TYPES.get(index + 1);
    switch (opcode) {
      // i64.extend_i32_s and the reinterpretations leave a register's bits as they are.
      case 0xAC, 0xBC, 0xBD, 0xBE, 0xBF -> stack.pushAlias(resultType, operand);
      case 0xB3, 0xB8 -> { // convert_i32_u
        emit(Op.ZERO_EXTEND_32, I64, operand, ZERO, 0);
        compileConversion(opcode + 1);
      }
      case 0xA8, 0xAE, 0xC5, 0xC9 -> { // Signed truncation of an f32 is that of its promotion.
        emit(Op.F64_FROM_F32, F64, operand, ZERO, 0);
        compileConversion(opcode + 2);
      }
      default -> {
        int op = selectConversionOp(opcode);
        emit(op, resultType, operand, ZERO, op == Op.RARE_NUMERIC ? opcode : 0);
      }
    }
  }

  private static int selectConversionOp(int opcode) {
    return switch (opcode) {
      case 0xA7, 0xC4 -> Op.EXTEND_32;
      case 0xAA -> Op.I32_FROM_F64;
      case 0xAD -> Op.ZERO_EXTEND_32;
      case 0xB0 -> Op.I64_FROM_F64;
      case 0xB2, 0xB4 -> Op.F32_FROM_I64;
      case 0xB6 -> Op.F32_FROM_F64;
      case 0xB7, 0xB9 -> Op.F64_FROM_I64;
      case 0xBB -> Op.F64_FROM_F32;
      case 0xC0, 0xC2 -> Op.EXTEND_8;
      case 0xC1, 0xC3 -> Op.EXTEND_16;
      case 0xC7 -> Op.I32_FROM_F64_SATURATED;
      case 0xCB -> Op.I64_FROM_F64_SATURATED;
      default -> Op.RARE_NUMERIC;
    };
  }

  private void emit(int op, ValueType resultType, int b, int c, int d)
      throws InvalidModuleException {
    code.emitProducer(encode(op, stack.push(resultType), b, c, d));
  }
}
