package dev.pawl.sandbox.verifier;

import java.util.ArrayList;
import java.util.List;

/** A basic block: the operations from {@link #start} to before {@link #end}. */
final class Block {
  /** A way out of a block, which passes the test or check of its branch if {@code isPassing}. */
  record Edge(Block target, boolean isPassing) {}

  final int start;

  /** The index of the first operation of the block's function. */
  final int functionStart;

  final List<Edge> edges = new ArrayList<>(2);
  int end;

  /** The block's index in the reverse postorder of its function. */
  int index;

  Block(int start, int functionStart) {
    this.start = start;
    this.functionStart = functionStart;
  }
}
