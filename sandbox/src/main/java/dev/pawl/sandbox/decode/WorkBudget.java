package dev.pawl.sandbox.decode;

import dev.pawl.sandbox.api.InvalidModuleException;

/**
 * Keeps the time and memory of loading linear in the module's size.
 *
 * <p>A few bytes can declare thousands of locals or table entries, or move a hundred values. Such
 * work is charged here, at about one unit per step or allocated byte.
 */
public final class WorkBudget {
  private static final long BASE_UNITS = 200_000;
  private static final long UNITS_PER_BYTE = 16;

  private long remainingUnits;

  public WorkBudget(int moduleBytes) {
    remainingUnits = BASE_UNITS + UNITS_PER_BYTE * moduleBytes;
  }

  void charge(long units) throws InvalidModuleException {
    remainingUnits -= units;
    if (remainingUnits < 0) {
      throw new InvalidModuleException(
          "module is too complex for its size: too many locals, table entries or block values");
    }
  }
}
