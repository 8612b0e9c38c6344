package dev.pawl.server.core;

import static java.util.Objects.requireNonNull;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.rpc.Timers;
import dev.pawl.control.validation.ModuleValidator;
import dev.pawl.control.validation.TenantExecutor;
import dev.pawl.engine.directory.ModuleProvider;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.NodeRequest.PreloadModule;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the catalog's modules in the background: active versions in advance, and others when an
 * instance or a replay needs them. Thread-safe.
 *
 * <p>The pool is charged for a version as soon as the catalog has it, with an estimate until it is
 * loaded, and decides which deploys are admitted. The cache also bounds what it holds by unloading,
 * since a node cannot refuse the catalog of a leader that has more memory.
 */
final class ModuleCache implements ModuleProvider, ModuleValidator.LoadedModules {
  private static final Logger LOG = LoggerFactory.getLogger(ModuleCache.class);
  private static final long PRELOAD_RETENTION_MILLIS = 30_000;
  private static final ExecutionLevel[] LEVELS = ExecutionLevel.values();

  /** Compiled code takes up to about this multiple of a compiler's binary. */
  private static final int CODE_EXPANSION_FACTOR = 4;

  /** The cache may exceed the pool's capacity by that capacity divided by this. */
  private static final int ON_DEMAND_DIVISOR = 4;

  /** A module that tenants share is charged to the first. */
  private static final class Slot {
    final CodeId code;
    final int tenantId;

    /** The catalog's arrays replace a request's equal ones, so that the node keeps one copy. */
    volatile byte[] wasm;

    volatile byte[] config;
    final Set<Integer> userTenantIds = new HashSet<>();

    /** This binary with the configurations that rebuilds have asked for, while it is active. */
    final Map<CodeId, Reference> variantsByCode = new HashMap<>(0);

    int referenceCount;
    int activeReferenceCount;

    /** An estimate until the first load. */
    long loadedBytes;

    long chargedBytes;
    volatile @Nullable GuestModule module;
    @Nullable CompletableFuture<@Nullable Void> loadEnd;
    boolean isRequested;
    boolean isVariant;
    @Nullable InvalidModuleException loadError;

    Slot(CodeId code, int tenantId, byte[] wasm, byte[] config, int imageBytes) {
      this.code = code;
      this.tenantId = tenantId;
      this.wasm = wasm;
      this.config = config;
      loadedBytes = (long) CODE_EXPANSION_FACTOR * wasm.length + imageBytes;
    }

    int getSourceBytes() {
      return wasm.length + config.length;
    }
  }

  private record Charge(int tenantId, long sizeBytes) {}

  private record Reference(Slot slot, boolean isActive) {}

  private final GuestRuntime runtime;
  private final Pool pool;
  private final TenantExecutor backgroundExecutor;
  private final Map<CodeId, Slot> slotsByCode = new ConcurrentHashMap<>();
  private final Map<Integer, List<Reference>> referencesByStreamId = new HashMap<>();
  private final Map<Integer, Charge> definitionChargesByStreamId = new HashMap<>();
  private final Map<Integer, Reference> preloadsByTenantId = new HashMap<>();

  /** In the order of their loads. */
  private final SequencedSet<Slot> loadedSlots = new LinkedHashSet<>();

  private final AtomicInteger advanceLoadCount = new AtomicInteger();
  private final AtomicLong evictionCount = new AtomicLong();
  private final AtomicLong sourceBytes = new AtomicLong();
  private final AtomicLong loadedBytes = new AtomicLong();

  ModuleCache(GuestRuntime runtime, Pool pool, TenantExecutor backgroundExecutor) {
    this.pool = pool;
    this.runtime = runtime;
    this.backgroundExecutor = backgroundExecutor;
  }

  @Override
  public @Nullable GuestModule findModule(CodeId code) {
    Slot slot = slotsByCode.get(code);
    GuestModule module = slot == null ? null : slot.module;
    if (slot != null && module == null) {
      requestLoad(slot);
    }
    return module;
  }

  @Override
  public synchronized @Nullable GuestModule findModuleWithConfig(CodeId code, CodeId configSource)
      throws InvalidModuleException {
    Slot base = slotsByCode.get(code);
    Slot source = slotsByCode.get(configSource);
    if (base == null || base.activeReferenceCount == 0 || source == null) {
      return null; // The caller has yet to see a newer catalog.
    }
    CodeId variantCode = code.withConfigOf(configSource);
    Slot variant = getOrCreateSlot(base.tenantId, variantCode, base.wasm, source.config, 0);
    variant.isVariant |= variant.referenceCount == 0;
    base.variantsByCode.computeIfAbsent(
        variantCode, _ -> addReference(variant, /* isActive= */ false));
    if (variant.loadError != null) {
      throw variant.loadError;
    }
    return findModule(variantCode);
  }

  @Override
  public synchronized @Nullable GuestModule findTenantModule(int tenantId, CodeId code) {
    Slot slot = slotsByCode.get(code);
    return slot != null && slot.activeReferenceCount > 0 && slot.userTenantIds.contains(tenantId)
        ? slot.module
        : null;
  }

  @Override
  public boolean isCharged(CodeId code) {
    return slotsByCode.containsKey(code);
  }

  @Override
  public synchronized Runnable reserveModule(
      int tenantId, CodeId code, ModuleValidator.Source source, GuestModule module) {
    requireRoom(tenantId, source.getSizeBytes() + module.getLoadedBytes());
    Slot slot = getOrCreateSlot(tenantId, code, source.wasm(), source.config(), 0);
    Reference reference = addReference(slot, /* isActive= */ true);
    storeModule(slot, module);
    return () -> release(reference);
  }

  @Override
  public synchronized void requireRoom(int tenantId, long sizeBytes) {
    Failure refusal = pool.acquireOrRefuse(tenantId, sizeBytes);
    if (refusal != null) {
      throw isLoading()
          ? new PawlException(
              ErrorCode.UNAVAILABLE, refusal.message() + ", while modules are still being loaded")
          : new PawlException(
              ErrorCode.QUOTA_EXCEEDED,
              refusal.message() + "; remove a module, or raise memory-mib");
    }
    pool.release(tenantId, sizeBytes);
  }

  TenantExecutor getExecutor() {
    return backgroundExecutor;
  }

  @Override
  public boolean isLoading() {
    return advanceLoadCount.get() > 0;
  }

  @Override
  public long getEvictionCount() {
    return evictionCount.get();
  }

  /** Returns the size of all binaries and configurations, and of the modules that are loaded. */
  long getResidentBytes() {
    return sourceBytes.get() + loadedBytes.get();
  }

  /** Retains the versions that a stream has in {@code catalog}, and drops its others. */
  synchronized void updateStream(int streamId, Catalog catalog) {
    List<Reference> previous = referencesByStreamId.remove(streamId);
    StreamRow stream = catalog.findStreamRow(streamId);
    Charge previousCharge = definitionChargesByStreamId.remove(streamId);
    if (previousCharge != null) {
      chargeDefinition(previousCharge.tenantId(), -previousCharge.sizeBytes());
    }
    if (stream != null) {
      int tenantId = stream.definition().tenantId();
      long definitionBytes = ModuleValidator.estimateDefinitionBytes(stream.definition());
      definitionChargesByStreamId.put(streamId, new Charge(tenantId, definitionBytes));
      chargeDefinition(tenantId, definitionBytes);
      List<Reference> references = new ArrayList<>();
      for (ModuleDefinition module : stream.definition().modules()) {
        for (ModuleDefinition.Version version : module.versions()) {
          if (!version.isExpired()) {
            CodeId code = version.getCodeId();
            byte[] wasm = requireNonNull(catalog.findBinary(code.sha256())).wasm();
            byte[] config = catalog.getConfig(code);
            Slot slot = getOrCreateSlot(tenantId, code, wasm, config, version.imageBytes());
            slot.wasm = wasm;
            slot.config = config;
            references.add(addReference(slot, module.isActive(version)));
          }
        }
      }
      referencesByStreamId.put(streamId, references);
      references.stream().filter(Reference::isActive).forEach(it -> loadInAdvance(it.slot()));
    }
    if (previous != null) {
      previous.forEach(this::release);
    }
  }

  /**
   * Loads a version that the catalog is about to get, in place of the tenant's previous such one.
   *
   * @param onEnd may run on any thread
   */
  synchronized void preload(PreloadModule request, Catalog catalog, Timers timers, Runnable onEnd) {
    CodeId code = request.code();
    BinaryRow binary = catalog.findBinary(code.sha256());
    if (binary == null) {
      throw new PawlException(ErrorCode.UNAVAILABLE, "this node lacks binary " + code.sha256());
    }
    int tenantId = request.tenantId();
    Slot slot = getOrCreateSlot(tenantId, code, binary.wasm(), request.config(), 0);
    Reference previous = preloadsByTenantId.put(tenantId, addReference(slot, /* isActive= */ true));
    if (previous != null) {
      release(previous);
    }
    loadInAdvance(slot);
    if (slot.loadEnd == null) {
      onEnd.run();
    } else {
      var _ = slot.loadEnd.thenRun(onEnd);
    }
    timers.schedule(PRELOAD_RETENTION_MILLIS, () -> endPreload(tenantId, code));
  }

  private void chargeDefinition(int tenantId, long sizeBytes) {
    pool.charge(tenantId, sizeBytes);
    sourceBytes.addAndGet(sizeBytes);
  }

  private synchronized void endPreload(int tenantId, CodeId code) {
    Reference reference = preloadsByTenantId.get(tenantId);
    if (reference != null && reference.slot().code.equals(code)) {
      preloadsByTenantId.remove(tenantId);
      release(reference);
    }
  }

  private Slot getOrCreateSlot(
      int tenantId, CodeId code, byte[] wasm, byte[] config, int imageBytes) {
    Slot slot =
        slotsByCode.computeIfAbsent(code, _ -> new Slot(code, tenantId, wasm, config, imageBytes));
    slot.userTenantIds.add(tenantId);
    return slot;
  }

  private Reference addReference(Slot slot, boolean isActive) {
    if (slot.referenceCount++ == 0) {
      sourceBytes.addAndGet(slot.getSourceBytes());
    }
    slot.activeReferenceCount += isActive ? 1 : 0;
    updateCharge(slot);
    return new Reference(slot, isActive);
  }

  private synchronized void release(Reference reference) {
    Slot slot = reference.slot();
    if (reference.isActive() && --slot.activeReferenceCount == 0) {
      unload(slot);
      slot.variantsByCode.values().forEach(this::release);
      slot.variantsByCode.clear();
    }
    if (--slot.referenceCount == 0) {
      unload(slot);
      slotsByCode.remove(slot.code);
      sourceBytes.addAndGet(-slot.getSourceBytes());
    }
    updateCharge(slot);
  }

  private void updateCharge(Slot slot) {
    long sizeBytes =
        (slot.referenceCount > 0 ? slot.getSourceBytes() : 0)
            + (slot.activeReferenceCount > 0 ? slot.loadedBytes : 0);
    pool.charge(slot.tenantId, sizeBytes - slot.chargedBytes);
    slot.chargedBytes = sizeBytes;
  }

  private synchronized void requestLoad(Slot slot) {
    if (slot.module == null) {
      slot.isRequested = true;
      var _ = startLoad(slot);
    }
  }

  private void loadInAdvance(Slot slot) {
    CompletableFuture<@Nullable Void> loadEnd = startLoad(slot);
    if (loadEnd != null) {
      advanceLoadCount.incrementAndGet();
      var _ = loadEnd.thenRun(advanceLoadCount::decrementAndGet);
    }
  }

  /** Returns null if the slot needs no further load. */
  private @Nullable CompletableFuture<@Nullable Void> startLoad(Slot slot) {
    if (slot.module != null || slot.loadEnd != null || slot.loadError != null) {
      return null;
    }
    CompletableFuture<@Nullable Void> loadEnd = new CompletableFuture<>();
    slot.loadEnd = loadEnd;
    backgroundExecutor.execute(
        slot.tenantId,
        () -> {
          load(slot);
          loadEnd.complete(null);
        });
    return loadEnd;
  }

  private void load(Slot slot) {
    synchronized (this) {
      if (!isNeeded(slot)) {
        slot.loadEnd = null;
        return;
      }
    }
    GuestModule module = null;
    InvalidModuleException error = null;
    try {
      module = runtime.load(slot.wasm, LEVELS[slot.code.executionLevel()], slot.config);
    } catch (InvalidModuleException e) {
      error = e;
    }
    synchronized (this) {
      slot.loadEnd = null;
      slot.loadError = error;
      if (module != null) {
        storeModule(slot, module);
      } else if (!slot.isVariant) {
        LOG.error("This build refuses deployed module {}, so its messages wait", slot.code, error);
      }
    }
  }

  private static boolean isNeeded(Slot slot) {
    return slot.module == null
        && slot.referenceCount > 0
        && (slot.activeReferenceCount > 0 || slot.isRequested);
  }

  /** A module that a caller waits for always stays. Another stays if it evicts no active one. */
  private void storeModule(Slot slot, GuestModule module) {
    if (!isNeeded(slot)) {
      return;
    }
    slot.loadedBytes = module.getLoadedBytes();
    updateCharge(slot);
    evictUntilFits(slot.loadedBytes, other -> other.activeReferenceCount == 0);
    if (slot.isRequested && pool.getUsedAmount() > pool.getCapacity()) {
      evictUntilFits(slot.loadedBytes, _ -> true);
    }
    if (slot.isRequested || hasRoom(slot.loadedBytes)) {
      slot.isRequested = false;
      slot.module = module;
      loadedSlots.add(slot);
      loadedBytes.addAndGet(slot.loadedBytes);
    }
  }

  private void evictUntilFits(long sizeBytes, Predicate<Slot> isEvictable) {
    if (hasRoom(sizeBytes)) {
      return;
    }
    for (Slot slot : loadedSlots.stream().filter(isEvictable).toList()) {
      if (!hasRoom(sizeBytes)) {
        unload(slot);
        evictionCount.incrementAndGet();
      }
    }
  }

  private boolean hasRoom(long sizeBytes) {
    long freeBytes = Math.max(0, pool.getCapacity() - sourceBytes.get());
    return loadedBytes.get() + sizeBytes - freeBytes <= pool.getCapacity() / ON_DEMAND_DIVISOR;
  }

  private void unload(Slot slot) {
    if (loadedSlots.remove(slot)) {
      slot.module = null;
      loadedBytes.addAndGet(-slot.loadedBytes);
    }
  }
}
