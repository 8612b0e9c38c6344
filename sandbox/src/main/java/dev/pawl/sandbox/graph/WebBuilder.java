package dev.pawl.sandbox.graph;

import java.util.Arrays;
import java.util.BitSet;

/** Splits a function's variables into webs, and finds where each is live and how wide it is. */
final class WebBuilder {
  private final FunctionGraph graph;
  private final CompilerBudget budget;

  WebBuilder(FunctionGraph graph, CompilerBudget budget) {
    this.graph = graph;
    this.budget = budget;
  }

  void buildWebs() {
    connectDefinitions(computeLiveVariables());
    replaceWithRoots();
    inferWidths();
  }

  /** Returns the variables that are live at the start of each block. */
  private BitSet[] computeLiveVariables() {
    BitSet[] liveByBlock = new BitSet[graph.blocks.size()];
    Arrays.setAll(liveByBlock, _ -> new BitSet());
    boolean hasLoop = graph.blocks.stream().anyMatch(block -> block.isLoopHeader);
    BitSet live = new BitSet();
    boolean hasChanged;
    do {
      hasChanged = false;
      for (Block block : graph.blocks.reversed()) {
        budget.chargeSteps(
            block.nodes.size() + (2L + block.successors.length) * (4 + graph.variableCount / 32));
        live.clear();
        for (Block successor : block.successors) {
          live.or(liveByBlock[successor.index]);
        }
        for (Node node : block.nodes.reversed()) {
          if (node.hasOutput()) {
            live.clear(node.getOutput().variable);
          }
          for (Value input : node.inputs) {
            if (!input.isConstant()) {
              live.set(input.variable);
            }
          }
        }
        hasChanged |= !live.equals(liveByBlock[block.index]);
        liveByBlock[block.index].or(live);
      }
    } while (hasChanged && hasLoop);
    return liveByBlock;
  }

  private Value createWeb(int variable) {
    graph.webs.add(Value.ofVariable(variable));
    return graph.webs.getLast();
  }

  /** Gives each definition a value, and merges the values that reach the same block. */
  private void connectDefinitions(BitSet[] liveByBlock) {
    Value[] current = new Value[graph.variableCount];
    graph.blocks.getFirst().liveValues =
        liveByBlock[0].stream().mapToObj(this::createWeb).toArray(Value[]::new);
    for (Block block : graph.blocks) {
      for (Value value : block.liveValues) {
        current[value.variable] = value;
      }
      for (Node node : block.nodes) {
        for (int index = 0; index < node.inputs.length; index++) {
          if (!node.inputs[index].isConstant()) {
            node.inputs[index] = current[node.inputs[index].variable];
          }
        }
        if (node.hasOutput()) {
          node.setOutput(createWeb(node.getOutput().variable));
          current[node.getOutput().variable] = node.getOutput();
        }
      }
      for (Block successor : block.successors) {
        if (successor.liveValues.length == 0) {
          successor.liveValues =
              liveByBlock[successor.index].stream()
                  .mapToObj(it -> current[it])
                  .toArray(Value[]::new);
          budget.chargeSteps(12L * successor.liveValues.length);
        }
        budget.chargeSteps(2L * successor.liveValues.length);
        for (Value value : successor.liveValues) {
          current[value.variable].mergeInto(value);
        }
      }
    }
  }

  private void replaceWithRoots() {
    for (Block block : graph.blocks) {
      Arrays.setAll(block.liveValues, index -> block.liveValues[index].findRoot());
      for (Node node : block.nodes) {
        for (int index = 0; index < node.inputs.length; index++) {
          node.inputs[index] = node.inputs[index].findRoot();
          node.inputs[index].useCount++;
        }
        if (node.hasOutput()) {
          node.setOutput(node.getOutput().findRoot());
          node.getOutput().lastDefiningBlock = block.index;
        }
      }
    }
    graph.webs.removeIf(web -> web.findRoot() != web);
    for (int index = 0; index < graph.webs.size(); index++) {
      graph.webs.get(index).index = index;
    }
  }

  private void inferWidths() {
    for (Value value : graph.blocks.getFirst().liveValues) {
      int parameter = graph.findParameter(value);
      value.isWide |=
          parameter >= 0 && FunctionGraph.isWide(graph.type.parameters().get(parameter));
    }
    boolean hasChanged;
    do {
      hasChanged = false;
      for (Block block : graph.blocks) {
        budget.chargeSteps(2L * block.nodes.size());
        for (Node node : block.nodes) {
          if (node.hasOutput() && !node.getOutput().isWide && graph.isResultWide(node)) {
            node.getOutput().isWide = true;
            hasChanged = true;
          }
        }
      }
    } while (hasChanged);
  }
}
