package dev.pawl.sandbox.compiler;

import static dev.pawl.sandbox.x64.Operand.ofMemory;
import static dev.pawl.sandbox.x64.Operand.ofRegister;
import static dev.pawl.sandbox.x64.Register.RAX;
import static dev.pawl.sandbox.x64.Register.RBX;
import static dev.pawl.sandbox.x64.Register.RCX;

import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.graph.Block;
import dev.pawl.sandbox.graph.Node;
import dev.pawl.sandbox.verifier.MachineCode;
import dev.pawl.sandbox.x64.Alu;
import dev.pawl.sandbox.x64.Opcode;
import dev.pawl.sandbox.x64.Operand;
import dev.pawl.sandbox.x64.Shift;

/** Emits the nodes that do not end a block. */
final class NodeEmitter {
  private final FunctionCode code;
  private final IntegerEmitter integers;
  private final FloatEmitter floats;
  private final AccessEmitter accesses;
  private final CallEmitter calls;

  NodeEmitter(FunctionCode code, IntegerEmitter integers, CallEmitter calls) {
    this.code = code;
    this.integers = integers;
    this.calls = calls;
    floats = new FloatEmitter(code);
    accesses = new AccessEmitter(code);
  }

  /** {@code next} follows {@code node} in {@code block}, and may take its result without a move. */
  void emit(Node node, Node next, Block block) {
    int op = node.op;
    int immediate = (int) node.immediate;
    switch (op) {
      case Node.GUARD ->
          code.fallBackIf(integers.compare(immediate, node.inputs[0], node.inputs[1]));
      case Op.GLOBAL_GET -> {
        boolean isWide = code.graph.isGlobalWide(immediate);
        int target = code.selectTarget(node.getOutput());
        code.assembler.load(isWide, target, locateGlobal(immediate));
        code.setResult(node.getOutput(), target, isWide);
      }
      case Op.GLOBAL_SET ->
          code.store(
              locateGlobal(immediate), node.inputs[0], code.graph.isGlobalWide(immediate), RAX);
      case Node.SET_RESULT -> code.store(code.locateArgument(immediate), node.inputs[0], true, RAX);
      case Node.GET_RESULT -> code.loadResult(node.getOutput(), code.locateArgument(immediate));
      case Op.CALL, Op.CALL_INDIRECT -> calls.emitGuestCall(node);
      case Op.MEMORY_COPY -> calls.emitBulkCall(node, MachineCode.Stub.COPY);
      case Op.MEMORY_FILL -> calls.emitBulkCall(node, MachineCode.Stub.FILL);
      case Op.CALL_HOST, Op.CALL_WASI, Op.MEMORY_SIZE, Op.MEMORY_GROW, Op.MEMORY_INIT ->
          code.exitToHost(node);
      case Op.RARE_NUMERIC -> emitRareNumeric(node, immediate);
      default -> {
        if (Op.getAccessBytes(op) > 0) {
          accesses.emit(node, block);
        } else if (op >= Op.F32_EQ && op <= Op.I64_FROM_F64_SATURATED) {
          floats.emit(node, next);
        } else {
          integers.emit(node, next);
        }
      }
    }
  }

  /** {@code opcode} is as for {@link RareNumerics#evaluate}. */
  private void emitRareNumeric(Node node, int opcode) {
    switch (opcode) {
      case 0x67, 0x79 -> integers.emitCount(Opcode.LZCNT, node);
      case 0x68, 0x7A -> integers.emitCount(Opcode.TZCNT, node);
      case 0x69, 0x7B -> integers.emitCount(Opcode.POPCNT, node);
      case 0x78, 0x8A -> integers.emitShift(Shift.ROR, node);
      case 0x8D, 0x8E, 0x8F, 0x90 -> floats.emitRounding(node, opcode - 0x8D);
      case 0x9B, 0x9C, 0x9D, 0x9E -> floats.emitRounding(node, opcode - 0x9B);
      case 0xA6 -> emitCopySign(node);
      case 0xAB, 0xB1, 0xC8, 0xCC -> floats.emitUnsignedTruncation(node);
      case 0xB5, 0xBA -> floats.emitFromUnsigned(node);
      default -> code.exitToHost(node);
    }
  }

  private void emitCopySign(Node node) {
    code.load(RAX, node.inputs[0], true);
    code.load(RCX, node.inputs[1], true);
    code.assembler.emit(Alu.XOR, true, RCX, ofRegister(RAX));
    code.assembler.shift(Shift.SHR, true, RCX, Long.SIZE - 1);
    code.assembler.shift(Shift.SHL, true, RCX, Long.SIZE - 1);
    code.assembler.emit(Alu.XOR, true, RAX, ofRegister(RCX));
    code.setResult(node.getOutput(), RAX, true);
  }

  private static Operand locateGlobal(int slot) {
    return ofMemory(RBX, ContextLayout.getGlobalOffset(slot));
  }
}
