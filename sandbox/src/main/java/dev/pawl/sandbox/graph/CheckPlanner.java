package dev.pawl.sandbox.graph;

import static java.util.Objects.requireNonNull;

import dev.pawl.sandbox.code.Op;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/**
 * Decides which accesses need a check. Memory stays accessible until the callback ends, so what a
 * check has proved holds across calls and jumps. The verifier repeats this reasoning.
 */
final class CheckPlanner {
  private static final int MAX_FACT_COUNT = 24;

  /** The oldest facts stay, since they tend to be about the stack frame and the parameters. */
  private static final int PERMANENT_FACT_COUNT = 8;

  private final FunctionGraph graph;
  private final boolean checksAhead;
  private final CompilerBudget budget;

  /** The ranges that have been accessed on every path. Its elements never change. */
  private List<Check> facts = new ArrayList<>();

  /** The current block's checks, which may still grow. */
  private final List<Check> openChecks = new ArrayList<>();

  /**
   * @param checksAhead whether one check may cover later accesses of its block. That changes the
   *     order of first touches, on which the fuel of earlier execution levels depends.
   */
  CheckPlanner(FunctionGraph graph, boolean checksAhead, CompilerBudget budget) {
    this.graph = graph;
    this.checksAhead = checksAhead;
    this.budget = budget;
  }

  void planChecks() {
    Map<Block, List<Check>> factsByBlock = new HashMap<>();
    factsByBlock.put(graph.blocks.getFirst(), List.of());
    for (Block block : graph.blocks) {
      facts = new ArrayList<>(requireNonNull(factsByBlock.remove(block)));
      if (block.isLoopHeader) {
        facts.removeIf(fact -> fact.base != null && fact.base.lastDefiningBlock >= block.index);
      }
      openChecks.clear();
      block.nodes.forEach(this::visitNode);
      for (Block successor : new LinkedHashSet<>(Arrays.asList(block.successors))) {
        if (successor.index > block.index) {
          factsByBlock.merge(successor, facts, this::intersect);
        }
      }
    }
  }

  private void visitNode(Node node) {
    int accessBytes = Op.getAccessBytes(node.op);
    if (accessBytes > 0) {
      int offset = (int) node.immediate;
      Value base = node.inputs[0].isConstant() ? null : node.inputs[0];
      Check access = new Check(base, offset, offset, offset + accessBytes);
      access.missCount = node.missCount;
      if (addFact(access)) {
        addCheck(node, access);
      }
    }
    if (node.hasOutput()) {
      Value output = node.getOutput();
      facts.removeIf(fact -> fact.base == output);
      openChecks.removeIf(check -> check.base == output);
    }
  }

  /** Returns false if {@code access} was covered already. */
  private boolean addFact(Check access) {
    int nearIndex = -1;
    for (int index = 0; index < facts.size(); index++) {
      if (facts.get(index).covers(access)) {
        return false;
      }
      nearIndex = facts.get(index).isNear(access) ? index : nearIndex;
    }
    if (nearIndex >= 0) {
      facts.set(nearIndex, facts.get(nearIndex).computeHull(access));
    } else {
      if (facts.size() == MAX_FACT_COUNT) {
        facts.remove(PERMANENT_FACT_COUNT);
      }
      facts.add(access.computeHull(access));
    }
    return true;
  }

  private void addCheck(Node node, Check access) {
    for (Check check : openChecks) {
      if (check.isNear(access)) {
        check.add(access);
        return;
      }
    }
    node.check = access;
    if (checksAhead) {
      if (openChecks.size() == MAX_FACT_COUNT) {
        openChecks.removeFirst();
      }
      openChecks.add(access);
    }
  }

  private List<Check> intersect(List<Check> left, List<Check> right) {
    budget.chargeSteps((long) left.size() * right.size());
    List<Check> result = new ArrayList<>();
    for (Check one : left) {
      for (Check other : right) {
        Check both = one.covers(other) ? other : one.computeIntersection(other);
        if (both != null) {
          result.add(both);
          break;
        }
      }
    }
    return result;
  }
}
