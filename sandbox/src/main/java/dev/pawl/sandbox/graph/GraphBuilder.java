package dev.pawl.sandbox.graph;

import static dev.pawl.sandbox.code.Instruction.FIRST_LOCAL;
import static dev.pawl.sandbox.code.Instruction.getA;
import static dev.pawl.sandbox.code.Instruction.getB;
import static dev.pawl.sandbox.code.Instruction.getC;
import static dev.pawl.sandbox.code.Instruction.getD;

import dev.pawl.sandbox.code.FunctionHeader;
import dev.pawl.sandbox.code.FunctionType;
import dev.pawl.sandbox.code.HostFunction;
import dev.pawl.sandbox.code.Instruction;
import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.code.Superinstructions;
import dev.pawl.sandbox.interpreter.BulkMemory;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.interpreter.ExecutionProfile;
import dev.pawl.sandbox.interpreter.RareNumerics;
import dev.pawl.sandbox.machine.Machine;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decodes one function into blocks and nodes, and counts the fuel of each block. */
final class GraphBuilder {
  /** Above every memory's size, and the largest offset that the code contract admits. */
  private static final int MAX_OFFSET = 1 << 25;

  /**
   * An added constant below this becomes part of an access's offset. That falls back if the sum
   * wraps, which needs an address below the constant. Compilers put no data there.
   */
  private static final int MAX_FOLDED_CONSTANT = 1024;

  private final CompiledModule module;
  private final Selection selection;
  private final CompilerBudget budget;
  private final FunctionGraph graph;
  private final long[] code;
  private final int entry;
  private final int endPc;
  private final ExecutionProfile.Counts counts;
  private final Map<Integer, Block> blocksByPc = new HashMap<>();
  private final Map<Integer, Value> valuesByRegister = new HashMap<>();
  private final Value temporary = Value.ofVariable(0);
  private Block block;
  private boolean isBlockOpen = true;

  GraphBuilder(CompiledModule module, int function, Selection selection, CompilerBudget budget) {
    this.module = module;
    this.selection = selection;
    this.budget = budget;
    code = module.code();
    entry = module.getFunctionEntry(function);
    endPc = module.getFunctionEnd(function);
    budget.chargeSteps(8L * (endPc - entry));
    counts = selection.profile().expandCounts(entry, endPc);
    graph = new FunctionGraph(module.types(), module.getFunctionType(function));
    block = new Block(counts.getRunCount(FunctionHeader.getFirstPc(code, entry)));
  }

  FunctionGraph build() {
    for (int index = 0; index < graph.type.parameters().size(); index++) {
      getValue(FIRST_LOCAL + index);
    }
    int firstPc = FunctionHeader.getFirstPc(code, entry);
    createLoopHeaders(firstPc);
    graph.blocks.add(block);
    block.fuelWords = Machine.getSetupWords(code[entry]);
    endWithJump(firstPc);
    for (int pc = firstPc; pc < endPc; pc = getNextPc(pc)) {
      Block start = blocksByPc.get(pc);
      if (start != null && isBlockOpen) {
        endWithJump(pc);
      }
      if (start != null && start.predecessorCount > 0) {
        block = start;
        isBlockOpen = true;
        graph.blocks.add(block);
      }
      if (isBlockOpen && !isCompiled(pc)) {
        endBlock(Node.FALLBACK);
      }
      if (isBlockOpen) {
        pc = lower(pc);
      }
    }
    graph.variableCount = valuesByRegister.size() + 1;
    mergeBlocks();
    return graph;
  }

  private void createLoopHeaders(int firstPc) {
    for (int pc = firstPc; pc < endPc; pc = getNextPc(pc)) {
      int op = Instruction.getOp(code[pc]);
      if (isCompiled(pc) && (Op.isJump(op) || op == Op.JUMP_TABLE)) {
        for (int jumpPc = op == Op.JUMP_TABLE ? pc + 1 : pc; jumpPc < getNextPc(pc); jumpPc++) {
          if (getTarget(jumpPc) <= pc) {
            getBlock(getTarget(jumpPc));
          }
        }
      }
    }
  }

  private boolean isCompiled(int pc) {
    return selection.scope() != Selection.Scope.EXECUTED_WORDS || counts.getRunCount(pc) > 0;
  }

  private Block getBlock(int pc) {
    return blocksByPc.computeIfAbsent(
        pc,
        _ -> {
          budget.chargeNode();
          return new Block(counts.getRunCount(pc));
        });
  }

  private int getTarget(int jumpPc) {
    return jumpPc + 1 + Instruction.getDistance(code[jumpPc]);
  }

  private int getNextPc(int pc) {
    long word = code[pc];
    return pc
        + switch (Instruction.getOp(word)) {
          case Op.SELECT, Op.CONSTANT, Op.MEMORY_INIT -> 2;
          case Op.CALL, Op.CALL_INDIRECT -> 2 + Math.ceilDiv(getD(word), 4);
          case Op.CALL_HOST -> HostFunction.get(getD(word)).hasOperandWord() ? 2 : 1;
          // In a function with no constant register left, a CONSTANT precedes the table.
          case Op.JUMP_TABLE ->
              2 + (int) (getC(word) < FIRST_LOCAL ? getValue(getC(word)).constant : code[pc - 1]);
          default -> 1;
        };
  }

  private Value getValue(int register) {
    if (register < FIRST_LOCAL) {
      return Value.ofConstant(FunctionHeader.getConstant(code, entry, register));
    }
    return valuesByRegister.computeIfAbsent(
        register, _ -> Value.ofVariable(valuesByRegister.size() + 1));
  }

  private Value[] getValues(IntStream registers) {
    return registers.mapToObj(this::getValue).toArray(Value[]::new);
  }

  private Node add(int op, @Nullable Value output, Value... inputs) {
    budget.chargeNode();
    budget.chargeSteps(32L * inputs.length);
    Node node = new Node(op, output, inputs);
    block.nodes.add(node);
    return node;
  }

  private Node endBlock(int op, Value... inputs) {
    isBlockOpen = false;
    return add(op, null, inputs);
  }

  private void setSuccessors(int[] edgeCounts, Block... successors) {
    block.successors = successors;
    block.edgeCounts = edgeCounts;
    for (Block successor : successors) {
      successor.predecessorCount++;
    }
  }

  private void endWithJump(int targetPc) {
    if (isCompiled(targetPc)) {
      setSuccessors(new int[] {block.count}, getBlock(targetPc));
      endBlock(Op.JUMP);
    } else {
      endBlock(Node.FALLBACK);
    }
  }

  /** Returns the index of the last instruction that it has consumed. */
  private int lower(int pc) {
    long word = code[pc];
    int op = Instruction.getOp(word);
    int a = getA(word);
    int b = getB(word);
    int c = getC(word);
    int d = getD(word);
    block.fuelWords++;
    switch (op) {
      case Op.JUMP -> endWithJump(getTarget(pc));
      case Op.MOVE_JUMP -> {
        add(Op.MOVE, getValue(c), getValue(b));
        endWithJump(getTarget(pc));
      }
      case Op.JUMP_TABLE -> lowerJumpTable(pc, getValue(b));
      case Op.MOVE_PAIR -> {
        add(Op.MOVE, getValue(a), getValue(b));
        add(Op.MOVE, getValue(c), getValue(d));
      }
      case Op.CONSTANT -> {
        block.fuelWords++;
        add(Op.MOVE, getValue(a), Value.ofConstant(code[pc + 1]));
      }
      case Op.SELECT -> {
        block.fuelWords++;
        add(op, getValue(a), getValue(b), getValue(c), getValue((int) code[pc + 1] / Long.BYTES));
      }
      case Op.GLOBAL_GET -> add(op, getValue(a)).immediate = Instruction.getImmediate(word);
      case Op.GLOBAL_SET -> add(op, null, getValue(b)).immediate = Instruction.getImmediate(word);
      case Op.RETURN -> {
        for (int index = 1; index < d; index++) {
          add(Node.SET_RESULT, null, getValue(b + index)).immediate = index;
        }
        endBlock(op, getValues(IntStream.range(b, b + Math.min(d, 1))));
      }
      case Op.CALL, Op.CALL_INDIRECT -> lowerCall(pc, word);
      case Op.CALL_HOST -> lowerHostCall(pc, word);
      case Op.CALL_WASI -> {
        int parameterCount = graph.type.parameters().size();
        add(op, getValue(a), getValues(IntStream.range(FIRST_LOCAL, FIRST_LOCAL + parameterCount)))
                .immediate =
            d;
      }
      case Op.RARE_NUMERIC -> {
        block.fuelWords += RareNumerics.EXTRA_WORDS;
        add(op, getValue(a), getValue(b), getValue(c)).immediate = d;
      }
      case Op.MEMORY_SIZE -> add(op, getValue(a));
      case Op.MEMORY_GROW -> add(op, getValue(a), getValue(b));
      case Op.MEMORY_INIT ->
          add(op, null, getValue(b), getValue(c), getValue(a), Value.ofConstant(code[pc + 1]));
      case Op.MEMORY_COPY, Op.MEMORY_FILL -> {
        block.fuelWords += BulkMemory.BASE_WORDS;
        add(op, null, getValue(b), getValue(c), getValue(a));
      }
      case Op.UNREACHABLE -> endBlock(Node.FALLBACK);
      case Op.ADD_OFFSET -> {
        long next = code[pc + 1];
        if (c < FIRST_LOCAL && Op.getAccessBytes(Instruction.getOp(next)) > 0 && getB(next) == a) {
          block.fuelWords++;
          lowerAccess(pc + 1, getValue(b), Integer.toUnsignedLong((int) getValue(c).constant));
          return pc + 1;
        }
        add(op, getValue(a), getValue(b), getValue(c));
      }
      default -> lowerRegular(pc, word);
    }
    return pc;
  }

  private void lowerRegular(int pc, long word) {
    int op = Instruction.getOp(word);
    Value left = getValue(getB(word));
    Superinstructions.Parts parts = Superinstructions.findParts(op);
    if (Op.isJump(op)) {
      lowerBranch(pc, op - Op.JUMP_EQ, left, getValue(getC(word)));
    } else if (Op.getAccessBytes(op) > 0) {
      lowerAccess(pc, left, 0);
    } else if (Op.isUnary(op)) {
      add(op, getValue(getA(word)), left);
    } else if (parts != null) {
      add(parts.producer(), temporary, left, getValue(getC(word)));
      add(parts.consumer(), getValue(getA(word)), temporary, getValue(getD(word)));
    } else {
      add(op, getValue(getA(word)), left, getValue(getC(word)));
    }
  }

  private void lowerBranch(int pc, int condition, Value left, Value right) {
    if (!isCompiled(getTarget(pc))) {
      add(Node.GUARD, null, left, right).immediate = condition;
    } else if (!isCompiled(pc + 1)) {
      add(Node.GUARD, null, left, right).immediate = condition ^ 1;
      endWithJump(getTarget(pc));
    } else {
      int takenCount = counts.getExitCount(pc);
      int[] edgeCounts = {takenCount, counts.getRunCount(pc) - takenCount};
      setSuccessors(edgeCounts, getBlock(getTarget(pc)), getBlock(pc + 1));
      endBlock(Node.BRANCH, left, right).immediate = condition;
    }
  }

  private void lowerJumpTable(int pc, Value index) {
    block.fuelWords++;
    Block[] targets = new Block[getNextPc(pc) - pc - 1];
    budget.chargeSteps(64L * targets.length);
    int[] edgeCounts = new int[targets.length];
    Block fallback = new Block(0);
    for (int position = 0; position < targets.length; position++) {
      int targetPc = getTarget(pc + 1 + position);
      targets[position] = isCompiled(targetPc) ? getBlock(targetPc) : fallback;
      edgeCounts[position] = counts.getExitCount(pc + 1 + position);
    }
    setSuccessors(edgeCounts, targets);
    endBlock(Op.JUMP_TABLE, index);
    if (fallback.predecessorCount > 0) {
      block = fallback;
      graph.blocks.add(block);
      endBlock(Node.FALLBACK);
    }
  }

  private void lowerCall(int pc, long word) {
    int op = Instruction.getOp(word);
    long target = code[pc + 1];
    if (op == Op.CALL && !selection.includesFunction(module, (int) target)) {
      endBlock(Node.FALLBACK);
      return;
    }
    int argumentCount = getD(word);
    block.fuelWords += Machine.getCallWords(argumentCount);
    Value[] inputs = new Value[argumentCount + (op == Op.CALL ? 0 : 1)];
    for (int index = 0; index < argumentCount; index++) {
      inputs[index] = getValue((char) (code[pc + 2 + index / 4] >>> (16 * (index % 4))));
    }
    if (op == Op.CALL_INDIRECT) {
      inputs[argumentCount] = getValue(getC(word));
    }
    FunctionType type =
        op == Op.CALL
            ? module.getFunctionType((int) target)
            : module.types().functions().get((int) target);
    block.fuelWords += type.results().size() / 2;
    graph.maxCallRegister = Math.max(graph.maxCallRegister, getB(word));
    Node call = add(op, type.results().isEmpty() ? null : getValue(getA(word)), inputs);
    call.immediate = target;
    call.type = type;
    for (int index = 1; index < type.results().size(); index++) {
      add(Node.GET_RESULT, getValue(getA(word) + index)).immediate = index;
    }
  }

  /** The host charges for the operand word, and for the call itself. */
  private void lowerHostCall(int pc, long word) {
    HostFunction function = HostFunction.get(getD(word));
    long next = code[pc + 1];
    FunctionType type = function.getType();
    IntStream registers =
        IntStream.of(getB(word), getC(word), getA(word), getA(next), getB(next), getC(next))
            .limit(Math.min(type.parameters().size(), function.hasOperandWord() ? 6 : 3));
    Node call =
        add(
            Op.CALL_HOST,
            type.results().isEmpty() ? null : getValue(getA(word)),
            getValues(registers));
    call.immediate = function.ordinal();
    call.type = type;
  }

  private void lowerAccess(int pc, Value address, long extraOffset) {
    long word = code[pc];
    int op = Instruction.getOp(word);
    long offset = Instruction.getImmediate(word) + extraOffset;
    Value base = address;
    Value d = getValue(getD(word));
    if (Op.isIndexed(op)) {
      base = address.isConstant() ? d : address;
      Value addend = address.isConstant() ? address : d;
      if (base.isConstant()) {
        base = Value.ofConstant(base.constant + addend.constant);
      } else if (addend.isConstant()
          && addend.constant >= 0
          && addend.constant < MAX_FOLDED_CONSTANT) {
        offset += addend.constant;
      } else {
        add(Op.I32_ADD, temporary, base, addend);
        base = temporary;
      }
    }
    if (base.isConstant()) {
      offset += Integer.toUnsignedLong((int) base.constant);
      base = Value.ofConstant(0);
    }
    offset = Math.min(offset, MAX_OFFSET);

    Node access;
    if (Op.isStore(op)) {
      access = add(op, null, base, getValue(getA(word)));
    } else if (Op.isIndexed(op)) {
      access = add(op, getValue(getA(word)), base);
    } else {
      boolean isNarrow = Op.getAccessBytes(op) == Integer.BYTES;
      boolean isXor = op == Op.LOAD_64_XOR || op == Op.UPDATE_64_XOR;
      access = add(isNarrow ? Op.LOAD_32_S : Op.LOAD_64, temporary, base);
      Value result = Op.isUpdate(op) ? temporary : getValue(getA(word));
      add(isNarrow ? Op.I32_ADD : isXor ? Op.XOR : Op.I64_ADD, result, temporary, d);
      if (Op.isUpdate(op)) {
        add(isNarrow ? Op.STORE_32 : Op.STORE_64, null, base, result).immediate = offset;
      }
    }
    access.immediate = offset;
    access.missCount = counts.getExitCount(pc);
  }

  /** Appends each block that has one predecessor, which has no other successor, to that one. */
  private void mergeBlocks() {
    for (Block head : graph.blocks.subList(1, graph.blocks.size())) {
      while (!head.nodes.isEmpty()
          && head.nodes.getLast().op == Op.JUMP
          && head.successors[0].predecessorCount == 1) {
        Block tail = head.successors[0];
        head.nodes.removeLast();
        head.nodes.addAll(tail.nodes);
        head.fuelWords += tail.fuelWords;
        head.successors = tail.successors;
        head.edgeCounts = tail.edgeCounts;
        tail.nodes.clear();
      }
    }
    graph.blocks.removeIf(merged -> merged.nodes.isEmpty());
    for (int index = 0; index < graph.blocks.size(); index++) {
      graph.blocks.get(index).index = index;
    }
    for (Block source : graph.blocks) {
      for (Block successor : source.successors) {
        successor.isLoopHeader |= successor.index <= source.index;
      }
    }
  }
}
