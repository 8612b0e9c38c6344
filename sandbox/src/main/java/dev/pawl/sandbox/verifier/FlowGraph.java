package dev.pawl.sandbox.verifier;

import dev.pawl.sandbox.verifier.Block.Edge;
import dev.pawl.sandbox.verifier.Operation.Branch;
import dev.pawl.sandbox.verifier.Operation.EndOfCode;
import dev.pawl.sandbox.verifier.Operation.Jump;
import dev.pawl.sandbox.verifier.Operation.Return;
import dev.pawl.sandbox.verifier.Operation.Terminator;
import dev.pawl.sandbox.verifier.VerificationException.Rule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Divides a program into functions and basic blocks. */
final class FlowGraph {
  private record Visit(Block block, Iterator<Edge> remainingEdges) {}

  private final Program program;
  private final BitSet blockStarts = new BitSet();
  private final @Nullable Block[] blocksByStart;

  FlowGraph(Program program, int[] functionOffsets) {
    this.program = program;
    blocksByStart = new Block[program.getOperationCount()];
    for (int offset : functionOffsets) {
      blockStarts.set(program.resolveTarget(offset, offset));
    }
    for (int i = 0; i < program.getOperationCount(); i++) {
      Operation operation = program.getOperation(i);
      if (operation instanceof Jump jump) {
        for (int target : jump.targets()) {
          blockStarts.set(resolveTarget(target, i));
        }
      } else if (operation instanceof Branch branch
          && branch.target() != Operation.FALLBACK_TARGET) {
        blockStarts.set(resolveTarget(branch.target(), i));
      }
    }
  }

  /**
   * Returns the blocks of the function at {@code functionOffset} in reverse postorder, or none if
   * an earlier call has returned them.
   */
  List<Block> findBlocks(int functionOffset) {
    int functionStart = program.resolveTarget(functionOffset, functionOffset);
    List<Block> blocks = new ArrayList<>();
    Deque<Visit> path = new ArrayDeque<>();
    visitIfNew(getBlock(functionStart, functionStart), path);
    while (!path.isEmpty()) {
      Iterator<Edge> remainingEdges = path.getFirst().remainingEdges();
      if (remainingEdges.hasNext()) {
        visitIfNew(remainingEdges.next().target(), path);
      } else {
        blocks.add(path.pop().block());
      }
    }
    Collections.reverse(blocks);
    for (int i = 0; i < blocks.size(); i++) {
      blocks.get(i).index = i;
    }
    return blocks;
  }

  private void visitIfNew(Block block, Deque<Visit> path) {
    if (block.end != 0) {
      return;
    }
    int last = block.start;
    while (!(program.getOperation(last) instanceof Terminator) && !blockStarts.get(last + 1)) {
      last++;
    }
    block.end = last + 1;
    switch (program.getOperation(last)) {
      case Jump jump -> {
        for (int target : jump.targets()) {
          addEdge(block, resolveTarget(target, last), false);
        }
      }
      case Branch branch -> {
        if (branch.target() != Operation.FALLBACK_TARGET) {
          addEdge(block, resolveTarget(branch.target(), last), branch.passesIfTaken());
        }
        addEdge(block, block.end, !branch.passesIfTaken());
      }
      case Return _ -> {}
      case EndOfCode _ ->
          throw new VerificationException(Rule.END_OF_CODE, program.getOffset(last));
      default -> addEdge(block, block.end, false);
    }
    path.push(new Visit(block, block.edges.iterator()));
  }

  private void addEdge(Block block, int targetStart, boolean isPassing) {
    block.edges.add(new Edge(getBlock(targetStart, block.functionStart), isPassing));
  }

  private Block getBlock(int start, int functionStart) {
    Block block = blocksByStart[start];
    if (block == null) {
      block = new Block(start, functionStart);
      blocksByStart[start] = block;
    } else if (block.functionStart != functionStart) {
      throw new VerificationException(Rule.SHARED_INSTRUCTION, program.getOffset(start));
    }
    return block;
  }

  private int resolveTarget(int targetOffset, int sourceIndex) {
    return program.resolveTarget(targetOffset, program.getOffset(sourceIndex));
  }
}
