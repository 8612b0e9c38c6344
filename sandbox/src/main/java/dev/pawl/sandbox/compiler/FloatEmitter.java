package dev.pawl.sandbox.compiler;

import static dev.pawl.sandbox.x64.Operand.ofMemory;
import static dev.pawl.sandbox.x64.Operand.ofRegister;
import static dev.pawl.sandbox.x64.Register.RAX;
import static dev.pawl.sandbox.x64.Register.RBX;
import static dev.pawl.sandbox.x64.Register.RCX;

import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.graph.Node;
import dev.pawl.sandbox.graph.Value;
import dev.pawl.sandbox.x64.Alu;
import dev.pawl.sandbox.x64.Assembler;
import dev.pawl.sandbox.x64.Condition;
import dev.pawl.sandbox.x64.Label;
import dev.pawl.sandbox.x64.Opcode;
import dev.pawl.sandbox.x64.Operand;
import dev.pawl.sandbox.x64.Shift;
import org.jspecify.annotations.Nullable;

/**
 * Emits floating-point arithmetic and conversions. Values stay in general registers, and pass
 * through {@code xmm0} and {@code xmm1}. Every NaN result is canonical.
 */
final class FloatEmitter {
  // The immediates of cmpss and cmpsd.
  private static final int EQUAL_PREDICATE = 0;
  private static final int LESS_PREDICATE = 1;
  private static final int LESS_OR_EQUAL_PREDICATE = 2;

  /** The immediates of roundss and roundsd for ceil, floor, trunc and nearest. */
  private static final int[] ROUNDING_MODES = {10, 9, 11, 8};

  private final FunctionCode code;
  private final Assembler assembler;

  /** The next node's input that is in {@code xmm0}, where it may be any NaN instead of one. */
  private @Nullable Value forwardedValue;

  FloatEmitter(FunctionCode code) {
    this.code = code;
    assembler = code.assembler;
  }

  void emit(Node node, Node next) {
    switch (node.op) {
      case Op.F32_EQ -> emitComparison(node, false, EQUAL_PREDICATE);
      case Op.F32_LT -> emitComparison(node, false, LESS_PREDICATE);
      case Op.F32_LE -> emitComparison(node, false, LESS_OR_EQUAL_PREDICATE);
      case Op.F64_EQ -> emitComparison(node, true, EQUAL_PREDICATE);
      case Op.F32_ADD -> emitArithmetic(node, Opcode.ADDSS, false);
      case Op.F32_SUB -> emitArithmetic(node, Opcode.SUBSS, false);
      case Op.F32_MUL -> emitArithmetic(node, Opcode.MULSS, false);
      case Op.F32_DIV -> emitArithmetic(node, Opcode.DIVSS, false);
      case Op.F32_SQRT -> emitArithmetic(node, Opcode.SQRTSS, false);
      case Op.F64_FROM_F32 -> emitArithmetic(node, Opcode.CVTSS2SD, false);
      case Op.F64_ADD -> emitDoubleArithmetic(node, Opcode.ADDSD, next);
      case Op.F64_SUB -> emitDoubleArithmetic(node, Opcode.SUBSD, next);
      case Op.F64_MUL -> emitDoubleArithmetic(node, Opcode.MULSD, next);
      case Op.F64_DIV -> emitDoubleArithmetic(node, Opcode.DIVSD, next);
      case Op.F64_SQRT -> emitArithmetic(node, Opcode.SQRTSD, true);
      case Op.F32_FROM_F64 -> emitArithmetic(node, Opcode.CVTSD2SS, true);
      case Op.F64_MIN, Op.F64_MAX -> emitMinOrMax(node);
      case Op.F32_FROM_I64, Op.F64_FROM_I64 -> emitFromInteger(node);
      case Op.I32_FROM_F64, Op.I64_FROM_F64 -> emitTruncation(node);
      case Op.I32_FROM_F64_SATURATED, Op.I64_FROM_F64_SATURATED -> emitSaturatedTruncation(node);
      default -> throw new IllegalArgumentException("no floating-point opcode " + node.op);
    }
  }

  /** {@code kind} is 0 to 3 for ceil, floor, trunc and nearest. */
  void emitRounding(Node node, int kind) {
    boolean isDouble = code.graph.isResultWide(node);
    code.loadFloat(0, node.inputs[0], isDouble);
    assembler.emit(
        isDouble ? Opcode.ROUNDSD : Opcode.ROUNDSS, 0, ofRegister(0), ROUNDING_MODES[kind]);
    setCanonicalResult(node);
  }

  /** Leaves operands from 2^63 to Java. */
  void emitFromUnsigned(Node node) {
    int source = code.toRegister(node.inputs[0], true, RAX);
    assembler.emit(Opcode.TEST, true, source, ofRegister(source));
    Label end = code.divertIf(Condition.SIGN, () -> code.exitToHost(node));
    emitFromInteger(node);
    assembler.bind(end);
  }

  /** Truncates an f64, and leaves to Java what does not fit both the result and an i64. */
  void emitUnsignedTruncation(Node node) {
    boolean isWide = code.graph.isResultWide(node);
    truncateToRax(node, true);
    assembler.load(true, RCX, ofRegister(RAX));
    assembler.shift(Shift.SHR, true, RCX, isWide ? Long.SIZE - 1 : Integer.SIZE);
    Label end = code.divertIf(Condition.NOT_EQUAL, () -> code.exitToHost(node));
    code.setResult(node.getOutput(), RAX, isWide);
    assembler.bind(end);
  }

  private void emitComparison(Node node, boolean isDouble, int predicate) {
    int target = code.selectTarget(node.getOutput());
    code.loadFloat(0, node.inputs[0], isDouble);
    code.loadFloat(1, node.inputs[1], isDouble);
    assembler.emit(isDouble ? Opcode.CMPSD : Opcode.CMPSS, 0, ofRegister(1), predicate);
    assembler.emit(Opcode.MOVD_STORE, false, 0, ofRegister(target));
    assembler.emitImmediate(Alu.AND, false, ofRegister(target), 1);
    code.setResult(node.getOutput(), target, false);
  }

  private void emitArithmetic(Node node, Opcode opcode, boolean hasDoubleOperands) {
    for (int index = 0; index < node.inputs.length; index++) {
      code.loadFloat(index, node.inputs[index], hasDoubleOperands);
    }
    assembler.emit(opcode, false, 0, ofRegister(node.inputs.length - 1));
    setCanonicalResult(node);
  }

  /** A chain of these stays in {@code xmm0}, since any NaN operand gives a NaN. */
  private void emitDoubleArithmetic(Node node, Opcode opcode, Node next) {
    if (node.inputs[1] == forwardedValue) {
      assembler.emit(Opcode.MOVAPS, false, 1, ofRegister(0));
    }
    for (int index = 0; index < 2; index++) {
      if (node.inputs[index] != forwardedValue) {
        code.loadFloat(index, node.inputs[index], true);
      }
    }
    assembler.emit(opcode, false, 0, ofRegister(1));
    Value output = node.getOutput();
    int nextUseCount = 0;
    if (next.op == Op.F64_ADD
        || next.op == Op.F64_SUB
        || next.op == Op.F64_MUL
        || next.op == Op.F64_DIV) {
      nextUseCount = (next.inputs[0] == output ? 1 : 0) + (next.inputs[1] == output ? 1 : 0);
    }
    forwardedValue = nextUseCount > 0 ? output : null;
    if (output.useCount > nextUseCount) {
      setCanonicalResult(node);
    }
  }

  /** Takes the result from {@code xmm0}. */
  private void setCanonicalResult(Node node) {
    boolean isDouble = code.graph.isResultWide(node);
    int target = code.selectTarget(node.getOutput());
    Operand nan =
        ofMemory(RBX, isDouble ? ContextLayout.CANONICAL_NAN_64 : ContextLayout.CANONICAL_NAN_32);
    assembler.emit(Opcode.MOVD_STORE, isDouble, 0, ofRegister(target));
    assembler.emit(isDouble ? Opcode.UCOMISD : Opcode.UCOMISS, false, 0, ofRegister(0));
    assembler.moveIf(Condition.PARITY, isDouble, target, nan);
    code.setResult(node.getOutput(), target, isDouble);
  }

  private void emitMinOrMax(Node node) {
    boolean isMin = node.op == Op.F64_MIN;
    code.load(RAX, node.inputs[0], true);
    code.load(RCX, node.inputs[1], true);
    assembler.emit(Opcode.MOVD, true, 0, ofRegister(RAX));
    assembler.emit(Opcode.MOVD, true, 1, ofRegister(RCX));
    assembler.emit(Opcode.UCOMISD, false, 0, ofRegister(1));
    // Equal operands differ at most in the sign of a zero. Unordered ones count as equal too.
    Label end =
        code.divertIf(
            Condition.EQUAL,
            () -> {
              assembler.emit(isMin ? Alu.OR : Alu.AND, true, RAX, ofRegister(RCX));
              assembler.emit(Opcode.UCOMISD, false, 0, ofRegister(1));
              assembler.moveIf(
                  Condition.PARITY, true, RAX, ofMemory(RBX, ContextLayout.CANONICAL_NAN_64));
            });
    assembler.moveIf(isMin ? Condition.ABOVE : Condition.BELOW, true, RAX, ofRegister(RCX));
    assembler.bind(end);
    code.setResult(node.getOutput(), RAX, true);
  }

  private void emitFromInteger(Node node) {
    boolean isDouble = code.graph.isResultWide(node);
    int target = code.selectTarget(node.getOutput());
    boolean isWide = node.inputs[0].isWide;
    Operand source = code.toOperand(node.inputs[0], isWide, RAX);
    assembler.emit(Opcode.XORPS, false, 0, ofRegister(0));
    assembler.emit(isDouble ? Opcode.CVTSI2SD : Opcode.CVTSI2SS, isWide, 0, source);
    assembler.emit(Opcode.MOVD_STORE, isDouble, 0, ofRegister(target));
    code.setResult(node.getOutput(), target, isDouble);
  }

  /** The result is the smallest integer if the operand is out of range. */
  private void truncateToRax(Node node, boolean isWide) {
    code.loadFloat(0, node.inputs[0], true);
    assembler.emit(Opcode.CVTTSD2SI, isWide, RAX, ofRegister(0));
  }

  /** Emits {@code path} for the case that {@code rax} has the smallest integer. */
  private void handleMinimum(boolean isWide, Runnable path) {
    assembler.emitImmediate(Alu.CMP, isWide, ofRegister(RAX), 1);
    assembler.bind(code.divertIf(Condition.OVERFLOW, path));
  }

  private void emitTruncation(Node node) {
    boolean isWide = code.graph.isResultWide(node);
    truncateToRax(node, true);
    if (isWide) {
      handleMinimum(
          true,
          () -> {
            assembler.emit(Opcode.MOVD_STORE, true, 0, ofRegister(RAX));
            assembler.loadImmediate(RCX, Double.doubleToRawLongBits(-0x1p63));
            assembler.emit(Alu.CMP, true, RAX, ofRegister(RCX));
            code.fallBackIf(Condition.NOT_EQUAL);
            assembler.loadImmediate(RAX, Long.MIN_VALUE);
          });
    } else {
      assembler.emit(Opcode.MOVSXD, true, RCX, ofRegister(RAX));
      assembler.emit(Alu.CMP, true, RAX, ofRegister(RCX));
      code.fallBackIf(Condition.NOT_EQUAL);
    }
    code.setResult(node.getOutput(), RAX, true);
  }

  private void emitSaturatedTruncation(Node node) {
    boolean isWide = code.graph.isResultWide(node);
    truncateToRax(node, isWide);
    handleMinimum(
        isWide,
        () -> {
          // The maximum, xor all ones for a negative operand, and 0 for a NaN.
          assembler.emit(Opcode.MOVD_STORE, true, 0, ofRegister(RCX));
          assembler.shift(Shift.SAR, true, RCX, Long.SIZE - 1);
          assembler.emitImmediate(Alu.SUB, isWide, ofRegister(RAX), 1);
          assembler.emit(Alu.XOR, isWide, RAX, ofRegister(RCX));
          assembler.loadImmediate(RCX, 0);
          assembler.emit(Opcode.UCOMISD, false, 0, ofRegister(0));
          assembler.moveIf(Condition.PARITY, isWide, RAX, ofRegister(RCX));
        });
    code.setResult(node.getOutput(), RAX, isWide);
  }
}
