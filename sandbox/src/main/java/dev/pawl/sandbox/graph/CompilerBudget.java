package dev.pawl.sandbox.graph;

/** Bounds the time and the memory of one compilation, whose input a tenant chooses. */
public final class CompilerBudget {
  /** Ends a compilation, whose code then stays on the interpreter. */
  public static final class ExceededException extends RuntimeException {
    public ExceededException(String limit) {
      super("the code exceeds the compiler's limit on " + limit, null, false, false);
    }
  }

  /** Only one function's graph exists at a time. */
  private static final int MAX_NODES_PER_FUNCTION = 1 << 16;

  /** A step takes a few nanoseconds, and allocates at most about one byte. */
  private static final int MAX_STEPS_PER_FUNCTION = 1 << 26;

  private static final int STEPS_PER_NODE = 256;

  private final long maxOutputBytes;
  private long remainingSteps;
  private long functionSteps;
  private int functionNodeCount;

  public CompilerBudget(long maxSteps, long maxOutputBytes) {
    this.remainingSteps = maxSteps;
    this.maxOutputBytes = maxOutputBytes;
  }

  void startFunction() {
    functionSteps = 0;
    functionNodeCount = 0;
  }

  void chargeNode() {
    if (++functionNodeCount > MAX_NODES_PER_FUNCTION) {
      throw new ExceededException("the size of a function");
    }
    chargeSteps(STEPS_PER_NODE);
  }

  public void chargeSteps(long stepCount) {
    remainingSteps -= stepCount;
    functionSteps += stepCount;
    if (remainingSteps < 0 || functionSteps > MAX_STEPS_PER_FUNCTION) {
      throw new ExceededException("work");
    }
  }

  public void checkOutput(long sizeBytes) {
    if (sizeBytes > maxOutputBytes) {
      throw new ExceededException("machine code");
    }
  }
}
