package dev.pawl.sandbox.decode;

import static dev.pawl.sandbox.code.Instruction.ZERO;
import static dev.pawl.sandbox.code.Instruction.encode;
import static dev.pawl.sandbox.code.ValueType.I32;

import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.code.FunctionType;
import dev.pawl.sandbox.code.Instruction;
import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.code.ValueType;
import dev.pawl.sandbox.decode.CodeBuffer.Label;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Validates and compiles the blocks and branches of one function, without recursion. */
final class ControlCompiler {
  private static final int MAX_NESTING_DEPTH = 10_000;

  /** An open block. Its parameters and results live in the temporaries from {@code height}. */
  private static final class Block {
    final FunctionType type;
    final boolean isLoop;
    final int height;
    final boolean isParentUnreachable;
    final Label label = new Label();

    /** Where an {@code if} continues when its condition is false, until {@code else} is seen. */
    @Nullable Label elseLabel;

    Block(FunctionType type, boolean isLoop, int height, boolean isParentUnreachable) {
      this.type = type;
      this.isLoop = isLoop;
      this.height = height;
      this.isParentUnreachable = isParentUnreachable;
    }

    List<ValueType> getBranchTypes() {
      return isLoop ? type.parameters() : type.results();
    }
  }

  private final ModuleDefinition module;
  private final BinaryReader reader;
  private final CodeBuffer code;
  private final OperandStack stack;
  private final List<ValueType> resultTypes;
  private final List<Block> blocks = new ArrayList<>();

  ControlCompiler(
      ModuleDefinition module,
      BinaryReader reader,
      CodeBuffer code,
      OperandStack stack,
      List<ValueType> resultTypes) {
    this.module = module;
    this.reader = reader;
    this.code = code;
    this.stack = stack;
    this.resultTypes = resultTypes;
    blocks.add(new Block(new FunctionType(List.of(), resultTypes), false, 0, false));
  }

  boolean hasOpenBlock() {
    return !blocks.isEmpty();
  }

  void compileBlock() throws InvalidModuleException {
    openBlock(false);
  }

  void compileLoop() throws InvalidModuleException {
    code.bind(openBlock(true).label);
  }

  void compileIf() throws InvalidModuleException {
    long jump = popCondition();
    Label elseLabel = new Label();
    openBlock(false).elseLabel = elseLabel;
    code.emitJump(negate(jump), elseLabel);
  }

  void compileElse() throws InvalidModuleException {
    Block block = blocks.getLast();
    Label elseLabel = block.elseLabel;
    if (elseLabel == null) {
      throw reader.createError("else without if");
    }
    moveResults(block);
    code.emitJump(Op.JUMP, block.label);
    code.bind(elseLabel);
    block.elseLabel = null;
    stack.setBlock(block.height, false);
    stack.pushAll(block.type.parameters());
  }

  void compileEnd() throws InvalidModuleException {
    Block block = blocks.removeLast();
    moveResults(block);
    if (block.elseLabel != null) {
      reader.require(
          block.type.parameters().equals(block.type.results()), "type mismatch: else is missing");
      code.bind(block.elseLabel);
    }
    if (!block.isLoop) {
      code.bind(block.label);
    }
    stack.setBlock(hasOpenBlock() ? blocks.getLast().height : 0, block.isParentUnreachable);
    stack.pushAll(block.type.results());
    if (!hasOpenBlock()) {
      compileReturn();
    }
  }

  void compileReturn() throws InvalidModuleException {
    int[] results = stack.popAll(resultTypes);
    if (results.length == 1) {
      code.emit(encode(Op.RETURN, 0, results[0], 0, 1));
    } else {
      stack.emitMoves(results, stack.getHeight());
      code.emit(encode(Op.RETURN, 0, stack.getTemporary(stack.getHeight()), 0, results.length));
    }
    stack.markUnreachable();
  }

  void compileBranch() throws InvalidModuleException {
    emitBranch(readTarget());
    stack.markUnreachable();
  }

  void compileBranchIf() throws InvalidModuleException {
    Block target = readTarget();
    long jump = popCondition();
    List<ValueType> types = target.getBranchTypes();
    if (types.isEmpty()) {
      code.emitJump(jump, target.label);
      return;
    }
    // In unreachable code this also gives the operands the label's types.
    int[] values = stack.popAll(types);
    for (int i = 0; i < values.length; i++) {
      stack.pushAlias(types.get(i), values[i]);
    }
    Label notTaken = new Label();
    code.emitJump(negate(jump), notTaken);
    emitBranch(target);
    code.bind(notTaken);
  }

  void compileBranchTable() throws InvalidModuleException {
    int caseCount = reader.readLength();
    stack.pushConstant(ValueType.I64, caseCount);
    int[] operands = stack.popAll(List.of(I32, ValueType.I64));
    code.emit(encode(Op.JUMP_TABLE, 0, operands[0], operands[1], 0));
    // A target that takes values gets one stub that moves them.
    Map<Block, Label> stubs = new LinkedHashMap<>();
    int arity = -1;
    for (int i = 0; i <= caseCount; i++) {
      Block target = readTarget();
      int targetArity = target.getBranchTypes().size();
      reader.require(i == 0 || targetArity == arity, "type mismatch between br_table targets");
      arity = targetArity;
      code.emitJump(
          Op.JUMP, arity == 0 ? target.label : stubs.computeIfAbsent(target, _ -> new Label()));
    }
    for (Map.Entry<Block, Label> stub : stubs.entrySet()) {
      code.bind(stub.getValue());
      emitBranch(stub.getKey());
    }
    stack.markUnreachable();
  }

  private Block openBlock(boolean isLoop) throws InvalidModuleException {
    if (blocks.size() > MAX_NESTING_DEPTH) {
      throw reader.createError("more than " + MAX_NESTING_DEPTH + " nested blocks");
    }
    FunctionType type = readBlockType();
    int[] arguments = stack.popAll(type.parameters());
    stack.detachAllLocals();
    Block block = new Block(type, isLoop, stack.getHeight(), stack.isUnreachable());
    blocks.add(block);
    stack.emitMoves(arguments, block.height);
    stack.setBlock(block.height, false);
    stack.pushAll(type.parameters());
    return block;
  }

  private FunctionType readBlockType() throws InvalidModuleException {
    int first = reader.peekByte();
    if (first == 0x40) {
      reader.readByte();
      return FunctionType.EMPTY;
    }
    if (first > 0x40 && first < 0x80) {
      return new FunctionType(List.of(), List.of(module.readValueType(reader)));
    }
    long index = reader.readSigned(33);
    reader.require(index >= 0 && index < module.types.size(), "unknown block type");
    return module.types.get((int) index);
  }

  private void moveResults(Block block) throws InvalidModuleException {
    int[] results = stack.popAll(block.type.results());
    reader.require(stack.getHeight() == block.height, "type mismatch: a block leaves extra values");
    stack.emitMoves(results, block.height);
  }

  private Block readTarget() throws InvalidModuleException {
    return blocks.get(blocks.size() - 1 - reader.readIndex(blocks.size(), "label"));
  }

  private void emitBranch(Block target) throws InvalidModuleException {
    stack.emitMoves(stack.peekAll(target.getBranchTypes()), target.height);
    code.emitJump(Op.JUMP, target.label);
  }

  /** Pops an i32 and returns a jump taken if it is not zero, fused with its comparison if any. */
  private long popCondition() throws InvalidModuleException {
    int register = stack.pop(I32);
    long producer = stack.peekProducer(register);
    int op = Instruction.getOp(producer);
    if (!Op.isCondition(op) && op != Op.AND) {
      return encode(Op.JUMP_NE, 0, register, ZERO, 0);
    }
    code.removeProducer();
    return Instruction.withOp(producer, op == Op.AND ? Op.JUMP_ANY_BIT : Op.JUMP_EQ + op);
  }

  private static long negate(long jump) {
    return jump ^ 1;
  }
}
