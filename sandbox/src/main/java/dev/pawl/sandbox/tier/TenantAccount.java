package dev.pawl.sandbox.tier;

/** One tenant's use of the native tier. */
final class TenantAccount {
  /** The owner of what all tenants share. */
  static final int NO_TENANT = -1;

  /** About 20 ms of the interpreter. */
  private static final long MAX_DEBT_FUEL = 10_000_000;

  /** So a tenant whose callbacks all fall back starts one in nine as machine code. */
  private static final int INTERPRETED_FUEL_PER_REPAID_FUEL = 8;

  final int tenantId;

  // Guarded by the TierMemory.
  long usedBytes;
  int moduleCount;

  /**
   * The fuel of the callbacks that fell back, less that of those that did not. Threads may lose
   * each other's updates, which only moves the point at which the tenant is demoted.
   */
  private volatile long debtFuel;

  TenantAccount(int tenantId) {
    this.tenantId = tenantId;
  }

  boolean hasDebt() {
    return debtFuel > 0;
  }

  /** Returns whether its callbacks start on the interpreter, because most of them fall back. */
  boolean isDemoted() {
    return debtFuel > MAX_DEBT_FUEL;
  }

  void onFallback(long fuel) {
    addDebt(fuel);
  }

  void onNativeCallback(long fuel) {
    addDebt(-fuel);
  }

  void onDemotedCallback(long fuel) {
    addDebt(-Math.ceilDiv(fuel, INTERPRETED_FUEL_PER_REPAID_FUEL));
  }

  private void addDebt(long fuel) {
    long previousFuel = debtFuel;
    if (previousFuel > 0 || fuel > 0) {
      debtFuel = Math.max(0, previousFuel + fuel);
    }
  }
}
