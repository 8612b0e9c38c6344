package dev.pawl.sandbox.compiler;

import static dev.pawl.sandbox.x64.Operand.ofMemory;
import static dev.pawl.sandbox.x64.Operand.ofRegister;
import static dev.pawl.sandbox.x64.Register.RAX;
import static dev.pawl.sandbox.x64.Register.RBP;
import static dev.pawl.sandbox.x64.Register.RBX;
import static dev.pawl.sandbox.x64.Register.RCX;

import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.graph.Block;
import dev.pawl.sandbox.graph.Check;
import dev.pawl.sandbox.graph.Node;
import dev.pawl.sandbox.graph.Value;
import dev.pawl.sandbox.verifier.MachineCode;
import dev.pawl.sandbox.x64.Assembler;
import dev.pawl.sandbox.x64.Condition;
import dev.pawl.sandbox.x64.Label;
import dev.pawl.sandbox.x64.Opcode;
import dev.pawl.sandbox.x64.Operand;
import dev.pawl.sandbox.x64.Register;

/** Emits loads and stores of the linear memory, with their checks. */
final class AccessEmitter {
  private final FunctionCode code;
  private final Assembler assembler;

  AccessEmitter(FunctionCode code) {
    this.code = code;
    assembler = code.assembler;
  }

  void emit(Node node, Block block) {
    Value base = node.inputs[0];
    int index = code.getRegister(base);
    if (!base.isConstant() && (index == Register.NONE || base.isWide)) {
      index = RAX;
      assembler.load(false, RAX, code.locate(base));
    }
    if (node.check != null) {
      emitCheck(node.check, index, block);
    }
    Operand address = ofMemory(RBX, index, (int) node.immediate);
    if (Op.isStore(node.op)) {
      emitStore(node.op, address, node.inputs[1]);
    } else {
      emitLoad(node.op, address, node.getOutput());
    }
  }

  private void emitCheck(Check check, int index, Block block) {
    assembler.compareByte(ofMemory(RBP, index, check.low), check.end - check.low);
    Label end = new Label();
    if (check.missCount > 0 && 2 * check.missCount > block.count) {
      assembler.jumpIf(Condition.ABOVE_OR_EQUAL, end);
      emitTouch(check, index);
    } else {
      Runnable miss =
          () -> {
            emitTouch(check, index);
            assembler.jump(end);
          };
      assembler.jumpIf(Condition.BELOW, code.defer(check.missCount, miss));
    }
    assembler.bind(end);
  }

  private void emitTouch(Check check, int index) {
    if (index == Register.NONE) {
      assembler.loadImmediate(RAX, 0);
    } else if (index != RAX) {
      assembler.load(false, RAX, ofRegister(index));
    }
    assembler.loadImmediate(
        RCX, (long) check.low << 16 | (check.high - check.low) << 8 | (check.end - check.low));
    code.callStub(MachineCode.Stub.TOUCH);
  }

  private void emitStore(int op, Operand address, Value value) {
    if (op == Op.STORE_32 || op == Op.STORE_64) {
      code.store(address, value, op == Op.STORE_64, RCX);
    } else if (op == Op.STORE_8 && value.isConstant()) {
      assembler.storeByte(address, (int) value.constant);
    } else {
      Opcode opcode = op == Op.STORE_8 ? Opcode.MOV_STORE_8 : Opcode.MOV_STORE_16;
      assembler.emit(opcode, false, code.toRegister(value, false, RCX), address);
    }
  }

  private void emitLoad(int op, Operand address, Value output) {
    boolean isSigned = op == Op.LOAD_8_S || op == Op.LOAD_16_S || op == Op.LOAD_32_S;
    boolean isWide = op == Op.LOAD_64 || (isSigned && output.isWide);
    Opcode opcode =
        switch (op) {
          case Op.LOAD_8_S -> Opcode.MOVSX_8;
          case Op.LOAD_8_U -> Opcode.MOVZX_8;
          case Op.LOAD_16_S -> Opcode.MOVSX_16;
          case Op.LOAD_16_U -> Opcode.MOVZX_16;
          case Op.LOAD_32_S -> isWide ? Opcode.MOVSXD : Opcode.MOV;
          default -> Opcode.MOV;
        };
    int target = code.selectTarget(output);
    assembler.emit(opcode, isWide, target, address);
    code.setResult(output, target, output.isWide);
  }
}
