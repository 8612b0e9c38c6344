package dev.pawl.sandbox.graph;

/**
 * A constant, or a web: the definitions and uses of one register of the register code that reach
 * each other. Until the webs are built, one value stands for all of a register.
 */
public final class Value {
  private static final int NO_VARIABLE = -1;

  /** A dense number for the register. */
  public final int variable;

  public final long constant;

  /** The position in {@link FunctionGraph#webs}. */
  public int index;

  /** If false, only 32 bits are kept, and the value is their sign extension. */
  public boolean isWide;

  public int useCount;

  /** The highest {@link Block#index} that defines it. */
  int lastDefiningBlock;

  private Value parent = this;

  private Value(int variable, long constant) {
    this.variable = variable;
    this.constant = constant;
    isWide = constant != (int) constant;
  }

  public static Value ofConstant(long bits) {
    return new Value(NO_VARIABLE, bits);
  }

  static Value ofVariable(int variable) {
    return new Value(variable, 0);
  }

  public boolean isConstant() {
    return variable == NO_VARIABLE;
  }

  /** Returns the representative of the values that have been merged with this one. */
  Value findRoot() {
    Value root = this;
    while (root.parent != root) {
      root.parent = root.parent.parent;
      root = root.parent;
    }
    return root;
  }

  void mergeInto(Value other) {
    findRoot().parent = other.findRoot();
  }
}
