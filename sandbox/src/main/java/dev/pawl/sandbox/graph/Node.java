package dev.pawl.sandbox.graph;

import static java.util.Objects.requireNonNull;

import dev.pawl.sandbox.code.FunctionType;
import dev.pawl.sandbox.code.Op;
import org.jspecify.annotations.Nullable;

/** One operation: an {@link Op} that is not fused, or one of the constants here. */
public final class Node {
  /** Falls back if the condition in {@link #immediate} holds for the inputs. */
  public static final int GUARD = 200;

  /** Goes to the block's first successor if that condition holds, and otherwise to the second. */
  public static final int BRANCH = 201;

  public static final int FALLBACK = 202;

  /** These pass a function's results after the first. {@link #immediate} is the index. */
  public static final int GET_RESULT = 203;

  public static final int SET_RESULT = 204;

  public final int op;

  /** For an access: the base address, and a store's value. */
  public final Value[] inputs;

  private @Nullable Value output;

  /** An access's offset, a global's slot, a call's target word, or the operand {@code d}. */
  public long immediate;

  /** The type of the callee. */
  public FunctionType type = FunctionType.EMPTY;

  /** What must be checked before this access, for itself and for later ones. */
  public @Nullable Check check;

  /** How often the access was the first to touch its block, in the profile. */
  int missCount;

  Node(int op, @Nullable Value output, Value[] inputs) {
    this.op = op;
    this.output = output;
    this.inputs = inputs;
  }

  public boolean hasOutput() {
    return output != null;
  }

  public Value getOutput() {
    return requireNonNull(output);
  }

  void setOutput(Value output) {
    this.output = output;
  }

  public boolean isGuestCall() {
    return op == Op.CALL || op == Op.CALL_INDIRECT;
  }
}
