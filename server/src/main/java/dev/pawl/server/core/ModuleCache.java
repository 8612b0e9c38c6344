package dev.pawl.server.core;

import static java.util.Objects.requireNonNull;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.rpc.Timers;
import dev.pawl.control.service.ModuleValidator;
import dev.pawl.control.service.TenantExecutor;
import dev.pawl.engine.ModuleProvider;
import dev.pawl.protocol.CodeId;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.NodeRequest.PreloadModule;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Pool;
import dev.pawl.sandbox.ExecutionLevel;
import dev.pawl.sandbox.GuestModule;
import dev.pawl.sandbox.GuestRuntime;
import dev.pawl.sandbox.InvalidModuleException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads each {@link CodeId} of the catalog once, in the background. Any thread may call {@link
 * #findModule}, and only the control loop the other methods.
 */
final class ModuleCache implements ModuleProvider, ModuleValidator.LoadedModules {
  private static final Logger LOG = LoggerFactory.getLogger(ModuleCache.class);
  private static final long PRELOAD_RETENTION_MILLIS = 30_000;
  private static final ExecutionLevel[] LEVELS = ExecutionLevel.values();

  /** A module that tenants share is charged to the first. */
  private final class Slot {
    final int tenantId;
    final CompletableFuture<@Nullable Void> loadEnd = new CompletableFuture<>();
    final Set<Integer> userTenantIds = ConcurrentHashMap.newKeySet();
    int referenceCount;
    volatile @Nullable GuestModule module;
    private long chargedBytes;
    private boolean isRemoved;

    Slot(int tenantId) {
      this.tenantId = tenantId;
    }

    synchronized void setModule(GuestModule loaded, int sourceBytes) {

      chargedBytes = isRemoved ? 0 : sourceBytes + loaded.getLoadedBytes();
      pool.charge(tenantId, chargedBytes);
      module = loaded;
    }

    synchronized boolean isRemoved() {
      return isRemoved;
    }

    synchronized void release() {
      isRemoved = true;
      pool.release(tenantId, chargedBytes);
    }
  }

  private final GuestRuntime runtime;
  private final Pool pool;
  private final TenantExecutor backgroundExecutor;
  private final Map<CodeId, Slot> slotsByCode = new ConcurrentHashMap<>();
  private final Map<Integer, List<CodeId>> codesByStreamId = new HashMap<>();
  private final Map<Integer, CodeId> preloadsByTenantId = new HashMap<>();
  private final AtomicInteger loadingCount = new AtomicInteger();

  ModuleCache(GuestRuntime runtime, Pool pool, TenantExecutor backgroundExecutor) {
    this.pool = pool;
    this.runtime = runtime;
    this.backgroundExecutor = backgroundExecutor;
  }

  @Override
  public @Nullable GuestModule findModule(CodeId code) {
    Slot slot = slotsByCode.get(code);
    return slot == null ? null : slot.module;
  }

  @Override
  public @Nullable GuestModule findTenantModule(int tenantId, CodeId code) {
    Slot slot = slotsByCode.get(code);
    return slot == null || !slot.userTenantIds.contains(tenantId) ? null : slot.module;
  }

  TenantExecutor getExecutor() {
    return backgroundExecutor;
  }

  @Override
  public boolean isLoading() {
    return loadingCount.get() > 0;
  }

  /**
   * Loads the versions that a stream has in {@code catalog}, newest first, and drops its others.
   */
  void updateStream(int streamId, Catalog catalog) {
    List<CodeId> previousCodes = codesByStreamId.remove(streamId);
    StreamRow stream = catalog.findStreamRow(streamId);
    if (stream != null) {
      List<CodeId> codes =
          stream.getVersions().reversed().stream()
              .filter(version -> !version.isExpired())
              .map(ModuleDefinition.Version::getCodeId)
              .toList();
      for (CodeId code : codes) {
        BinaryRow binary = requireNonNull(catalog.findBinary(code.sha256()));
        retain(stream.definition().tenantId(), code, binary, catalog.getConfig(code));
      }
      codesByStreamId.put(streamId, codes);
    }
    if (previousCodes != null) {
      previousCodes.forEach(this::release);
    }
  }

  /**
   * Loads a version that the catalog is about to get, in place of the tenant's previous such one.
   *
   * @param onEnd may run on any thread
   */
  void preload(PreloadModule request, Catalog catalog, Timers timers, Runnable onEnd) {
    CodeId code = request.code();
    BinaryRow binary = catalog.findBinary(code.sha256());
    if (binary == null) {
      throw new PawlException(ErrorCode.UNAVAILABLE, "this node lacks binary " + code.sha256());
    }
    var _ = retain(request.tenantId(), code, binary, request.config()).loadEnd.thenRun(onEnd);
    CodeId previous = preloadsByTenantId.put(request.tenantId(), code);
    if (previous != null) {
      release(previous);
    }
    int tenantId = request.tenantId();
    timers.schedule(
        PRELOAD_RETENTION_MILLIS,
        () -> {
          if (preloadsByTenantId.remove(tenantId, code)) {
            release(code);
          }
        });
  }

  private Slot retain(int tenantId, CodeId code, BinaryRow binary, byte[] config) {
    Slot slot = slotsByCode.computeIfAbsent(code, _ -> new Slot(tenantId));
    slot.userTenantIds.add(tenantId);
    if (slot.referenceCount++ == 0) {
      loadingCount.incrementAndGet();
      backgroundExecutor.execute(tenantId, () -> load(code, binary.wasm(), config, slot));
    }
    return slot;
  }

  private void release(CodeId code) {
    Slot slot = requireNonNull(slotsByCode.get(code));
    if (--slot.referenceCount == 0) {
      slotsByCode.remove(code);
      slot.release();
    }
  }

  private void load(CodeId code, byte[] wasm, byte[] config, Slot slot) {
    try {
      if (!slot.isRemoved()) {
        slot.setModule(
            runtime.load(wasm, LEVELS[code.executionLevel()], config), wasm.length + config.length);
      }
    } catch (InvalidModuleException e) {
      LOG.error("This build refuses deployed module {}, so its messages wait", code, e);
    }
    loadingCount.decrementAndGet();
    slot.loadEnd.complete(null);
  }
}
