package dev.pawl.sandbox.compiler;

import static dev.pawl.sandbox.x64.Operand.ofMemory;
import static dev.pawl.sandbox.x64.Operand.ofRegister;
import static dev.pawl.sandbox.x64.Register.RAX;
import static dev.pawl.sandbox.x64.Register.RBX;
import static dev.pawl.sandbox.x64.Register.RCX;
import static dev.pawl.sandbox.x64.Register.RSP;

import dev.pawl.sandbox.graph.FunctionGraph;
import dev.pawl.sandbox.graph.Node;
import dev.pawl.sandbox.graph.Value;
import dev.pawl.sandbox.verifier.MachineCode;
import dev.pawl.sandbox.x64.Alu;
import dev.pawl.sandbox.x64.Assembler;
import dev.pawl.sandbox.x64.Condition;
import dev.pawl.sandbox.x64.Label;
import dev.pawl.sandbox.x64.Opcode;
import dev.pawl.sandbox.x64.Operand;
import dev.pawl.sandbox.x64.Register;
import java.util.ArrayList;
import java.util.List;

/**
 * Emits one function's moves between values and registers, and keeps its out-of-line code.
 *
 * <p>{@code isWide} says whether an instruction uses 64 bits of a value. The register of a narrow
 * web always has a zero upper half, so that it can be the index of an access.
 */
final class FunctionCode {
  final ModuleCode module;
  final FunctionGraph graph;
  final RegisterAllocator allocation;
  final Assembler assembler;

  private final List<Runnable> hotPaths = new ArrayList<>();
  private final List<Runnable> coldPaths = new ArrayList<>();
  private boolean isInHotSection;

  FunctionCode(ModuleCode module, FunctionGraph graph) {
    this.module = module;
    this.graph = graph;
    allocation =
        new RegisterAllocator(graph, module.selection.profile().getCallbackCount(), module.budget);
    assembler = new Assembler(module.hotCode);
  }

  void startSection(boolean isHot) {
    isInHotSection = isHot;
    assembler.setSection(isHot ? module.hotCode : module.coldCode);
  }

  void endSection() {
    (isInHotSection ? hotPaths : coldPaths).forEach(Runnable::run);
  }

  /** Emits {@code path}, which ends with a jump, after the blocks. Returns its label. */
  Label defer(long runCount, Runnable path) {
    Label label = new Label();
    (isInHotSection && runCount > 0 && module.isHot(runCount) ? hotPaths : coldPaths)
        .add(
            () -> {
              assembler.bind(label);
              path.run();
            });
    return label;
  }

  /** Emits a jump to a rare {@code path}, and returns the label at which that continues. */
  Label divertIf(Condition condition, Runnable path) {
    Label continuation = new Label();
    assembler.jumpIf(
        condition,
        defer(
            0,
            () -> {
              path.run();
              assembler.jump(continuation);
            }));
    return continuation;
  }

  void fallBackIf(Condition condition) {
    assembler.jumpIf(condition, module.getStub(MachineCode.Stub.FALLBACK));
  }

  void fallBack() {
    assembler.jump(module.getStub(MachineCode.Stub.FALLBACK));
  }

  void callStub(MachineCode.Stub stub) {
    assembler.call(module.getStub(stub));
  }

  /** Emits the contract's table jump on the index in {@code rax}, without its last instruction. */
  void loadTableTarget(ModuleCode.Table table) {
    assembler.loadImmediate(RCX, table.lastEntry());
    assembler.emit(Alu.CMP, false, RAX, ofRegister(RCX));
    assembler.moveIf(Condition.ABOVE_OR_EQUAL, false, RAX, ofRegister(RCX));
    assembler.loadAddress(RCX, table.label());
    assembler.emit(Opcode.MOVSXD, true, RAX, ofMemory(RCX, RAX, 2, 0));
    assembler.emit(Alu.ADD, true, RAX, ofRegister(RCX));
  }

  Operand locateArgument(int index) {
    return ofMemory(RBX, module.layout.getArgumentOffset(index));
  }

  int getRegister(Value value) {
    return allocation.getRegister(value);
  }

  /** Returns whether an instruction can use the register of {@code value} as it is. */
  boolean isInRegister(Value value, boolean isWide) {
    return getRegister(value) != Register.NONE && (value.isWide || !isWide);
  }

  Operand locate(Value web) {
    int register = getRegister(web);
    return register == Register.NONE
        ? ofMemory(RSP, Long.BYTES * allocation.getSlot(web))
        : ofRegister(register);
  }

  /** Returns the register in which to compute {@code output}. */
  int selectTarget(Value output) {
    return getRegister(output) == Register.NONE ? RAX : getRegister(output);
  }

  static boolean isImmediate(Value value, boolean isWide) {
    return value.isConstant() && !(isWide && value.isWide);
  }

  /** Leaves the upper half unspecified if not {@code isWide}. May change the flags. */
  void load(int register, Value value, boolean isWide) {
    if (value.isConstant()) {
      assembler.loadImmediate(
          register, isWide ? value.constant : Integer.toUnsignedLong((int) value.constant));
    } else if (isWide && !value.isWide) {
      assembler.emit(Opcode.MOVSXD, true, register, locate(value));
    } else if (getRegister(value) != register) {
      assembler.load(isWide, register, locate(value));
    }
  }

  /** Clears the upper half if not {@code isWide}. */
  void loadExact(int register, Value value, boolean isWide) {
    if (!isWide && value.isWide && getRegister(value) == register) {
      assembler.load(false, register, ofRegister(register));
    } else {
      load(register, value, isWide);
    }
  }

  Operand toOperand(Value value, boolean isWide, int scratchRegister) {
    if (value.isConstant() || (isWide && !value.isWide)) {
      load(scratchRegister, value, isWide);
      return ofRegister(scratchRegister);
    }
    return locate(value);
  }

  int toRegister(Value value, boolean isWide, int scratchRegister) {
    if (isInRegister(value, isWide)) {
      return getRegister(value);
    }
    load(scratchRegister, value, isWide);
    return scratchRegister;
  }

  /** Moves a result to {@code output}. If not {@code isWide}, its upper half is zero. */
  void setResult(Value output, int register, boolean isWide) {
    int source = register;
    if (output.isWide && !isWide) {
      source = getRegister(output) == Register.NONE ? register : getRegister(output);
      assembler.emit(Opcode.MOVSXD, true, source, ofRegister(register));
    }
    if (getRegister(output) != source || (isWide && !output.isWide)) {
      assembler.store(output.isWide, locate(output), source);
    }
  }

  void move(Value output, Value input) {
    if (getRegister(output) != Register.NONE) {
      loadExact(getRegister(output), input, output.isWide);
    } else if (allocation.getSlot(input) != allocation.getSlot(output)
        || input.isWide != output.isWide) {
      store(locate(output), input, output.isWide, RAX);
    }
  }

  void store(Operand destination, Value value, boolean isWide, int scratchRegister) {
    if (isImmediate(value, isWide)) {
      assembler.storeImmediate(isWide, destination, (int) value.constant);
    } else {
      assembler.store(isWide, destination, toRegister(value, isWide, scratchRegister));
    }
  }

  void loadFloat(int xmmRegister, Value value, boolean isDouble) {
    assembler.emit(Opcode.MOVD, isDouble, xmmRegister, toOperand(value, isDouble, RAX));
  }

  /** Lets Java execute {@code node}. */
  void exitToHost(Node node) {
    for (int index = 0; index < node.inputs.length; index++) {
      store(locateArgument(index), node.inputs[index], true, RAX);
    }
    assembler.loadImmediate(RCX, ContextLayout.encodeExit(node.op, (int) node.immediate));
    callStub(MachineCode.Stub.EXIT);
    if (node.hasOutput()) {
      loadResult(node.getOutput(), locateArgument(ContextLayout.EXIT_RESULT_INDEX));
    }
  }

  /** {@code source} has all 64 bits of the value. */
  void loadResult(Value output, Operand source) {
    assembler.load(output.isWide, selectTarget(output), source);
    setResult(output, selectTarget(output), output.isWide);
  }
}
