package dev.pawl.sandbox.tier;

import dev.pawl.sandbox.api.RestartableHost;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.runner.ImageCache;
import dev.pawl.sandbox.runner.VirtualMemory;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A loaded module that may run as machine code, with the cache of its image. Thread-safe. */
final class ActiveModule implements TierServices.Evictable {
  /** Building the cache costs about as much as this many misses, besides two for each block. */
  private static final int MISSES_PER_REBUILD = 256;

  /** Even a module that touches few blocks gets them cached soon. */
  private static final int MIN_MISSES_PER_CALLBACK = 16;

  final long moduleId;

  final TenantAccount account;
  final CodeUnit unit;

  private final TierServices services;
  private final CompiledModule module;
  private final ImageCache baseCache;
  private volatile ImageCache image = ImageCache.EMPTY;

  /** The debts of the other tenants that run this module. Null until one of them falls back. */
  private volatile @Nullable Map<Integer, TenantAccount> accountsByOtherTenantId;

  /** Whether it has run since the last search for idle modules. A lost update evicts it early. */
  private boolean isUsed = true;

  /** Those that the first callbacks touched, and those that only later ones did. */
  private BitSet hotBlocks = new BitSet();

  private BitSet otherBlocks = new BitSet();
  private long missCount;
  private boolean isRebuilding;
  private boolean isClosed;

  /** {@code baseCache} has all of the base of the module's image, if that has one. */
  ActiveModule(
      TierServices services,
      CompiledModule module,
      long moduleId,
      TenantAccount account,
      CodeUnit unit,
      ImageCache baseCache) {
    this.services = services;
    this.module = module;
    this.moduleId = moduleId;
    this.account = account;
    this.unit = unit;
    this.baseCache = baseCache;
  }

  ImageCache getImage() {
    return image;
  }

  /**
   * Returns the account with the debt of the callback's tenant, or null if it has none. Usually no
   * tenant has one, and then {@code host} is not asked for the tenant.
   */
  @Nullable TenantAccount findDebtor(RestartableHost host) {
    Map<Integer, TenantAccount> others = accountsByOtherTenantId;
    if (others == null && !account.hasDebt()) {
      return null;
    }
    int tenantId = host.getTenantId();
    return tenantId == account.tenantId ? account : others == null ? null : others.get(tenantId);
  }

  /** Adds the {@code fuel} of a callback that fell back to its tenant's debt. */
  void onFallback(int tenantId, long fuel) {
    (tenantId == account.tenantId ? account : openOtherAccount(tenantId)).onFallback(fuel);
  }

  private synchronized TenantAccount openOtherAccount(int tenantId) {
    Map<Integer, TenantAccount> others = accountsByOtherTenantId;
    if (others == null) {
      others = new ConcurrentHashMap<>();
      accountsByOtherTenantId = others;
    }
    return others.computeIfAbsent(tenantId, TenantAccount::new);
  }

  void markUsed() {
    if (!isUsed) {
      isUsed = true;
    }
  }

  /** Adds the blocks that a callback had to copy from the heap. */
  synchronized void addMisses(BitSet blocks) {
    (hasCache() ? otherBlocks : hotBlocks).or(blocks);
    missCount += Math.max(blocks.cardinality(), MIN_MISSES_PER_CALLBACK);
    if (!isRebuilding
        && missCount
            >= MISSES_PER_REBUILD + 2L * (hotBlocks.cardinality() + otherBlocks.cardinality())) {
      isRebuilding = true;
      services.config.compilerQueue().execute(account.tenantId, this::rebuildImage);
    }
  }

  @Override
  public boolean evictIfIdle() {
    boolean wasUsed = isUsed;
    isUsed = false;
    if (wasUsed) {
      return false;
    }
    boolean hadCode = !module.isCodeShared() && unit.evict();
    return dropImage() || hadCode;
  }

  void close() {
    services.evictables.remove(this);
    if (!module.isCodeShared()) {
      unit.disable();
    }
    synchronized (this) {
      isClosed = true;
      dropImage();
    }
    services.memory.closeAccount(account);
  }

  private boolean hasCache() {
    return image != ImageCache.EMPTY;
  }

  private synchronized boolean dropImage() {
    boolean hadCache = hasCache();
    replaceImage(ImageCache.EMPTY);
    hotBlocks = new BitSet();
    otherBlocks = new BitSet();
    return hadCache;
  }

  private void rebuildImage() {
    int[] blocks;
    int hotCount;
    synchronized (this) {
      otherBlocks.andNot(hotBlocks);
      blocks = IntStream.concat(hotBlocks.stream(), otherBlocks.stream()).toArray();
      hotCount = hotBlocks.cardinality();
    }
    ImageCache rebuilt = null;
    try {
      rebuilt = ImageCache.create(module.image(), blocks, hotCount, baseCache);
    } catch (VirtualMemory.UnavailableException _) {
      services.onMemoryRefused();
    }
    synchronized (this) {
      isRebuilding = false;
      if (rebuilt != null && !isClosed && services.tryCharge(account, rebuilt.getSizeBytes())) {
        missCount = 0;
        replaceImage(rebuilt);
        return;
      }
      missCount = -64 * missCount; // Delays the next attempt.
    }
    if (rebuilt != null) {
      rebuilt.free();
    }
  }

  private void replaceImage(ImageCache next) {
    boolean hadCache = hasCache();
    ImageCache previous = image;
    image = next;
    if (hadCache) {
      services.memory.retire(account, previous);
    }
  }
}
