package dev.pawl.sandbox;

import static dev.pawl.sandbox.Instruction.FIRST_LOCAL;
import static dev.pawl.sandbox.Instruction.getA;
import static dev.pawl.sandbox.Instruction.getB;
import static dev.pawl.sandbox.Instruction.getC;
import static dev.pawl.sandbox.Instruction.getD;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** One instruction of the register code, with its registers and its successors made explicit. */
final class DecodedInstruction {
  final int pc;
  final long word;
  final int op;

  /** The registers that it reads. A call's arguments come first, in order. */
  final List<Integer> inputs = new ArrayList<>();

  /** The registers that it writes. A call always has one: with no result, that one is free. */
  final List<Integer> outputs = new ArrayList<>();

  final List<Integer> jumpTargets = new ArrayList<>();

  /** The index after its operand words, or after the entries of its jump table. */
  final int nextPc;

  /** {@code entry} is the index of the header of the function that contains {@code pc}. */
  DecodedInstruction(long[] code, int entry, int pc) {
    this.pc = pc;
    word = code[pc];
    op = Instruction.getOp(word);
    nextPc = pc + 1 + decodeOperands(code, entry);
    if (Op.isJump(op)) {
      jumpTargets.add(nextPc + Instruction.getDistance(word));
    }
  }

  boolean isCall() {
    return op == Op.CALL || op == Op.CALL_INDIRECT;
  }

  boolean canFallThrough() {
    return switch (op) {
      case Op.JUMP, Op.MOVE_JUMP, Op.JUMP_TABLE, Op.RETURN, Op.UNREACHABLE -> false;
      default -> true;
    };
  }

  /** Returns the number of words that follow the first. */
  private int decodeOperands(long[] code, int entry) {
    int a = getA(word);
    int b = getB(word);
    int c = getC(word);
    int d = getD(word);
    return switch (op) {
      case Op.JUMP, Op.UNREACHABLE -> 0;
      case Op.MOVE_JUMP -> addOperands(List.of(b), List.of(c), 0);
      case Op.MOVE_PAIR -> addOperands(d == a ? List.of(b) : List.of(b, d), List.of(a, c), 0);
      case Op.SELECT -> addOperands(List.of(b, c, (int) code[pc + 1] / Long.BYTES), List.of(a), 1);
      case Op.CONSTANT -> addOperands(List.of(), List.of(a), 1);
      case Op.GLOBAL_GET, Op.MEMORY_SIZE -> addOperands(List.of(), List.of(a), 0);
      case Op.GLOBAL_SET -> addOperands(List.of(b), List.of(), 0);
      case Op.MEMORY_GROW -> addOperands(List.of(b), List.of(a), 0);
      case Op.MEMORY_COPY, Op.MEMORY_FILL -> addOperands(List.of(b, c, a), List.of(), 0);
      case Op.MEMORY_INIT -> addOperands(List.of(b, c, a), List.of(), 1);
      case Op.RETURN -> addOperands(listRegisters(b, d), List.of(), 0);
      case Op.CALL_WASI ->
          addOperands(
              listRegisters(FIRST_LOCAL, FunctionHeader.getParameterCount(code[entry])),
              List.of(a),
              0);
      case Op.CALL_HOST -> decodeHostCall(code);
      case Op.CALL, Op.CALL_INDIRECT -> decodeCall(code);
      case Op.JUMP_TABLE -> decodeJumpTable(code, entry);
      default -> {
        if (Op.getAccessBytes(op) > 0) {
          yield Op.isStore(op)
              ? addOperands(List.of(b, d, a), List.of(), 0)
              : addOperands(List.of(b, d), Op.isUpdate(op) ? List.of() : List.of(a), 0);
        }
        if (Superinstructions.findParts(op) != null) {
          yield addOperands(List.of(b, c, d), List.of(a), 0);
        }
        Operation operation = Operation.find(op);
        boolean isUnary = operation != null && operation.rightType() == null;
        yield addOperands(
            isUnary ? List.of(b) : List.of(b, c), Op.isJump(op) ? List.of() : List.of(a), 0);
      }
    };
  }

  private int addOperands(List<Integer> read, List<Integer> written, int operandWordCount) {
    inputs.addAll(read);
    outputs.addAll(written);
    return operandWordCount;
  }

  private static List<Integer> listRegisters(int first, int count) {
    return IntStream.range(first, first + count).boxed().toList();
  }

  private int decodeHostCall(long[] code) {
    HostFunction function = HostFunction.values()[getD(word)];
    long next = code[pc + 1];
    boolean hasOperandWord = function == HostFunction.SEND;
    return addOperands(
        List.of(getB(word), getC(word), getA(word), getA(next), getB(next), getC(next))
            .subList(0, Math.min(function.getType().parameters().size(), hasOperandWord ? 6 : 3)),
        listRegisters(getA(word), function.getType().results().size()),
        hasOperandWord ? 1 : 0);
  }

  private int decodeCall(long[] code) {
    int argumentCount = getD(word);
    for (int index = 0; index < argumentCount; index++) {
      inputs.add((int) (code[pc + 2 + index / 4] >>> (16 * (index % 4))) & 0xFFFF);
    }
    return addOperands(
        op == Op.CALL ? List.of() : List.of(getC(word)),
        List.of(getA(word)),
        1 + Math.ceilDiv(argumentCount, 4));
  }

  private int decodeJumpTable(long[] code, int entry) {
    // In a function with no constant register left, a CONSTANT instruction precedes the table.
    long lastIndex =
        getC(word) < FIRST_LOCAL
            ? FunctionHeader.getConstant(code, entry, getC(word))
            : code[pc - 1];
    for (int jumpPc = pc + 1; jumpPc <= pc + 1 + lastIndex; jumpPc++) {
      jumpTargets.add(jumpPc + 1 + Instruction.getDistance(code[jumpPc]));
    }
    return addOperands(List.of(getB(word)), List.of(), jumpTargets.size());
  }
}
