package dev.pawl.sandbox.tier;

import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** What the modules and executors of one {@link TieredRuntime} share. Thread-safe. */
final class TierServices {
  /** A module is evicted only if it has not run for at least this long. */
  static final long EVICTION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Holds memory that can be freed while it is idle. */
  interface Evictable {
    /** Returns whether it has freed anything, because it has not run since the last call. */
    boolean evictIfIdle();
  }

  final TierConfig config;
  final TierMemory memory;
  final Set<Evictable> evictables = ConcurrentHashMap.newKeySet();

  private final LongAdder[] counts = new LongAdder[TierEvent.values().length];
  private final AtomicLong nextEvictionNanos;

  TierServices(TierConfig config) {
    this.config = config;
    memory = new TierMemory(config.capacityBytes());
    nextEvictionNanos = new AtomicLong(config.nanoClock().getAsLong());
    Arrays.setAll(counts, _ -> new LongAdder());
  }

  void count(TierEvent event) {
    counts[event.ordinal()].increment();
  }

  long getCount(TierEvent event) {
    return counts[event.ordinal()].sum();
  }

  /** After a refusal, idle modules are evicted in the background, so a later attempt may fit. */
  boolean tryCharge(TenantAccount account, long sizeBytes) {
    if (memory.tryCharge(account, sizeBytes)) {
      return true;
    }
    onMemoryRefused();
    return false;
  }

  void onMemoryRefused() {
    count(TierEvent.MEMORY_REFUSALS);
    long nowNanos = config.nanoClock().getAsLong();
    long dueNanos = nextEvictionNanos.get();
    if (nowNanos - dueNanos >= 0
        && nextEvictionNanos.compareAndSet(dueNanos, nowNanos + EVICTION_INTERVAL_NANOS)) {
      config.compilerQueue().execute(TenantAccount.NO_TENANT, this::evictIdleModules);
    }
  }

  private void evictIdleModules() {
    for (Evictable module : evictables) {
      if (module.evictIfIdle()) {
        count(TierEvent.EVICTIONS);
      }
    }
  }
}
