package dev.pawl.sandbox.compiler;

import static dev.pawl.sandbox.x64.Register.R10;
import static dev.pawl.sandbox.x64.Register.R11;
import static dev.pawl.sandbox.x64.Register.R12;
import static dev.pawl.sandbox.x64.Register.R13;
import static dev.pawl.sandbox.x64.Register.R14;
import static dev.pawl.sandbox.x64.Register.R8;
import static dev.pawl.sandbox.x64.Register.R9;
import static dev.pawl.sandbox.x64.Register.RDI;
import static dev.pawl.sandbox.x64.Register.RDX;
import static dev.pawl.sandbox.x64.Register.RSI;

import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.graph.Block;
import dev.pawl.sandbox.graph.CompilerBudget;
import dev.pawl.sandbox.graph.FunctionGraph;
import dev.pawl.sandbox.graph.Node;
import dev.pawl.sandbox.graph.Value;
import dev.pawl.sandbox.x64.Register;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives each web one register or one stack slot for its whole life, the most used first. {@code
 * rax} and {@code rcx} are scratch registers.
 */
final class RegisterAllocator {
  private static final int CALLER_SAVED = 1 << RDI | 1 << RSI | 1 << RDX | 1 << R8 | 1 << R9;

  /** As a base, {@code r12} and {@code r13} need longer encodings. */
  private static final int[] PREFERRED_ORDER = {RDX, RSI, RDI, R8, R9, R10, R11, R14, R12, R13};

  /** A node's positions are its inputs, what it clobbers, and its output. */
  private static final int POSITIONS_PER_NODE = 3;

  private static final class Interval {
    final Value web;
    int register = Register.NONE;
    int slot = -1;
    float weight;

    /** The first and the last position of each range. */
    int[] ranges = new int[2];

    int rangesSize;
    int length;

    /** While its block is scanned backward: the last position at which it is live, or -1. */
    int liveEnd = -1;

    int preferredRegister = Register.NONE;

    /** Sharing its register saves a move. */
    @Nullable Interval partner;

    Interval(Value web) {
      this.web = web;
    }

    void addRange(int start, int end) {
      if (rangesSize == ranges.length) {
        ranges = Arrays.copyOf(ranges, 2 * rangesSize);
      }
      ranges[rangesSize++] = start;
      ranges[rangesSize++] = end;
      length += end - start;
      liveEnd = -1;
    }
  }

  private final Interval[] intervals;

  /** The registers that are taken at each position, as bits. */
  private final char[] takenByPosition;

  private int savedRegisters;
  private int slotCount;

  RegisterAllocator(FunctionGraph graph, int callbackCount, CompilerBudget budget) {
    intervals = graph.webs.stream().map(Interval::new).toArray(Interval[]::new);
    int nodeCount = graph.blocks.stream().mapToInt(block -> block.nodes.size()).sum();
    takenByPosition = new char[POSITIONS_PER_NODE * nodeCount];
    int start = 0;
    for (Block block : graph.blocks) {
      collectRanges(block, start, 1 + 8f * block.count / Math.max(callbackCount, 1));
      start += POSITIONS_PER_NODE * block.nodes.size();
    }
    for (Value value : graph.blocks.getFirst().liveValues) {
      preferArgumentRegister(intervals[value.index], graph.findParameter(value));
    }

    List<Interval> order = Arrays.asList(intervals.clone());
    order.forEach(interval -> interval.weight /= (float) Math.sqrt(interval.length + 1));
    order.sort((left, right) -> Float.compare(right.weight, left.weight));
    // The webs of one variable are never live together, so they share a slot.
    int[] slotsByVariable = new int[graph.variableCount];
    Arrays.fill(slotsByVariable, -1);
    for (Interval interval : order) {
      budget.chargeSteps(interval.length / 2);
      if (!tryAssignRegister(interval)) {
        int variable = interval.web.variable;
        slotsByVariable[variable] =
            slotsByVariable[variable] < 0 ? slotCount++ : slotsByVariable[variable];
        interval.slot = slotsByVariable[variable];
      }
    }
  }

  /** Returns {@link Register#NONE} for a constant, or a web in a slot. */
  int getRegister(Value value) {
    return value.isConstant() ? Register.NONE : intervals[value.index].register;
  }

  /** Returns -1 for a constant, or a web in a register. */
  int getSlot(Value value) {
    return value.isConstant() ? -1 : intervals[value.index].slot;
  }

  int getSlotCount() {
    return slotCount;
  }

  /** Returns the callee-saved registers that the function uses. */
  int[] getSavedRegisters() {
    return BitSet.valueOf(new long[] {savedRegisters}).stream().toArray();
  }

  private void collectRanges(Block block, int start, float weight) {
    int end = start + POSITIONS_PER_NODE * block.nodes.size();
    for (Block successor : block.successors) {
      for (Value value : successor.liveValues) {
        intervals[value.index].liveEnd = end - 1;
      }
    }
    int position = end;
    for (Node node : block.nodes.reversed()) {
      position -= POSITIONS_PER_NODE;
      if (node.hasOutput()) {
        addDefinition(node, position + 2, weight);
      }
      boolean isCall = node.isGuestCall() || node.op == Op.MEMORY_COPY || node.op == Op.MEMORY_FILL;
      takenByPosition[position + 1] =
          (char) (isCall ? CALLER_SAVED : IntegerEmitter.isDivision(node.op) ? 1 << RDX : 0);
      for (int index = 0; index < node.inputs.length; index++) {
        if (!node.inputs[index].isConstant()) {
          Interval input = intervals[node.inputs[index].index];
          input.weight += weight;
          input.liveEnd = Math.max(input.liveEnd, position);
          preferArgumentRegister(input, isCall ? index : -1);
        }
      }
    }
    for (Value value : block.liveValues) {
      intervals[value.index].addRange(start, intervals[value.index].liveEnd);
    }
  }

  private void addDefinition(Node node, int position, float weight) {
    Interval output = intervals[node.getOutput().index];
    output.addRange(position, Math.max(output.liveEnd, position));
    output.weight += weight;
    if (node.op < Op.CALL && node.inputs.length > 0 && !node.inputs[0].isConstant()) {
      Interval input = intervals[node.inputs[0].index];
      output.partner = input;
      input.partner = node.op == Op.MOVE ? output : input.partner;
    }
  }

  private static void preferArgumentRegister(Interval interval, int argumentIndex) {
    if (argumentIndex >= 0 && argumentIndex < ContextLayout.ARGUMENT_REGISTERS.size()) {
      interval.preferredRegister = ContextLayout.ARGUMENT_REGISTERS.get(argumentIndex);
    }
  }

  private boolean tryAssignRegister(Interval interval) {
    int taken = 0;
    for (int index = 0; index < interval.rangesSize; index += 2) {
      for (int at = interval.ranges[index]; at <= interval.ranges[index + 1]; at++) {
        taken |= takenByPosition[at];
      }
    }
    interval.register = chooseRegister(interval, taken);
    if (interval.register == Register.NONE) {
      return false;
    }
    savedRegisters |= (1 << interval.register) & ~CALLER_SAVED;
    for (int index = 0; index < interval.rangesSize; index += 2) {
      for (int at = interval.ranges[index]; at <= interval.ranges[index + 1]; at++) {
        takenByPosition[at] |= (char) (1 << interval.register);
      }
    }
    return true;
  }

  private int chooseRegister(Interval interval, int taken) {
    if (isFree(interval.preferredRegister, taken)) {
      return interval.preferredRegister;
    }
    if (interval.partner != null && isFree(interval.partner.register, taken)) {
      return interval.partner.register;
    }
    for (int register : PREFERRED_ORDER) {
      // For one use, saving another register costs as much as a slot.
      boolean needsSaving = isFree(register, CALLER_SAVED | savedRegisters);
      if (isFree(register, taken) && (!needsSaving || interval.web.useCount > 1)) {
        return register;
      }
    }
    return Register.NONE;
  }

  private static boolean isFree(int register, int taken) {
    return register != Register.NONE && (taken >> register & 1) == 0;
  }
}
