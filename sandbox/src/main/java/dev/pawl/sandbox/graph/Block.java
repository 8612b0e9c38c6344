package dev.pawl.sandbox.graph;

import java.util.ArrayList;
import java.util.List;

/** Nodes that run in sequence. Only the last one jumps, though any may fall back. */
public final class Block {
  public final List<Node> nodes = new ArrayList<>();

  /** A jump table has a successor for each entry. */
  public Block[] successors = {};

  /** How often the profile took the edge to each successor. */
  public int[] edgeCounts = {};

  /** The position in {@link FunctionGraph#blocks}. Only the edges of loops do not raise it. */
  public int index;

  /** How often the profile ran it. */
  public final int count;

  public int fuelWords;
  public boolean isLoopHeader;

  /** The webs that are live at its start. */
  public Value[] liveValues = {};

  int predecessorCount;

  Block(int count) {
    this.count = count;
  }

  /** Returns whether it does nothing but fall back. */
  public boolean isFallback() {
    return nodes.getFirst().op == Node.FALLBACK;
  }
}
