package dev.pawl.server.query;

import dev.cel.common.ast.CelExpr;
import dev.cel.common.values.CelByteString;
import dev.cel.runtime.CelEvaluationListener;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time and memory of one evaluation, which the library does only for iterations.
 *
 * <p>Each value is charged by its whole size when it is computed, and so before a function takes
 * it. Every permitted function is linear in its arguments, or is charged for their product.
 */
final class CostMeter implements CelEvaluationListener {
  static final long MAX_COST = 400_000;

  /** A character costs 1. */
  private static final int NODE_COST = 16;

  private static final int ELEMENT_COST = 4;
  private static final int PRODUCT_DIVISOR = 16;

  /** An {@link Error}, because CEL's logical operators absorb exceptions. */
  static final class LimitError extends Error {
    private static final long serialVersionUID = 1;

    LimitError() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  /** How the value of one subexpression is charged. */
  private static final class Node {
    /** For a loop's condition, the nodes of its body, which report no value if they fail. */
    long fixedCost;

    /** Whether no function reads the elements of its value. */
    boolean isShallow;

    /** The node by whose last size this one's is multiplied. */
    @Nullable Node factor;

    long lastSize;
  }

  private final Long2ObjectHashMap<Node> nodesById = new Long2ObjectHashMap<>();
  private final Set<String> identifiers = new HashSet<>();
  private final Set<String> accumulators = new HashSet<>();
  private long cost;

  /** Throws if {@code root} uses a construct whose cost has no such bound. */
  CostMeter(CelExpr root) {
    addNodes(root);
  }

  /** Returns whether the value of {@code expression} may be the accumulator of a macro. */
  private boolean addNodes(CelExpr expression) {
    Node node = new Node();
    nodesById.put(expression.id(), node);
    switch (expression.getKind()) {
      case CONSTANT -> {}
      case IDENT -> {
        // A leading dot names the same variable.
        identifiers.add(expression.ident().name().replace(".", ""));
        node.isShallow = accumulators.contains(expression.ident().name());
      }
      case SELECT -> addShallowNodes(expression.select().operand());
      case LIST -> expression.list().elements().forEach(this::addNodes);
      case CALL -> node.isShallow = addCall(expression.call());
      case COMPREHENSION -> addLoop(expression.comprehension());
      default -> throw CelFilter.createInvalid("map and message literals are not supported");
    }
    return node.isShallow;
  }

  private void addShallowNodes(CelExpr expression) {
    addNodes(expression);
    getNode(expression).isShallow = true;
  }

  private boolean addCall(CelExpr.CelCall call) {
    call.target().ifPresent(this::addNodes);
    boolean hasAccumulator = false;
    for (CelExpr argument : call.args()) {
      hasAccumulator |= addNodes(argument);
    }
    CelExpr first = call.target().or(() -> call.args().stream().findFirst()).orElse(null);
    if (first != null) {
      switch (call.function()) {
        case "matches" ->
            throw CelFilter.createInvalid(
                "matches is not supported; use startsWith, endsWith or contains");
        case "_[_]", "size" -> getNode(first).isShallow = true;
        case "contains", "duration" ->
            call.args().forEach(argument -> getNode(argument).factor = getNode(first));
        default -> {}
      }
    }
    return hasAccumulator;
  }

  private void addLoop(CelExpr.CelComprehension loop) {
    accumulators.add(loop.accuVar());
    addShallowNodes(loop.iterRange());
    addNodes(loop.accuInit());
    addNodes(loop.result());
    int earlierCount = nodesById.size();
    addNodes(loop.loopCondition());
    addNodes(loop.loopStep());
    getNode(loop.loopCondition()).fixedCost = (long) NODE_COST * (nodesById.size() - earlierCount);
  }

  private Node getNode(CelExpr expression) {
    return nodesById.get(expression.id());
  }

  boolean hasIdentifier(String name) {
    return identifiers.contains(name);
  }

  /** Starts an evaluation, which pays for each node once. */
  void reset() {
    cost = (long) NODE_COST * nodesById.size();
  }

  long getCost() {
    return cost;
  }

  @Override
  public void callback(CelExpr expression, Object value) {
    Node node = getNode(expression);
    charge(node.fixedCost);
    long previousCost = cost;
    if (!node.isShallow || value instanceof String) {
      chargeValue(value);
    }
    node.lastSize = cost - previousCost;
    if (node.factor != null) {
      charge(node.lastSize * node.factor.lastSize / PRODUCT_DIVISOR);
    }
  }

  /** It charges as it descends, because a list that shares its elements may be exponential. */
  private void chargeValue(Object value) {
    switch (value) {
      case String text -> charge(text.length());
      case Double _, Boolean _, Long _ -> {}
      case CelByteString bytes -> charge(bytes.size());
      case Collection<?> elements -> {
        charge((long) ELEMENT_COST * elements.size());
        elements.forEach(this::chargeValue);
      }
      case Map<?, ?> map -> {
        chargeValue(map.keySet());
        chargeValue(map.values());
      }
      default -> {}
    }
  }

  private void charge(long amount) {
    cost += amount;
    if (cost > MAX_COST) {
      throw new LimitError();
    }
  }
}
