package dev.pawl.sandbox.compiler;

import static dev.pawl.sandbox.x64.Operand.ofMemory;
import static dev.pawl.sandbox.x64.Operand.ofRegister;
import static dev.pawl.sandbox.x64.Register.R15;
import static dev.pawl.sandbox.x64.Register.RAX;
import static dev.pawl.sandbox.x64.Register.RBX;
import static dev.pawl.sandbox.x64.Register.RCX;
import static dev.pawl.sandbox.x64.Register.RSP;

import dev.pawl.sandbox.code.FunctionType;
import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.code.ValueType;
import dev.pawl.sandbox.graph.CompilerBudget;
import dev.pawl.sandbox.graph.FunctionGraph;
import dev.pawl.sandbox.graph.Node;
import dev.pawl.sandbox.graph.Value;
import dev.pawl.sandbox.verifier.MachineCode;
import dev.pawl.sandbox.x64.Alu;
import dev.pawl.sandbox.x64.Assembler;
import dev.pawl.sandbox.x64.Condition;
import dev.pawl.sandbox.x64.Opcode;
import dev.pawl.sandbox.x64.Register;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Emits a function's frame and its calls. */
final class CallEmitter {
  private static final List<Integer> ARGUMENT_REGISTERS = ContextLayout.ARGUMENT_REGISTERS;
  private static final int MAX_FRAME_BYTES = 32 << 10;

  private static final FunctionType BULK_TYPE =
      new FunctionType(Collections.nCopies(3, ValueType.I32), List.of());

  /** If {@code isWide} differs from {@code isSourceWide}, the move truncates or extends. */
  private record Move(int target, int source, boolean isWide, boolean isSourceWide) {}

  private final FunctionCode code;
  private final Assembler assembler;
  private final int[] savedRegisters;
  private final int slotBytes;

  CallEmitter(FunctionCode code) {
    this.code = code;
    assembler = code.assembler;
    savedRegisters = code.allocation.getSavedRegisters();
    // A caller's frame has a sixteenth of the size of the interpreter's, or more, and so at least
    // 64 bytes. The stack's budget then implies the interpreter's limits on depth and on frames.
    int minSlotCount = Math.ceilDiv(code.graph.maxCallRegister, 16) - 1 - savedRegisters.length;
    slotBytes = Long.BYTES * Math.max(code.allocation.getSlotCount(), minSlotCount);
    if (slotBytes > MAX_FRAME_BYTES) {
      throw new CompilerBudget.ExceededException("the size of a frame");
    }
  }

  void emitPrologue() {
    for (int register : savedRegisters) {
      assembler.push(register);
    }
    if (slotBytes > 0) {
      assembler.emitImmediate(Alu.SUB, true, ofRegister(RSP), slotBytes);
    }
    if (code.graph.maxCallRegister > 0) {
      assembler.emit(Alu.CMP, true, RSP, ofMemory(RBX, ContextLayout.STACK_LIMIT));
      code.fallBackIf(Condition.BELOW);
    }

    List<Move> moves = new ArrayList<>();
    List<Runnable> loads = new ArrayList<>();
    for (Value value : code.graph.blocks.getFirst().liveValues) {
      int parameter = code.graph.findParameter(value);
      if (parameter < 0) {
        loads.add(() -> code.move(value, Value.ofConstant(0)));
        continue;
      }
      boolean isWide = FunctionGraph.isWide(code.graph.type.parameters().get(parameter));
      int target = code.selectTarget(value);
      if (parameter >= ARGUMENT_REGISTERS.size()) {
        loads.add(
            () -> {
              assembler.load(isWide, target, code.locateArgument(parameter));
              code.setResult(value, target, isWide);
            });
      } else if (code.getRegister(value) == Register.NONE) {
        code.setResult(value, ARGUMENT_REGISTERS.get(parameter), isWide);
      } else {
        // The verifier assumes nothing about the upper half of an argument.
        moves.add(
            new Move(
                target, ARGUMENT_REGISTERS.get(parameter), value.isWide, isWide || !value.isWide));
      }
    }
    emitParallelMoves(moves);
    loads.forEach(Runnable::run);
  }

  /** {@code fuelWords} is what the function has not charged yet. */
  void emitReturn(Node node, int fuelWords) {
    if (node.inputs.length > 0) {
      code.load(RAX, node.inputs[0], FunctionGraph.isWide(code.graph.type.results().getFirst()));
    }
    if (slotBytes > 0) {
      assembler.emitImmediate(Alu.ADD, true, ofRegister(RSP), slotBytes);
    }
    for (int index = savedRegisters.length - 1; index >= 0; index--) {
      assembler.pop(savedRegisters[index]);
    }
    assembler.emitImmediate(Alu.SUB, true, ofRegister(R15), fuelWords);
    assembler.jumpIf(Condition.LESS, code.module.getStub(MachineCode.Stub.SUSPEND));
    assembler.emitReturn();
  }

  void emitBulkCall(Node node, MachineCode.Stub stub) {
    passArguments(node, BULK_TYPE);
    code.callStub(stub);
  }

  void emitGuestCall(Node node) {
    passArguments(node, node.type);
    if (node.op == Op.CALL) {
      assembler.call(code.module.getFunction((int) node.immediate));
    } else {
      code.module
          .findCallTable(node.immediate)
          .ifPresentOrElse(this::emitTableCall, code::fallBack);
    }
    if (node.hasOutput() && node.getOutput().useCount > 0) {
      code.setResult(node.getOutput(), RAX, code.graph.isResultWide(node));
    }
  }

  private void emitTableCall(ModuleCode.Table table) {
    assembler.emitImmediate(Alu.SUB, false, ofRegister(RAX), table.low());
    code.loadTableTarget(table);
    assembler.callIndirect(ofRegister(RAX));
  }

  /** Also loads the index of an indirect call into {@code rax}. */
  private void passArguments(Node node, FunctionType type) {
    List<Move> moves = new ArrayList<>();
    List<Runnable> loads = new ArrayList<>();
    for (int index = 0; index < type.parameters().size(); index++) {
      Value value = node.inputs[index];
      boolean isWide = FunctionGraph.isWide(type.parameters().get(index));
      if (index >= ARGUMENT_REGISTERS.size()) {
        code.store(code.locateArgument(index), value, isWide, RAX);
        continue;
      }
      int target = ARGUMENT_REGISTERS.get(index);
      if (code.getRegister(value) == Register.NONE) {
        loads.add(() -> code.load(target, value, isWide));
      } else {
        moves.add(new Move(target, code.getRegister(value), isWide, isWide && value.isWide));
      }
    }
    if (node.op == Op.CALL_INDIRECT) {
      code.load(RAX, node.inputs[type.parameters().size()], false);
    }
    emitParallelMoves(moves);
    loads.forEach(Runnable::run);
  }

  private void emitParallelMoves(List<Move> moves) {
    while (!moves.isEmpty()) {
      Move ready = moves.stream().filter(move -> !isBlocked(move, moves)).findFirst().orElse(null);
      if (ready == null) {
        int source = moves.getFirst().target();
        assembler.load(true, RCX, ofRegister(source));
        moves.replaceAll(
            it ->
                it.source() == source
                    ? new Move(it.target(), RCX, it.isWide(), it.isSourceWide())
                    : it);
        continue;
      }
      moves.remove(ready);
      if (ready.isWide() && !ready.isSourceWide()) {
        assembler.emit(Opcode.MOVSXD, true, ready.target(), ofRegister(ready.source()));
      } else if (ready.target() != ready.source() || ready.isWide() != ready.isSourceWide()) {
        assembler.load(ready.isWide(), ready.target(), ofRegister(ready.source()));
      }
    }
  }

  private static boolean isBlocked(Move move, List<Move> moves) {
    return moves.stream()
        .anyMatch(it -> it.source() == move.target() && it.target() != move.target());
  }
}
