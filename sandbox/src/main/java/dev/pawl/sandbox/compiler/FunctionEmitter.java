package dev.pawl.sandbox.compiler;

import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.graph.Block;
import dev.pawl.sandbox.graph.FunctionGraph;
import dev.pawl.sandbox.graph.Node;
import dev.pawl.sandbox.x64.Label;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Orders one function's blocks in the hot and the cold section, and emits them. */
final class FunctionEmitter {
  private final FunctionCode code;
  private final Label entryLabel;
  private final IntegerEmitter integers;
  private final CallEmitter calls;
  private final NodeEmitter nodes;
  private final EdgeEmitter edges;
  private final SwitchEmitter switches;
  private final BitSet placedBlocks = new BitSet();

  FunctionEmitter(ModuleCode module, FunctionGraph graph, Label entryLabel) {
    this.entryLabel = entryLabel;
    code = new FunctionCode(module, graph);
    integers = new IntegerEmitter(code);
    calls = new CallEmitter(code);
    nodes = new NodeEmitter(code, integers, calls);
    edges = new EdgeEmitter(code);
    switches = new SwitchEmitter(code, edges);
  }

  void emitFunction() {
    for (boolean isHot : new boolean[] {true, false}) {
      code.startSection(isHot);
      List<Block> order = placeBlocks(isHot);
      for (int index = 0; index < order.size(); index++) {
        emitBlock(order.get(index), index + 1 < order.size() ? order.get(index + 1) : null);
      }
      code.endSection();
    }
  }

  /**
   * Each block is followed by its most frequent successor, unless that is mostly reached otherwise.
   */
  private List<Block> placeBlocks(boolean isHot) {
    List<Block> order = new ArrayList<>();
    for (Block start : code.graph.blocks) {
      for (Block block = canPlace(start, isHot) ? start : null;
          block != null;
          block = selectNextBlock(block, isHot)) {
        placedBlocks.set(block.index);
        order.add(block);
      }
    }
    return order;
  }

  private @Nullable Block selectNextBlock(Block block, boolean isHot) {
    int best = -1;
    for (int index = 0; index < block.successors.length; index++) {
      Block successor = block.successors[index];
      if (canPlace(successor, isHot)
          && (successor.count == 0
              ? successor.index == block.index + 1
              : 3L * block.edgeCounts[index] >= successor.count)
          && (best < 0 || block.edgeCounts[index] >= block.edgeCounts[best])) {
        best = index;
      }
    }
    return best < 0 ? null : block.successors[best];
  }

  private boolean canPlace(Block block, boolean isHot) {
    return !placedBlocks.get(block.index)
        && (block.index == 0 || !block.isFallback())
        && (!isHot || code.module.isHot(block.count));
  }

  private void emitBlock(Block block, @Nullable Block next) {
    if (block.index == 0) {
      code.assembler.bind(entryLabel);
      calls.emitPrologue();
    }
    edges.startBlock(block);
    for (int index = 0; index < block.nodes.size(); index++) {
      Node node = block.nodes.get(index);
      switch (node.op) {
        case Op.JUMP -> edges.emitJump(block, block.successors[0], next);
        case Node.BRANCH -> emitBranch(block, node, next);
        case Op.JUMP_TABLE -> switches.emit(block, node.inputs[0]);
        case Op.RETURN -> calls.emitReturn(node, edges.getPendingWords());
        case Node.FALLBACK -> code.fallBack();
        default -> nodes.emit(node, block.nodes.get(index + 1), block);
      }
    }
  }

  private void emitBranch(Block block, Node node, @Nullable Block next) {
    Block[] successors = block.successors;
    boolean isInverted =
        successors[0] == next
            || (successors[1] != next && block.edgeCounts[0] < block.edgeCounts[1]);
    int far = isInverted ? 1 : 0;
    Label target = edges.prepareBranch(block, successors[far], block.edgeCounts[far]);
    code.assembler.jumpIf(
        integers.compare((int) node.immediate ^ far, node.inputs[0], node.inputs[1]), target);
    edges.emitJump(block, successors[1 - far], next);
  }
}
