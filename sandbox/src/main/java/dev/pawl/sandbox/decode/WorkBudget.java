package dev.pawl.sandbox.decode;

import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.LoadLimitException;

/**
 * Keeps the time and memory of loading linear in the module's size.
 *
 * <p>A few bytes can declare thousands of locals or table entries, or move a hundred values. Such
 * work is charged here, at about one unit per step or allocated byte.
 */
public final class WorkBudget {
  private static final long BASE_UNITS = 200_000;
  private static final long UNITS_PER_BYTE = 16;

  private final long maxCompiledBytes;
  private long remainingUnits;
  private long compiledBytes;

  public WorkBudget(int moduleBytes) {
    this(moduleBytes, Long.MAX_VALUE);
  }

  public WorkBudget(int moduleBytes, long maxCompiledBytes) {
    remainingUnits = BASE_UNITS + UNITS_PER_BYTE * moduleBytes;
    this.maxCompiledBytes = maxCompiledBytes;
  }

  /** Like {@link #charge}, for memory that the compiled module keeps. */
  void chargeBytes(long sizeBytes) throws InvalidModuleException {
    charge(sizeBytes);
    compiledBytes += sizeBytes;
    if (compiledBytes > maxCompiledBytes) {
      throw new LoadLimitException(maxCompiledBytes);
    }
  }

  /** Returns memory of {@link #chargeBytes}, but not its work. */
  void releaseBytes(long sizeBytes) {
    compiledBytes -= sizeBytes;
  }

  void charge(long units) throws InvalidModuleException {
    remainingUnits -= units;
    if (remainingUnits < 0) {
      throw new InvalidModuleException(
          "module is too complex for its size: too many locals, table entries or block values");
    }
  }
}
