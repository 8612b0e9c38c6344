package dev.pawl.sandbox.compiler;

import static dev.pawl.sandbox.x64.Operand.ofMemory;
import static dev.pawl.sandbox.x64.Operand.ofRegister;
import static dev.pawl.sandbox.x64.Register.RAX;
import static dev.pawl.sandbox.x64.Register.RCX;
import static dev.pawl.sandbox.x64.Register.RDX;

import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.graph.Node;
import dev.pawl.sandbox.graph.Value;
import dev.pawl.sandbox.x64.Alu;
import dev.pawl.sandbox.x64.Assembler;
import dev.pawl.sandbox.x64.Condition;
import dev.pawl.sandbox.x64.Label;
import dev.pawl.sandbox.x64.Opcode;
import dev.pawl.sandbox.x64.Operand;
import dev.pawl.sandbox.x64.Register;
import dev.pawl.sandbox.x64.Shift;
import org.jspecify.annotations.Nullable;

/** Emits integer arithmetic, comparisons and selections. */
final class IntegerEmitter {
  /** By {@link Op}'s conditions. Floating-point comparisons have swapped operands. */
  private static final Condition[] CONDITIONS = {
    Condition.EQUAL, Condition.NOT_EQUAL,
    Condition.LESS, Condition.GREATER_OR_EQUAL,
    Condition.BELOW, Condition.ABOVE_OR_EQUAL,
    Condition.ABOVE, Condition.BELOW_OR_EQUAL,
    Condition.ABOVE_OR_EQUAL, Condition.BELOW,
    Condition.NOT_EQUAL, Condition.EQUAL
  };

  private final FunctionCode code;
  private final Assembler assembler;

  /** What holds for the flags if the next node, which is a selection, takes its first input. */
  private @Nullable Condition selectCondition;

  IntegerEmitter(FunctionCode code) {
    this.code = code;
    assembler = code.assembler;
  }

  static boolean isDivision(int op) {
    return (op >= Op.I32_DIV_S && op <= Op.I32_REM_U) || (op >= Op.I64_DIV_S && op <= Op.I64_REM_U);
  }

  void emit(Node node, Node next) {
    int op = node.op;
    Value output = node.getOutput();
    boolean isWide = code.graph.isResultWide(node);
    int target = code.selectTarget(output);
    switch (op) {
      case Op.MOVE -> code.move(output, node.inputs[0]);
      case Op.I32_ADD, Op.I64_ADD -> emitAlu(Alu.ADD, node);
      case Op.I32_SUB, Op.I64_SUB -> emitAlu(Alu.SUB, node);
      case Op.AND -> emitAlu(Alu.AND, node);
      case Op.OR -> emitAlu(Alu.OR, node);
      case Op.XOR -> emitAlu(Alu.XOR, node);
      case Op.I32_MUL, Op.I64_MUL -> emitAlu(null, node);
      case Op.EXTEND_8, Op.EXTEND_16 -> {
        Operand source = code.toOperand(node.inputs[0], false, RAX);
        assembler.emit(op == Op.EXTEND_8 ? Opcode.MOVSX_8 : Opcode.MOVSX_16, false, target, source);
        code.setResult(output, target, false);
      }
      case Op.EXTEND_32, Op.ZERO_EXTEND_32 -> {
        code.loadExact(target, node.inputs[0], false);
        code.setResult(output, target, isWide);
      }
      case Op.I32_SHL, Op.I64_SHL -> emitShift(Shift.SHL, node);
      case Op.I32_SHR_U, Op.I64_SHR_U -> emitShift(Shift.SHR, node);
      case Op.I32_SHR_S, Op.I64_SHR_S -> emitShift(Shift.SAR, node);
      case Op.I32_ROTL, Op.I64_ROTL -> emitShift(Shift.ROL, node);
      case Op.I32_DIV_S, Op.I64_DIV_S -> emitDivision(node, true, RAX);
      case Op.I32_DIV_U, Op.I64_DIV_U -> emitDivision(node, false, RAX);
      case Op.I32_REM_S, Op.I64_REM_S -> emitDivision(node, true, RDX);
      case Op.I32_REM_U, Op.I64_REM_U -> emitDivision(node, false, RDX);
      case Op.SELECT -> emitSelect(node);
      case Op.ADD_OFFSET -> {
        code.load(RAX, node.inputs[0], false);
        assembler.emit(Alu.ADD, false, RAX, code.toOperand(node.inputs[1], false, RCX));
        code.fallBackIf(Condition.BELOW);
        code.setResult(output, RAX, false);
      }
      default -> {
        Condition condition = compare(op, node.inputs[0], node.inputs[1]);
        if (next.op == Op.SELECT && next.inputs[2] == output && output.useCount == 1) {
          selectCondition = condition;
        } else {
          assembler.setAlIf(condition);
          assembler.emit(Opcode.MOVZX_8, false, target, ofRegister(RAX));
          code.setResult(output, target, false);
        }
      }
    }
  }

  /** Sets the flags, and returns what holds for them if {@link Op}'s {@code condition} does. */
  Condition compare(int condition, Value first, Value second) {
    if (condition >= Op.F64_LT && condition <= Op.F64_NOT_LE) {
      code.loadFloat(0, first, true);
      code.loadFloat(1, second, true);
      assembler.emit(Opcode.UCOMISD, false, 1, ofRegister(0));
      return CONDITIONS[condition];
    }
    boolean isSwapped = first.isConstant() && !second.isConstant();
    Value left = isSwapped ? second : first;
    Value right = isSwapped ? first : second;
    boolean isWide = left.isWide || right.isWide;
    boolean isBitTest = condition >= Op.ANY_BIT;
    if (FunctionCode.isImmediate(right, isWide)) {
      Operand operand = code.toOperand(left, isWide, RAX);
      if (isBitTest) {
        assembler.testImmediate(isWide, operand, (int) right.constant);
      } else if (right.constant == 0 && operand.isRegister()) {
        assembler.emit(Opcode.TEST, isWide, operand.base(), operand);
      } else {
        assembler.emitImmediate(Alu.CMP, isWide, operand, (int) right.constant);
      }
    } else if (isBitTest) {
      int register = code.toRegister(left, isWide, RAX);
      assembler.emit(Opcode.TEST, isWide, register, code.toOperand(right, isWide, RCX));
    } else {
      int register = code.toRegister(left, isWide, RAX);
      assembler.emit(Alu.CMP, isWide, register, code.toOperand(right, isWide, RCX));
    }
    return isSwapped ? swapOperands(CONDITIONS[condition]) : CONDITIONS[condition];
  }

  private static Condition swapOperands(Condition condition) {
    return switch (condition) {
      case LESS -> Condition.GREATER;
      case GREATER_OR_EQUAL -> Condition.LESS_OR_EQUAL;
      case BELOW -> Condition.ABOVE;
      case ABOVE_OR_EQUAL -> Condition.BELOW_OR_EQUAL;
      default -> condition;
    };
  }

  /** {@code operation} is null for a multiplication. */
  private void emitAlu(@Nullable Alu operation, Node node) {
    Value output = node.getOutput();
    boolean isWide = code.graph.isResultWide(node);
    int target = code.selectTarget(output);
    boolean isSwapped =
        operation != Alu.SUB
            && (node.inputs[0].isConstant() || code.getRegister(node.inputs[1]) == target);
    Value left = node.inputs[isSwapped ? 1 : 0];
    Value right = node.inputs[isSwapped ? 0 : 1];
    if (code.getRegister(right) == target && code.getRegister(left) != target) {
      target = RAX;
    }
    if (!FunctionCode.isImmediate(right, isWide)) {
      emitAluWithOperand(operation, isWide, target, left, right);
    } else if (operation != null
        && left == output
        && left.isWide == isWide
        && code.getRegister(left) == Register.NONE) {
      assembler.emitImmediate(operation, isWide, code.locate(left), (int) right.constant);
      return;
    } else {
      emitAluWithImmediate(operation, isWide, target, left, (int) right.constant);
    }
    code.setResult(output, target, isWide);
  }

  private void emitAluWithOperand(
      @Nullable Alu operation, boolean isWide, int target, Value left, Value right) {
    if (operation == Alu.ADD
        && code.isInRegister(left, isWide)
        && code.isInRegister(right, isWide)
        && code.getRegister(left) != target) {
      Operand sum = ofMemory(code.getRegister(left), code.getRegister(right), 0);
      assembler.emit(Opcode.LEA, isWide, target, sum);
      return;
    }
    code.load(target, left, isWide);
    Operand operand = code.toOperand(right, isWide, RCX);
    if (operation == null) {
      assembler.emit(Opcode.IMUL, isWide, target, operand);
    } else {
      assembler.emit(operation, isWide, target, operand);
    }
  }

  private void emitAluWithImmediate(
      @Nullable Alu operation, boolean isWide, int target, Value left, int value) {
    boolean isSum = operation == Alu.ADD || (operation == Alu.SUB && value != Integer.MIN_VALUE);
    if (operation == null) {
      assembler.multiplyImmediate(isWide, target, code.toOperand(left, isWide, RAX), value);
    } else if (isSum && code.isInRegister(left, isWide) && code.getRegister(left) != target) {
      Operand sum = ofMemory(code.getRegister(left), operation == Alu.ADD ? value : -value);
      assembler.emit(Opcode.LEA, isWide, target, sum);
    } else if (operation == Alu.AND && (value == 0xFF || value == 0xFFFF)) {
      Opcode opcode = value == 0xFF ? Opcode.MOVZX_8 : Opcode.MOVZX_16;
      assembler.emit(opcode, false, target, code.toOperand(left, false, RAX));
    } else {
      code.load(target, left, isWide);
      assembler.emitImmediate(operation, isWide, ofRegister(target), value);
    }
  }

  void emitShift(Shift kind, Node node) {
    boolean isWide = code.graph.isResultWide(node);
    int target = code.selectTarget(node.getOutput());
    Value count = node.inputs[1];
    if (count.isConstant()) {
      code.loadExact(target, node.inputs[0], isWide);
      assembler.shift(kind, isWide, target, (int) count.constant & (isWide ? 63 : 31));
    } else {
      code.load(RCX, count, false);
      code.loadExact(target, node.inputs[0], isWide);
      assembler.shiftByCl(kind, isWide, target);
    }
    code.setResult(node.getOutput(), target, isWide);
  }

  /** {@code opcode} counts bits. */
  void emitCount(Opcode opcode, Node node) {
    boolean isWide = code.graph.isResultWide(node);
    assembler.emit(opcode, isWide, RAX, code.toOperand(node.inputs[0], isWide, RAX));
    code.setResult(node.getOutput(), RAX, isWide);
  }

  private void emitSelect(Node node) {
    boolean isWide = code.graph.isResultWide(node);
    Value ifTrue = node.inputs[0];
    Value ifFalse = node.inputs[1];
    Value condition = node.inputs[2];
    int target = code.selectTarget(node.getOutput());
    if (condition.isConstant()) {
      code.loadExact(target, (int) condition.constant != 0 ? ifTrue : ifFalse, isWide);
    } else if (selectCondition != null) {
      target = target == code.getRegister(ifTrue) ? RAX : target;
      Operand alternative = ofRegister(RCX);
      if (ifTrue.isConstant()) {
        loadKeepingFlags(RCX, ifTrue, isWide);
      } else {
        alternative = code.toOperand(ifTrue, isWide, RCX);
      }
      loadKeepingFlags(target, ifFalse, isWide);
      assembler.moveIf(selectCondition, isWide, target, alternative);
      selectCondition = null;
    } else {
      if (target == code.getRegister(condition) || target == code.getRegister(ifFalse)) {
        target = RAX;
      }
      Operand alternative = code.toOperand(ifFalse, isWide, RCX);
      code.load(target, ifTrue, isWide);
      assembler.emitImmediate(Alu.CMP, false, code.locate(condition), 0);
      assembler.moveIf(Condition.EQUAL, isWide, target, alternative);
    }
    code.setResult(node.getOutput(), target, isWide);
  }

  private void loadKeepingFlags(int register, Value value, boolean isWide) {
    if (value.isConstant() && (isWide ? value.constant : (int) value.constant) == 0) {
      assembler.storeImmediate(false, ofRegister(register), 0);
    } else {
      code.load(register, value, isWide);
    }
  }

  /** {@code resultRegister} selects the quotient or the remainder. */
  private void emitDivision(Node node, boolean isSigned, int resultRegister) {
    boolean isWide = code.graph.isResultWide(node);
    Value divisor = node.inputs[1];
    code.load(RCX, divisor, isWide);
    code.load(RAX, node.inputs[0], isWide);
    Label end = new Label();
    if (isSigned) {
      if (!divisor.isConstant() || divisor.constant == -1) {
        assembler.emitImmediate(Alu.CMP, isWide, ofRegister(RCX), -1);
        end = code.divertIf(Condition.EQUAL, () -> emitDivisionByMinusOne(isWide, resultRegister));
      }
      assembler.emit(Opcode.LEA, isWide, RDX, ofMemory(RCX, 1));
      assembler.emitImmediate(Alu.CMP, isWide, ofRegister(RDX), 1);
      code.fallBackIf(Condition.BELOW_OR_EQUAL);
    } else {
      assembler.emit(Opcode.TEST, isWide, RCX, ofRegister(RCX));
      code.fallBackIf(Condition.EQUAL);
    }
    assembler.divide(isSigned, isWide, RCX);
    assembler.bind(end);
    code.setResult(node.getOutput(), resultRegister, isWide);
  }

  private void emitDivisionByMinusOne(boolean isWide, int resultRegister) {
    if (resultRegister == RDX) {
      assembler.loadImmediate(RDX, 0);
    } else {
      assembler.negate(isWide, RAX);
      code.fallBackIf(Condition.OVERFLOW);
    }
  }
}
