package dev.pawl.server.core;

import static java.util.Objects.requireNonNull;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.rpc.Timers;
import dev.pawl.control.validation.ModuleValidator;
import dev.pawl.control.validation.TenantExecutor;
import dev.pawl.engine.directory.ModuleProvider;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.NodeRequest.PreloadModule;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The compiled modules of the streams that the node hosts. It loads active versions in advance
 * while the pool has room, and any version when a caller needs it, for which it evicts others.
 * Thread-safe.
 *
 * <p>The pool is charged for what cannot be evicted, and decides which deploys are admitted: every
 * stream's definition and, before {@link ClusterFeature#BLOBS}, every version's code too.
 */
final class ModuleCache implements ModuleProvider, ModuleValidator.LoadedModules {
  private static final Logger LOG = LoggerFactory.getLogger(ModuleCache.class);
  private static final long PRELOAD_RETENTION_MILLIS = 30_000;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * After this, replicas count as warm although loads in advance continue. A leader that lacks a
   * module makes its messages wait, while the previous one could have served them.
   */
  static final long MAX_WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** More loads would not end in that time, so replicas wait only for the first of them. */
  static final int MAX_AWAITED_LOAD_COUNT = 8192;

  static final long SHORT_WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A load that a caller waits for queues behind at most this many others. */
  private static final int MAX_ADVANCE_LOAD_COUNT = 8;

  /** Loads on demand may exceed the pool's capacity by that capacity divided by this. */
  private static final int ON_DEMAND_DIVISOR = 4;

  /** An eviction frees this fraction of the capacity, since each makes loops drop their caches. */
  private static final int EVICTION_DIVISOR = 16;

  /** A module that tenants share is charged to the first. */
  private static final class Slot {
    final CodeId code;
    final int tenantId;
    final int wasmBytes;
    final int configBytes;
    final Set<Integer> userTenantIds = HashSet.newHashSet(1);

    /** This binary with the configurations that rebuilds have asked for, while it is active. */
    final Map<CodeId, Reference> variantsByCode = new HashMap<>(0);

    int referenceCount;
    int activeReferenceCount;

    /** An estimate until the first load. */
    long loadedBytes;

    long chargedBytes;
    volatile @Nullable GuestModule module;

    /** The eviction count when a caller last asked for it, or -1. */
    volatile long lastUse = -1;

    @Nullable CompletableFuture<@Nullable Void> loadEnd;
    @Nullable Long readFailureNanos;
    boolean isRequested;
    boolean isVariant;

    /** Whether this node was the preferred leader for one of its streams. */
    boolean isLed;

    @Nullable InvalidModuleException loadError;

    Slot(CodeId code, int tenantId, int wasmBytes, int configBytes, long loadedBytes) {
      this.code = code;
      this.tenantId = tenantId;
      this.wasmBytes = wasmBytes;
      this.configBytes = configBytes;
      this.loadedBytes = loadedBytes;
    }

    int getSourceBytes() {
      return wasmBytes + configBytes;
    }
  }

  private record Charge(int tenantId, long sizeBytes) {}

  private record Reference(Slot slot, boolean isActive) {}

  private final Pool pool;
  private final ModuleLoader loader;
  private final Clock clock;
  private final BooleanSupplier isFetchingBlobs;
  private final CandidateCache candidates;
  private final Map<CodeId, Slot> slotsByCode = new ConcurrentHashMap<>();
  private final Map<Integer, List<Reference>> referencesByStreamId = new HashMap<>();
  private final Map<Integer, Charge> definitionChargesByStreamId = new HashMap<>();
  private final Map<Integer, Reference> preloadsByTenantId = new HashMap<>();

  /** In the order of their loads. */
  private final SequencedSet<Slot> loadedSlots = new LinkedHashSet<>();

  /** The loaded modules that only a failover needs, which make room for those of led streams. */
  private final SequencedSet<Slot> standbySlots = new LinkedHashSet<>();

  private final SequencedSet<Slot> advanceQueue = new LinkedHashSet<>();
  private final AtomicInteger advanceLoadCount = new AtomicInteger();
  private final AtomicLong evictionCount = new AtomicLong();
  private final AtomicLong hostingChangeCount = new AtomicLong();

  /** The definitions, and the binaries and configurations that are rows of the catalog. */
  private final AtomicLong catalogBytes = new AtomicLong();

  private final AtomicLong loadedBytes = new AtomicLong();
  private long warmUpStartNanos;
  private volatile long warmUpEndNanos;
  private Catalog catalog = Catalog.EMPTY;
  private Predicate<StreamDefinition> isLed = _ -> true;

  /**
   * What other data leaves to the modules and their definitions; see {@link #setAvailableBytes}.
   */
  private long availableBytes = Long.MAX_VALUE;

  ModuleCache(Pool pool, ModuleLoader loader, Clock clock, BooleanSupplier isFetchingBlobs) {
    this.pool = pool;
    this.loader = loader;
    this.clock = clock;
    this.isFetchingBlobs = isFetchingBlobs;
    candidates =
        new CandidateCache(loader.getRuntime(), loader.getExecutor(), clock, this::reserveBytes);
  }

  @Override
  public CandidateCache getCandidates() {
    return candidates;
  }

  /** Charges memory that no eviction frees, until the result runs. */
  private synchronized Runnable reserveBytes(int tenantId, long sizeBytes) {
    requireRoom(tenantId, sizeBytes);
    chargeDefinition(tenantId, sizeBytes);
    if (!hasRoom(0)) {
      evictUntilFits(0);
    }
    return () -> chargeDefinition(tenantId, -sizeBytes);
  }

  @Override
  public @Nullable GuestModule findModule(CodeId code) {
    Slot slot = findSlot(code);
    if (slot == null) {
      return null;
    }
    slot.lastUse = evictionCount.get();
    GuestModule module = slot.module;
    if (module == null) {
      requestLoad(slot);
    }
    return module;
  }

  @Override
  public synchronized @Nullable GuestModule findModuleWithConfig(CodeId code, CodeId configSource)
      throws InvalidModuleException {
    Slot base = findSlot(code);
    Slot source = findSlot(configSource);
    if (base == null || base.activeReferenceCount == 0 || source == null) {
      return null; // The caller has yet to see a newer catalog.
    }
    CodeId variantCode = code.withConfigOf(configSource);
    Slot variant =
        getOrCreateSlot(base.tenantId, variantCode, base.wasmBytes, source.configBytes, 0);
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
    Slot slot = getOrCreateSlot(tenantId, code, source.wasm().length, source.config().length, 0);
    Reference reference = addReference(slot, /* isActive= */ true);
    storeModule(slot, module);
    return () -> release(reference);
  }

  @Override
  public synchronized void requireRoom(int tenantId, long sizeBytes) {
    Failure refusal = pool.acquireOrRefuse(tenantId, sizeBytes);
    if (refusal != null) {
      throw advanceLoadCount.get() > 0
          ? new PawlException(
              ErrorCode.UNAVAILABLE, refusal.message() + ", while modules are still being loaded")
          : new PawlException(
              ErrorCode.QUOTA_EXCEEDED,
              refusal.message() + "; remove a module, or raise memory-mib");
    }
    pool.release(tenantId, sizeBytes);
  }

  TenantExecutor getExecutor() {
    return loader.getExecutor();
  }

  @Override
  public boolean isLoading() {
    return isFetchingBlobs.getAsBoolean()
        || (advanceLoadCount.get() > 0 && clock.getMonotonicNanos() - warmUpEndNanos < 0);
  }

  @Override
  public long getEvictionCount() {
    return evictionCount.get();
  }

  @Override
  public long getHostingChangeCount() {
    return hostingChangeCount.get();
  }

  /** Returns the size of the modules that are loaded, and of their rows in the catalog. */
  long getResidentBytes() {
    return catalogBytes.get() + loadedBytes.get();
  }

  /**
   * Shrinks the cache while other data that cannot be evicted leaves it only {@code sizeBytes}, so
   * that idle modules get no tenant refused. It keeps half of the pool, which holds any one tenant.
   */
  synchronized void setAvailableBytes(long sizeBytes) {
    availableBytes = sizeBytes;
    if (!hasRoom(0) && !loadedSlots.isEmpty()) {
      evictUntilFits(0);
    }
  }

  /** Takes the next catalog, before {@link #updateStream} is called for what has changed. */
  synchronized void setCatalog(Catalog next) {
    boolean hadCodeInCatalog = hasCodeInCatalog();
    catalog = next;
    if (hadCodeInCatalog != hasCodeInCatalog()) {
      for (Slot slot : slotsByCode.values()) {
        catalogBytes.addAndGet(hadCodeInCatalog ? -slot.getSourceBytes() : slot.getSourceBytes());
        updateCharge(slot);
      }
    }
  }

  /** Makes loads in advance favor the streams for which this node is a preferred leader. */
  synchronized void setLedStreams(Predicate<StreamDefinition> isLed) {
    this.isLed = isLed;
  }

  /** Retains the versions that a hosted stream has in the catalog, and drops its others. */
  synchronized void updateStream(int streamId, Predicate<StreamDefinition> isHosted) {
    StreamDefinition stream = catalog.findStream(streamId);
    Charge previousCharge = definitionChargesByStreamId.remove(streamId);
    if (previousCharge != null) {
      chargeDefinition(previousCharge.tenantId(), -previousCharge.sizeBytes());
    }
    if (stream != null) {
      long definitionBytes = ModuleValidator.estimateDefinitionBytes(stream);
      definitionChargesByStreamId.put(streamId, new Charge(stream.tenantId(), definitionBytes));
      chargeDefinition(stream.tenantId(), definitionBytes);
    }
    setReferences(streamId, stream != null && isHosted.test(stream) ? stream : null);
    if (!hasRoom(0) && !loadedSlots.isEmpty()) {
      evictUntilFits(0);
    }
  }

  /** Like {@link #updateStream}, for the streams that the node has begun or ceased to host. */
  synchronized void updateHosting(Predicate<StreamDefinition> isHosted) {
    for (StreamRow row : catalog.getStreams()) {
      StreamDefinition stream = row.definition();
      boolean wasHosted = referencesByStreamId.containsKey(stream.id());
      if (wasHosted != isHosted.test(stream)) {
        setReferences(stream.id(), wasHosted ? null : stream);
      }
    }
    hostingChangeCount.incrementAndGet();
  }

  /**
   * Loads a version that the catalog is about to get, in place of the tenant's previous such one.
   *
   * @param onEnd may run on any thread
   */
  synchronized void preload(PreloadModule request, Timers timers, Runnable onEnd) {
    CodeId code = request.code();
    Version deployed =
        catalog
            .findStreamsNaming(code.sha256())
            .flatMap(stream -> new StreamRow(stream).getVersions().stream())
            .filter(version -> version.sha256().equals(code.sha256()))
            .findFirst()
            .orElseThrow(
                () ->
                    new PawlException(
                        ErrorCode.UNAVAILABLE, "this node lacks binary " + code.sha256()));
    int tenantId = request.tenantId();
    Slot slot =
        getOrCreateSlot(
            tenantId,
            code,
            deployed.sizeBytes(),
            request.config().length,
            deployed.estimateLoadedBytes());
    Reference previous = preloadsByTenantId.put(tenantId, addReference(slot, /* isActive= */ true));
    if (previous != null) {
      release(previous);
    }
    var _ = startLoad(slot, request.config());
    if (slot.loadEnd == null) {
      onEnd.run();
    } else {
      var _ = slot.loadEnd.thenRun(onEnd);
    }
    timers.schedule(PRELOAD_RETENTION_MILLIS, () -> endPreload(tenantId, code));
  }

  private boolean hasCodeInCatalog() {
    return !catalog.isEnabled(ClusterFeature.BLOBS);
  }

  private @Nullable Slot findSlot(CodeId code) {
    Slot slot = slotsByCode.get(code);
    return slot != null ? slot : retainUnhostedCode(code);
  }

  /** After an accepted loss, a node may lead a partition that the catalog places elsewhere. */
  private synchronized @Nullable Slot retainUnhostedCode(CodeId code) {
    catalog
        .findStreamsNaming(code.sha256())
        .filter(stream -> !referencesByStreamId.containsKey(stream.id()))
        .filter(
            stream ->
                new StreamRow(stream)
                    .getVersions().stream().anyMatch(version -> version.getCodeId().equals(code)))
        .findFirst()
        .ifPresent(stream -> setReferences(stream.id(), stream));
    return slotsByCode.get(code);
  }

  private void setReferences(int streamId, @Nullable StreamDefinition stream) {
    List<Reference> previous = referencesByStreamId.remove(streamId);
    if (stream != null) {
      boolean isStreamLed = isLed.test(stream);
      List<Reference> references = new ArrayList<>(1);
      for (ModuleDefinition module : stream.modules()) {
        for (Version version : module.versions()) {
          if (!version.isExpired()) {
            Slot slot =
                getOrCreateSlot(
                    stream.tenantId(),
                    version.getCodeId(),
                    version.sizeBytes(),
                    version.configBytes(),
                    version.estimateLoadedBytes());
            references.add(addReference(slot, module.isActive(version)));
            slot.isLed |= isStreamLed;
            if (module.isActive(version) && slot.module == null) {
              if (slot.isLed) {
                advanceQueue.addFirst(slot);
              } else {
                advanceQueue.add(slot);
              }
            }
          }
        }
      }
      referencesByStreamId.put(streamId, references);
    }
    if (previous != null) {
      previous.forEach(this::release);
    }
    if (advanceLoadCount.get() == 0) {
      warmUpStartNanos = clock.getMonotonicNanos();
      warmUpEndNanos = warmUpStartNanos + MAX_WARM_UP_NANOS;
    }
    if (advanceQueue.size() > MAX_AWAITED_LOAD_COUNT) {
      warmUpEndNanos = warmUpStartNanos + SHORT_WARM_UP_NANOS;
    }
    startAdvanceLoads();
  }

  private void chargeDefinition(int tenantId, long sizeBytes) {
    pool.charge(tenantId, sizeBytes);
    catalogBytes.addAndGet(sizeBytes);
  }

  private synchronized void endPreload(int tenantId, CodeId code) {
    Reference reference = preloadsByTenantId.get(tenantId);
    if (reference != null && reference.slot().code.equals(code)) {
      preloadsByTenantId.remove(tenantId);
      release(reference);
    }
  }

  private Slot getOrCreateSlot(
      int tenantId, CodeId code, int wasmBytes, int configBytes, long estimatedBytes) {
    Slot slot =
        slotsByCode.computeIfAbsent(
            code, _ -> new Slot(code, tenantId, wasmBytes, configBytes, estimatedBytes));
    slot.userTenantIds.add(tenantId);
    return slot;
  }

  private Reference addReference(Slot slot, boolean isActive) {
    if (slot.referenceCount++ == 0 && hasCodeInCatalog()) {
      catalogBytes.addAndGet(slot.getSourceBytes());
    }
    slot.activeReferenceCount += isActive ? 1 : 0;
    updateCharge(slot);
    return new Reference(slot, isActive);
  }

  private synchronized void release(Reference reference) {
    Slot slot = reference.slot();
    if (reference.isActive() && --slot.activeReferenceCount == 0) {
      unload(slot);
      advanceQueue.remove(slot);
      slot.variantsByCode.values().forEach(this::release);
      slot.variantsByCode.clear();
    }
    if (--slot.referenceCount == 0) {
      unload(slot);
      slotsByCode.remove(slot.code);
      catalogBytes.addAndGet(hasCodeInCatalog() ? -slot.getSourceBytes() : 0);
    }
    updateCharge(slot);
  }

  private void updateCharge(Slot slot) {
    long sizeBytes =
        hasCodeInCatalog() && slot.referenceCount > 0
            ? slot.getSourceBytes() + (slot.activeReferenceCount > 0 ? slot.loadedBytes : 0)
            : 0;
    pool.charge(slot.tenantId, sizeBytes - slot.chargedBytes);
    slot.chargedBytes = sizeBytes;
  }

  private synchronized void requestLoad(Slot slot) {
    if (slot.module == null) {
      slot.isRequested = true;
      var _ = startLoad(slot, null);
    }
  }

  private void startAdvanceLoads() {
    while (!advanceQueue.isEmpty() && advanceLoadCount.get() < MAX_ADVANCE_LOAD_COUNT) {
      Slot slot = advanceQueue.removeFirst();
      if (slot.isLed && slot.module == null) {
        unloadStandbyModules();
      }
      CompletableFuture<@Nullable Void> loadEnd =
          getResidentBytes() < pool.getCapacity() ? startLoad(slot, null) : null;
      if (loadEnd != null) {
        advanceLoadCount.incrementAndGet();
        var _ = loadEnd.thenRun(this::endAdvanceLoad);
      }
    }
  }

  /** Unloads modules that no caller has asked for, until a load in advance has room. */
  private void unloadStandbyModules() {
    while (getResidentBytes() >= pool.getCapacity() && !standbySlots.isEmpty()) {
      Slot slot = standbySlots.removeFirst();
      if (!slot.isLed && slot.lastUse < 0) {
        unload(slot);
        if (slot.lastUse >= 0) {
          evictionCount.incrementAndGet(); // A loop has taken it meanwhile, and must drop it.
        }
      }
    }
  }

  private synchronized void endAdvanceLoad() {
    advanceLoadCount.decrementAndGet();
    startAdvanceLoads();
  }

  /** Returns null if the slot needs no further load, or must wait for one. */
  private @Nullable CompletableFuture<@Nullable Void> startLoad(
      Slot slot, byte @Nullable [] config) {
    if (slot.module != null
        || slot.loadEnd != null
        || slot.loadError != null
        || (slot.readFailureNanos != null
            && clock.getMonotonicNanos() - slot.readFailureNanos < RETRY_DELAY_NANOS)) {
      return null;
    }
    CompletableFuture<@Nullable Void> loadEnd = new CompletableFuture<>();
    slot.loadEnd = loadEnd;
    loader.submit(
        new ModuleLoader.Load(
            slot.tenantId,
            slot.code,
            slot.getSourceBytes(),
            config,
            () -> isNeeded(slot),
            (module, error) -> {
              endLoad(slot, module, error);
              loadEnd.complete(null);
            }));
    return loadEnd;
  }

  private synchronized void endLoad(
      Slot slot, @Nullable GuestModule module, @Nullable InvalidModuleException error) {
    slot.loadEnd = null;
    slot.loadError = error;
    if (module != null) {
      storeModule(slot, module);
    } else if (error == null && isNeeded(slot)) {
      slot.readFailureNanos = clock.getMonotonicNanos();
    } else if (error != null && !slot.isVariant) {
      LOG.error("This build refuses deployed module {}, so its messages wait", slot.code, error);
    }
  }

  private synchronized boolean isNeeded(Slot slot) {
    return slot.module == null
        && slot.referenceCount > 0
        && (slot.activeReferenceCount > 0 || slot.isRequested);
  }

  /** A module that a caller waits for always stays. Another stays only if it evicts none. */
  private void storeModule(Slot slot, GuestModule module) {
    if (!isNeeded(slot)) {
      return;
    }
    // The module keeps its configuration, which only the catalog's rows have been charged for.
    slot.loadedBytes = module.getLoadedBytes() + (hasCodeInCatalog() ? 0 : slot.configBytes);
    updateCharge(slot);
    if (slot.isRequested && !hasRoom(slot.loadedBytes)) {
      evictUntilFits(slot.loadedBytes);
    }
    if (slot.isRequested || hasRoom(slot.loadedBytes)) {
      slot.isRequested = false;
      loader.getRuntime().activate(module, slot.tenantId, slot.code.sha256());
      slot.module = module;
      loadedSlots.add(slot);
      if (!slot.isLed) {
        standbySlots.add(slot);
      }
      loadedBytes.addAndGet(slot.loadedBytes);
    }
  }

  /**
   * Takes first the replaced versions that nobody has used since the last eviction, then those of
   * tenants that hold over a quarter of the cache, and then the least recently used.
   */
  private void evictUntilFits(long sizeBytes) {
    record Candidate(Slot slot, long lastUse) {}
    long currentUse = evictionCount.get();
    Map<Integer, Long> bytesByTenantId = new HashMap<>();
    loadedSlots.forEach(slot -> bytesByTenantId.merge(slot.tenantId, slot.loadedBytes, Long::sum));
    long shareBytes = loadedBytes.get() / 4;
    List<Candidate> evictionOrder =
        loadedSlots.stream()
            .map(slot -> new Candidate(slot, slot.lastUse))
            .sorted(
                Comparator.comparing(
                        (Candidate it) ->
                            it.slot().activeReferenceCount > 0 || it.lastUse() == currentUse)
                    .thenComparing(
                        it -> bytesByTenantId.getOrDefault(it.slot().tenantId, 0L) <= shareBytes)
                    .thenComparingLong(Candidate::lastUse))
            .toList();
    for (Candidate candidate : evictionOrder) {
      if (!hasRoom(sizeBytes + pool.getCapacity() / EVICTION_DIVISOR)) {
        unload(candidate.slot());
      }
    }
    evictionCount.incrementAndGet();
  }

  private boolean hasRoom(long sizeBytes) {
    long freeBytes = Math.max(0, pool.getCapacity() - catalogBytes.get());
    long limitBytes = Math.max(availableBytes - catalogBytes.get(), pool.getCapacity() / 2);
    long neededBytes = loadedBytes.get() + sizeBytes;
    return neededBytes <= limitBytes
        && neededBytes - freeBytes <= pool.getCapacity() / ON_DEMAND_DIVISOR;
  }

  private void unload(Slot slot) {
    if (loadedSlots.remove(slot)) {
      standbySlots.remove(slot);
      loader.getRuntime().deactivate(requireNonNull(slot.module));
      slot.module = null;
      loadedBytes.addAndGet(-slot.loadedBytes);
    }
  }
}
