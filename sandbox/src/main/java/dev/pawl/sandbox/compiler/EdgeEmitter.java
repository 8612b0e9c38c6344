package dev.pawl.sandbox.compiler;

import static dev.pawl.sandbox.x64.Operand.ofRegister;
import static dev.pawl.sandbox.x64.Register.R15;

import dev.pawl.sandbox.graph.Block;
import dev.pawl.sandbox.graph.Node;
import dev.pawl.sandbox.verifier.MachineCode;
import dev.pawl.sandbox.x64.Alu;
import dev.pawl.sandbox.x64.Assembler;
import dev.pawl.sandbox.x64.Condition;
import dev.pawl.sandbox.x64.Label;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Emits the jumps between blocks, and charges their fuel.
 *
 * <p>Fuel is charged late. Each block starts with a fixed number of <em>pending</em> words, which
 * have run but are not charged. A block takes that number from its first frequent edge, so that
 * edge needs no instruction, and the others charge the difference. It is 0 for a loop's header,
 * whose back edges also test the fuel.
 */
final class EdgeEmitter {
  private static final int UNDECIDED = Integer.MIN_VALUE;

  /** A path with calls tests the fuel about this often, since a recursion has no back edge. */
  private static final int MAX_UNTESTED_WORDS = 128;

  private final FunctionCode code;
  private final Assembler assembler;
  private final Label[] labels;
  private final int[] pendingWordsByBlock;
  private final int[] maxPendingWordsByBlock;
  private final BitSet testingBlocks = new BitSet();
  private int pendingWords;

  /** Whether the fuel has been tested since the current block's last word. */
  private boolean isTested;

  EdgeEmitter(FunctionCode code) {
    this.code = code;
    assembler = code.assembler;
    List<Block> blocks = code.graph.blocks;
    labels = new Label[blocks.size()];
    pendingWordsByBlock = new int[blocks.size()];
    int[] untestedWords = new int[blocks.size()];
    for (Block block : blocks) {
      labels[block.index] =
          block.index > 0 && block.isFallback()
              ? code.module.getStub(MachineCode.Stub.FALLBACK)
              : new Label();
      pendingWordsByBlock[block.index] = block.isLoopHeader ? 0 : UNDECIDED;
      int wordCount = untestedWords[block.index] + block.fuelWords;
      if (wordCount > MAX_UNTESTED_WORDS && block.nodes.stream().anyMatch(Node::isGuestCall)) {
        testingBlocks.set(block.index);
        wordCount = 0;
      }
      for (Block successor : block.successors) {
        untestedWords[successor.index] = Math.max(untestedWords[successor.index], wordCount);
      }
    }
    maxPendingWordsByBlock = computeMaxPendingWords(blocks);
  }

  /**
   * A path with fewer words than a block starts with gets a negative charge, which a callee could
   * spend. So a block with a call starts with at most the words of its shortest path from a test.
   */
  private int[] computeMaxPendingWords(List<Block> blocks) {
    int[] limits = new int[blocks.size()];
    Arrays.fill(limits, 1, limits.length, Integer.MAX_VALUE);
    for (Block block : blocks) {
      boolean isTesting =
          testingBlocks.get(block.index)
              || Arrays.stream(block.successors).anyMatch(it -> it.index <= block.index);
      int wordCount =
          isTesting ? 0 : (block.isLoopHeader ? 0 : limits[block.index]) + block.fuelWords;
      for (Block successor : block.successors) {
        limits[successor.index] = Math.min(limits[successor.index], wordCount);
      }
    }
    for (Block block : blocks) {
      if (block.nodes.stream().noneMatch(Node::isGuestCall)) {
        limits[block.index] = Integer.MAX_VALUE;
      }
    }
    return limits;
  }

  int getPendingWords() {
    return pendingWords;
  }

  void startBlock(Block block) {
    assembler.bind(labels[block.index]);
    pendingWords = decidePendingWords(block, 0) + block.fuelWords;
    if (testingBlocks.get(block.index)) {
      chargeDownTo(1); // Leaves a word, so that the next test also follows a charge.
      suspendIfNegative();
    }
    isTested = false;
  }

  /** {@code next} is the block that follows in memory. */
  void emitJump(Block from, Block to, @Nullable Block next) {
    prepareEdge(from, to);
    if (to != next) {
      assembler.jump(labels[to.index]);
    }
  }

  /** Returns the target for a conditional jump to {@code to}. May charge fuel before it. */
  Label prepareBranch(Block from, Block to, long runCount) {
    if (code.module.isHot(runCount)) {
      prepareEdge(from, to);
      return labels[to.index];
    }
    return getEdgeLabel(from, to, runCount);
  }

  /** Returns the target for a jump to {@code to}, and emits nothing here. */
  Label getEdgeLabel(Block from, Block to, long runCount) {
    boolean isBackward = to.index <= from.index;
    // A rare edge must not decide what a frequent block starts with.
    boolean mayDecide = pendingWordsByBlock[to.index] != UNDECIDED || 2 * runCount >= to.count;
    if (to.isFallback()
        || (!isBackward && mayDecide && decidePendingWords(to, pendingWords) == pendingWords)) {
      return labels[to.index];
    }
    int edgeWords = pendingWords;
    return code.defer(
        runCount,
        () -> {
          pendingWords = edgeWords;
          if (isBackward) {
            chargeDownTo(0);
            assembler.jumpIf(Condition.GREATER_OR_EQUAL, labels[to.index]);
            code.callStub(MachineCode.Stub.SUSPEND);
          } else {
            prepareEdge(from, to);
          }
          assembler.jump(labels[to.index]);
        });
  }

  private void prepareEdge(Block from, Block to) {
    if (to.index <= from.index && !(isTested && pendingWords == 0)) {
      chargeDownTo(0);
      suspendIfNegative();
      isTested = true;
    } else if (!to.isFallback() && decidePendingWords(to, pendingWords) != pendingWords) {
      chargeDownTo(pendingWordsByBlock[to.index]);
    }
  }

  private int decidePendingWords(Block block, int proposedWords) {
    if (pendingWordsByBlock[block.index] == UNDECIDED) {
      pendingWordsByBlock[block.index] =
          Math.min(proposedWords, maxPendingWordsByBlock[block.index]);
    }
    return pendingWordsByBlock[block.index];
  }

  private void chargeDownTo(int remainingWords) {
    assembler.emitImmediate(Alu.SUB, true, ofRegister(R15), pendingWords - remainingWords);
    pendingWords = remainingWords;
  }

  private void suspendIfNegative() {
    assembler.bind(code.divertIf(Condition.LESS, () -> code.callStub(MachineCode.Stub.SUSPEND)));
  }
}
