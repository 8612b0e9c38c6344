package dev.pawl.sandbox.verifier;

import dev.pawl.sandbox.verifier.Block.Edge;
import dev.pawl.sandbox.verifier.MachineCode.Stub;
import dev.pawl.sandbox.verifier.Operation.Branch;
import dev.pawl.sandbox.verifier.Operation.CallFunction;
import dev.pawl.sandbox.verifier.Operation.CallStub;
import dev.pawl.sandbox.verifier.Operation.Charge;
import dev.pawl.sandbox.verifier.Operation.Return;
import dev.pawl.sandbox.verifier.VerificationException.Rule;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Proves that a function cannot run without spending fuel. Without the edges that follow a passed
 * fuel test, its graph must be acyclic. The least charge between two tests is then a shortest path.
 */
final class FuelAnalysis {
  /** More than any path can charge or refund. */
  private static final long UNREACHED = Long.MAX_VALUE / 2;

  private final Program program;
  private final List<Block> blocks;

  /** For each block, the least sum of charges since the function's entry or the last test. */
  private final long[] minCharges;

  /** For each block, the untested edges to it that the topological order has not yet passed. */
  private final int[] pendingEdgeCounts;

  /** For each block, whether it calls {@link Stub#SUSPEND}. */
  private final boolean[] suspends;

  FuelAnalysis(Program program, List<Block> blocks) {
    this.program = program;
    this.blocks = blocks;
    minCharges = new long[blocks.size()];
    pendingEdgeCounts = new int[blocks.size()];
    suspends = new boolean[blocks.size()];
  }

  void check() {
    Arrays.fill(minCharges, 1, minCharges.length, UNREACHED);
    // What a tested edge carries does not depend on the way into its block, so any order will do.
    for (Block block : blocks) {
      propagateCharge(block);
      for (Edge edge : block.edges) {
        pendingEdgeCounts[edge.target().index] += isTested(block, edge) ? 0 : 1;
      }
    }
    Deque<Block> readyBlocks = new ArrayDeque<>();
    blocks.stream().filter(block -> pendingEdgeCounts[block.index] == 0).forEach(readyBlocks::add);
    while (!readyBlocks.isEmpty()) {
      Block block = readyBlocks.remove();
      propagateCharge(block);
      for (Edge edge : block.edges) {
        if (!isTested(block, edge) && --pendingEdgeCounts[edge.target().index] == 0) {
          readyBlocks.add(edge.target());
        }
      }
    }
    for (Block block : blocks) {
      if (pendingEdgeCounts[block.index] > 0) {
        throw new VerificationException(Rule.UNTESTED_CYCLE, program.getOffset(block.start));
      }
    }
  }

  private void propagateCharge(Block block) {
    long charge = minCharges[block.index];
    for (int i = block.start; i < block.end; i++) {
      switch (program.getOperation(i)) {
        case Charge(int fuel) -> charge += fuel;
        // A refund before a call would let the callee, and each level of recursion, spend more.
        case CallFunction _ -> requireCharge(charge, 0, i);
        case CallStub(Stub stub) when stub == Stub.SUSPEND -> {
          requireCharge(charge, 1, i);
          charge = 0;
          suspends[block.index] = true;
        }
        case Branch branch when branch.isFuelTest() -> requireCharge(charge, 1, i);
        case Return _ -> requireCharge(charge, 1, i);
        default -> {}
      }
    }
    for (Edge edge : block.edges) {
      int target = edge.target().index;
      minCharges[target] = Math.min(minCharges[target], passesTest(block, edge) ? 0 : charge);
    }
  }

  private boolean isTested(Block block, Edge edge) {
    return suspends[block.index] || passesTest(block, edge);
  }

  private boolean passesTest(Block block, Edge edge) {
    return edge.isPassing()
        && program.getOperation(block.end - 1) instanceof Branch branch
        && branch.isFuelTest();
  }

  private void requireCharge(long charge, int minCharge, int index) {
    if (charge < minCharge) {
      throw new VerificationException(Rule.FUEL_CHARGE, program.getOffset(index));
    }
  }
}
