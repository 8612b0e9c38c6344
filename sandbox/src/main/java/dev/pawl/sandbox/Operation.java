package dev.pawl.sandbox;

import static java.lang.classfile.TypeKind.DOUBLE;
import static java.lang.classfile.TypeKind.FLOAT;
import static java.lang.classfile.TypeKind.INT;
import static java.lang.classfile.TypeKind.LONG;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The JVM bytecode of an instruction of the form {@code a = b ? c}, or {@code a = ?(b)}.
 *
 * @param rightType null if the instruction has one operand
 * @param bytecode replaces the operands on the JVM's stack with the result
 */
record Operation(
    TypeKind leftType,
    @Nullable TypeKind rightType,
    TypeKind resultType,
    Consumer<CodeBuilder> bytecode) {
  static final long U32 = 0xFFFF_FFFFL;

  /** Returns null if {@code op} has another form. Operands that would trap must be excluded. */
  static @Nullable Operation find(int op) {
    return switch (op) {
      case Op.MOVE -> createUnary(LONG, LONG, _ -> {});
      case Op.AND -> createBinary(LONG, CodeBuilder::land);
      case Op.OR -> createBinary(LONG, CodeBuilder::lor);
      case Op.XOR -> createBinary(LONG, CodeBuilder::lxor);
      case Op.EXTEND_8 -> createUnary(INT, INT, CodeBuilder::i2b);
      case Op.EXTEND_16 -> createUnary(INT, INT, CodeBuilder::i2s);
      case Op.EXTEND_32 -> createUnary(INT, INT, _ -> {});
      case Op.ZERO_EXTEND_32 -> createUnary(LONG, LONG, code -> code.loadConstant(U32).land());
      case Op.I32_ADD -> createBinary(INT, CodeBuilder::iadd);
      case Op.I32_SUB -> createBinary(INT, CodeBuilder::isub);
      case Op.I32_MUL -> createBinary(INT, CodeBuilder::imul);
      case Op.I32_DIV_S -> createBinary(INT, CodeBuilder::idiv);
      case Op.I32_DIV_U -> createCall(INT, Integer.class, "divideUnsigned", int.class);
      case Op.I32_REM_S -> createBinary(INT, CodeBuilder::irem);
      case Op.I32_REM_U -> createCall(INT, Integer.class, "remainderUnsigned", int.class);
      case Op.I32_SHL -> createBinary(INT, CodeBuilder::ishl);
      case Op.I32_SHR_S -> createBinary(INT, CodeBuilder::ishr);
      case Op.I32_SHR_U -> createBinary(INT, CodeBuilder::iushr);
      case Op.I32_ROTL -> createBinary(INT, JavaMethod.find(Integer.class, "rotateLeft")::emitCall);
      case Op.I64_ADD -> createBinary(LONG, CodeBuilder::ladd);
      case Op.I64_SUB -> createBinary(LONG, CodeBuilder::lsub);
      case Op.I64_MUL -> createBinary(LONG, CodeBuilder::lmul);
      case Op.I64_DIV_S -> createBinary(LONG, CodeBuilder::ldiv);
      case Op.I64_DIV_U -> createCall(LONG, Long.class, "divideUnsigned", long.class);
      case Op.I64_REM_S -> createBinary(LONG, CodeBuilder::lrem);
      case Op.I64_REM_U -> createCall(LONG, Long.class, "remainderUnsigned", long.class);
      case Op.I64_SHL -> new Operation(LONG, INT, LONG, CodeBuilder::lshl);
      case Op.I64_SHR_S -> new Operation(LONG, INT, LONG, CodeBuilder::lshr);
      case Op.I64_SHR_U -> new Operation(LONG, INT, LONG, CodeBuilder::lushr);
      case Op.I64_ROTL ->
          new Operation(LONG, INT, LONG, JavaMethod.find(Long.class, "rotateLeft")::emitCall);
      // A JVM comparison gives -1, 0 or 1, and here 1 for a NaN.
      case Op.F32_EQ ->
          new Operation(
              FLOAT, FLOAT, INT, code -> code.fcmpg().iconst_1().iand().iconst_1().ixor());
      case Op.F64_EQ ->
          new Operation(
              DOUBLE, DOUBLE, INT, code -> code.dcmpg().iconst_1().iand().iconst_1().ixor());
      case Op.F32_LT -> new Operation(FLOAT, FLOAT, INT, code -> code.fcmpg().bipush(31).iushr());
      case Op.F32_LE ->
          new Operation(
              FLOAT, FLOAT, INT, code -> code.fcmpg().iconst_1().isub().bipush(31).iushr());
      case Op.F32_ADD -> createBinary(FLOAT, CodeBuilder::fadd);
      case Op.F32_SUB -> createBinary(FLOAT, CodeBuilder::fsub);
      case Op.F32_MUL -> createBinary(FLOAT, CodeBuilder::fmul);
      case Op.F32_DIV -> createBinary(FLOAT, CodeBuilder::fdiv);
      case Op.F32_SQRT ->
          createUnary(
              FLOAT, FLOAT, code -> JavaMethod.find(Math.class, "sqrt").emitCall(code.f2d()).d2f());
      case Op.F32_FROM_I64 -> createUnary(LONG, FLOAT, CodeBuilder::l2f);
      case Op.F32_FROM_F64 -> createUnary(DOUBLE, FLOAT, CodeBuilder::d2f);
      case Op.F64_ADD -> createBinary(DOUBLE, CodeBuilder::dadd);
      case Op.F64_SUB -> createBinary(DOUBLE, CodeBuilder::dsub);
      case Op.F64_MUL -> createBinary(DOUBLE, CodeBuilder::dmul);
      case Op.F64_DIV -> createBinary(DOUBLE, CodeBuilder::ddiv);
      case Op.F64_MIN -> createCall(DOUBLE, Math.class, "min", double.class);
      case Op.F64_MAX -> createCall(DOUBLE, Math.class, "max", double.class);
      case Op.F64_SQRT ->
          createUnary(DOUBLE, DOUBLE, JavaMethod.find(Math.class, "sqrt")::emitCall);
      case Op.F64_FROM_I64 -> createUnary(LONG, DOUBLE, CodeBuilder::l2d);
      case Op.F64_FROM_F32 -> createUnary(FLOAT, DOUBLE, CodeBuilder::f2d);
      case Op.I32_FROM_F64, Op.I32_FROM_F64_SATURATED -> createUnary(DOUBLE, INT, CodeBuilder::d2i);
      case Op.I64_FROM_F64, Op.I64_FROM_F64_SATURATED ->
          createUnary(DOUBLE, LONG, CodeBuilder::d2l);
      case Op.ADD_OFFSET ->
          createBinary(INT, JavaMethod.find(Operation.class, "addOffset")::emitCall);
      default -> null;
    };
  }

  /** Called by translated code. */
  static int addOffset(int address, int offset) {
    return (int) Math.min((address & U32) + (offset & U32), U32);
  }

  private static Operation createUnary(
      TypeKind operandType, TypeKind resultType, Consumer<CodeBuilder> bytecode) {
    return new Operation(operandType, null, resultType, bytecode);
  }

  private static Operation createBinary(TypeKind type, Consumer<CodeBuilder> bytecode) {
    return new Operation(type, type, type, bytecode);
  }

  private static Operation createCall(
      TypeKind type, Class<?> owner, String name, Class<?> parameterType) {
    return createBinary(type, JavaMethod.find(owner, name, parameterType)::emitCall);
  }
}
