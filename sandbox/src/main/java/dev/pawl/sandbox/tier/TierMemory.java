package dev.pawl.sandbox.tier;

import dev.pawl.sandbox.runner.Allocation;
import dev.pawl.sandbox.runner.ImageCache;
import dev.pawl.sandbox.runner.NativeCode;
import dev.pawl.sandbox.runner.NativeRunner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Bounds the native tier's memory, and frees an allocation once no executor uses it. Thread-safe.
 */
final class TierMemory {
  /** A tenant may have the capacity divided by this. */
  private static final int TENANT_SHARE_DIVISOR = 4;

  /** Linear memories may have the capacity divided by this. */
  private static final int RUNNER_SHARE_DIVISOR = 2;

  /** An executor gets this much even if the memory is full. The engine bounds their number. */
  private static final long RUNNER_BASE_BYTES = NativeRunner.getResidentBytes(1);

  /** What one executor holds. Its addresses are hazard pointers. */
  static final class Lease {
    private volatile long codeAddress;
    private volatile long imageAddress;
    private long runnerBytes;

    /** Keeps both allocations until the next call, and returns false if either is retired. */
    boolean tryPin(NativeCode code, ImageCache image) {
      if (codeAddress != code.getAddress()) {
        codeAddress = code.getAddress();
      }
      if (imageAddress != image.getAddress()) {
        imageAddress = image.getAddress();
      }
      return !code.isRetired() && !image.isRetired();
    }

    private boolean pins(Allocation allocation) {
      return codeAddress == allocation.getAddress() || imageAddress == allocation.getAddress();
    }
  }

  private final long capacityBytes;
  private final Map<Integer, TenantAccount> accountsByTenantId = new HashMap<>();
  private final Set<Lease> leases = new HashSet<>();

  /** Each is pinned, so there are at most two for each lease. */
  private final List<Allocation> retiredAllocations = new ArrayList<>();

  private long accountBytes;
  private long chargedRunnerBytes;

  TierMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  synchronized long getUsedBytes() {
    freeUnpinned();
    return accountBytes
        + chargedRunnerBytes
        + retiredAllocations.stream().mapToLong(Allocation::getSizeBytes).sum();
  }

  synchronized TenantAccount openAccount(int tenantId) {
    TenantAccount account = accountsByTenantId.computeIfAbsent(tenantId, TenantAccount::new);
    account.moduleCount++;
    return account;
  }

  synchronized void closeAccount(TenantAccount account) {
    if (--account.moduleCount == 0) {
      accountsByTenantId.remove(account.tenantId);
    }
  }

  /**
   * {@code sizeBytes} may be negative. The script engines, which are few, always fit, and executors
   * leave half of the capacity.
   */
  synchronized boolean tryCharge(TenantAccount account, long sizeBytes) {
    if (sizeBytes > 0
        && account.tenantId != TenantAccount.NO_TENANT
        && (account.usedBytes + sizeBytes > capacityBytes / TENANT_SHARE_DIVISOR
            || accountBytes + sizeBytes
                > capacityBytes
                    - Math.min(chargedRunnerBytes, capacityBytes / RUNNER_SHARE_DIVISOR))) {
      return false;
    }
    account.usedBytes += sizeBytes;
    accountBytes += sizeBytes;
    return true;
  }

  synchronized void release(TenantAccount account, long sizeBytes) {
    account.usedBytes -= sizeBytes;
    accountBytes -= sizeBytes;
  }

  /** Releases the charge of {@code allocation}, and frees it as soon as that is safe. */
  synchronized void retire(TenantAccount account, Allocation allocation) {
    release(account, allocation.getSizeBytes());
    allocation.retire();
    retiredAllocations.add(allocation);
    freeUnpinned();
  }

  synchronized Lease openLease() {
    Lease lease = new Lease();
    leases.add(lease);
    return lease;
  }

  /** Sets the memory of the lease's runner, unless the increase does not fit. */
  synchronized boolean tryResizeRunner(Lease lease, long sizeBytes) {
    long addedBytes = sizeBytes - lease.runnerBytes;
    if (addedBytes > 0
        && sizeBytes > RUNNER_BASE_BYTES
        && chargedRunnerBytes + addedBytes
            > Math.min(capacityBytes / RUNNER_SHARE_DIVISOR, capacityBytes - accountBytes)) {
      return false;
    }
    chargedRunnerBytes += addedBytes;
    lease.runnerBytes = sizeBytes;
    return true;
  }

  synchronized void closeLease(Lease lease) {
    tryResizeRunner(lease, 0);
    leases.remove(lease);
    freeUnpinned();
  }

  private void freeUnpinned() {
    for (Allocation allocation : List.copyOf(retiredAllocations)) {
      if (leases.stream().noneMatch(lease -> lease.pins(allocation))) {
        retiredAllocations.remove(allocation);
        allocation.free();
      }
    }
  }
}
