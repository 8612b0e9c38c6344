package dev.pawl.sandbox.compiler;

import static dev.pawl.sandbox.x64.Operand.ofMemory;
import static dev.pawl.sandbox.x64.Operand.ofRegister;
import static dev.pawl.sandbox.x64.Register.RAX;
import static dev.pawl.sandbox.x64.Register.RCX;

import dev.pawl.sandbox.graph.Block;
import dev.pawl.sandbox.graph.Value;
import dev.pawl.sandbox.x64.Alu;
import dev.pawl.sandbox.x64.Assembler;
import dev.pawl.sandbox.x64.Condition;
import dev.pawl.sandbox.x64.Label;
import dev.pawl.sandbox.x64.Opcode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Emits a jump table as comparisons for its few or frequent cases, and a table for the rest. */
final class SwitchEmitter {
  private static final int MAX_RANGES_WITHOUT_TABLE = 6;
  private static final int MAX_COMPARISONS_BEFORE_TABLE = 4;

  /** Consecutive indexes with one target. */
  private record Range(int first, int last, long runCount) {}

  private final FunctionCode code;
  private final Assembler assembler;
  private final EdgeEmitter edges;

  SwitchEmitter(FunctionCode code, EdgeEmitter edges) {
    this.code = code;
    this.edges = edges;
    assembler = code.assembler;
  }

  void emit(Block block, Value indexValue) {
    List<Label> targets = listTargets(block);
    List<Range> ranges = listRanges(block);
    int index = code.toRegister(indexValue, false, RAX);
    boolean needsTable = ranges.size() > MAX_RANGES_WITHOUT_TABLE;
    long remainingCount = block.count;
    for (Range range : needsTable ? ranges.subList(0, MAX_COMPARISONS_BEFORE_TABLE) : ranges) {
      // A direct branch is better than an indirect one while the predictor is cold.
      if (needsTable && (range.runCount == 0 || 4 * range.runCount < remainingCount)) {
        break;
      }
      remainingCount -= range.runCount;
      if (range.first == range.last) {
        assembler.emitImmediate(Alu.CMP, false, ofRegister(index), range.first);
        assembler.jumpIf(Condition.EQUAL, targets.get(range.first));
      } else {
        assembler.emit(Opcode.LEA, false, RCX, ofMemory(index, -range.first));
        assembler.emitImmediate(Alu.CMP, false, ofRegister(RCX), range.last - range.first);
        assembler.jumpIf(Condition.BELOW_OR_EQUAL, targets.get(range.first));
      }
    }
    if (!needsTable) {
      assembler.jump(targets.getLast());
      return;
    }
    int low = ranges.stream().mapToInt(Range::first).min().orElseThrow();
    int high = ranges.stream().mapToInt(Range::last).max().orElseThrow();
    boolean isHot = code.module.isHot(remainingCount);
    assembler.emit(Opcode.LEA, false, RAX, ofMemory(index, -low));
    code.loadTableTarget(
        code.module.addTable(low, targets.subList(low, high + 1), targets.getLast(), isHot));
    assembler.jumpIndirect(ofRegister(RAX));
  }

  private List<Label> listTargets(Block block) {
    Map<Block, Long> countsByTarget = new HashMap<>();
    for (int index = 0; index < block.successors.length; index++) {
      countsByTarget.merge(block.successors[index], (long) block.edgeCounts[index], Long::sum);
    }
    Map<Block, Label> labelsByTarget = new HashMap<>();
    List<Label> targets = new ArrayList<>();
    for (Block target : block.successors) {
      long runCount = countsByTarget.getOrDefault(target, 0L);
      targets.add(
          labelsByTarget.computeIfAbsent(target, _ -> edges.getEdgeLabel(block, target, runCount)));
    }
    return targets;
  }

  /** Returns the ranges that do not lead to the default target, the most frequent first. */
  private static List<Range> listRanges(Block block) {
    Block[] targets = block.successors;
    List<Range> ranges = new ArrayList<>();
    for (int index = 0; index < targets.length; index++) {
      if (targets[index] != targets[targets.length - 1]) {
        boolean continues = index > 0 && targets[index] == targets[index - 1];
        Range start = continues ? ranges.removeLast() : new Range(index, index, 0);
        ranges.add(new Range(start.first, index, start.runCount + block.edgeCounts[index]));
      }
    }
    ranges.sort(Comparator.comparingLong(Range::runCount).reversed());
    return ranges;
  }
}
