package dev.pawl.sandbox.graph;

import dev.pawl.sandbox.code.FunctionType;
import dev.pawl.sandbox.code.ModuleTypes;
import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.code.ValueType;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.interpreter.RareNumerics;
import java.util.ArrayList;
import java.util.List;

/**
 * One function's register code as blocks, with their fuel, webs of known width, and checks.
 *
 * <p>Every trap, and whatever is not compiled, <em>falls back</em>: the interpreter runs the
 * callback again from its start. So a fallback needs no state.
 */
public final class FunctionGraph {
  public final FunctionType type;

  /** The first is the entry, which has no predecessor. */
  public final List<Block> blocks = new ArrayList<>();

  public final List<Value> webs = new ArrayList<>();

  /** The highest first free register at a call, or 0 if the function calls none. */
  public int maxCallRegister;

  /** Variable 0 is a temporary, and the parameters follow it. */
  public int variableCount;

  private final ModuleTypes types;

  FunctionGraph(ModuleTypes types, FunctionType type) {
    this.types = types;
    this.type = type;
  }

  public static FunctionGraph build(
      CompiledModule module, int function, Selection selection, CompilerBudget budget) {
    budget.startFunction();
    FunctionGraph graph = new GraphBuilder(module, function, selection, budget).build();
    new WebBuilder(graph, budget).buildWebs();
    new CheckPlanner(graph, module.level().chargesFirstTouchByStart(), budget).planChecks();
    return graph;
  }

  public static boolean isWide(ValueType type) {
    return type != ValueType.I32 && type != ValueType.F32;
  }

  /** Returns the index of the parameter that a web at the entry is, or -1 for a zeroed local. */
  public int findParameter(Value value) {
    return value.variable <= type.parameters().size() ? value.variable - 1 : -1;
  }

  public boolean isGlobalWide(int slot) {
    return slot >= types.globals().size() || isWide(types.globals().get(slot));
  }

  /** Returns whether the result of {@code node} may differ from the extension of its low half. */
  public boolean isResultWide(Node node) {
    int op = node.op;
    Value[] inputs = node.inputs;
    return switch (op) {
      case Op.MOVE -> inputs[0].isWide;
      case Op.AND ->
          (inputs[0].isWide || inputs[1].isWide) && !isMask(inputs[0]) && !isMask(inputs[1]);
      case Op.OR, Op.XOR, Op.SELECT -> inputs[0].isWide || inputs[1].isWide;
      case Op.LOAD_32_U, Op.LOAD_64, Op.ZERO_EXTEND_32, Node.GET_RESULT -> true;
      case Op.I64_FROM_F64, Op.I64_FROM_F64_SATURATED -> true;
      case Op.GLOBAL_GET -> isGlobalWide((int) node.immediate);
      case Op.CALL, Op.CALL_INDIRECT, Op.CALL_HOST -> isWide(node.type.results().getFirst());
      case Op.RARE_NUMERIC -> RareNumerics.isResultWide((int) node.immediate);
      default ->
          (op >= Op.I64_ADD && op <= Op.I64_ROTL) || (op >= Op.F64_ADD && op <= Op.F64_FROM_F32);
    };
  }

  private static boolean isMask(Value value) {
    return value.isConstant() && value.constant >>> 31 == 0;
  }
}
