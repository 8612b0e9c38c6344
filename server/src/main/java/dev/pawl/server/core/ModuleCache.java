package dev.pawl.server.core;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.engine.ModuleProvider;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.Pool;
import dev.pawl.sandbox.ExecutionLevel;
import dev.pawl.sandbox.GuestModule;
import dev.pawl.sandbox.GuestRuntime;
import dev.pawl.sandbox.InvalidModuleException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compiles each of the catalog's binaries once per execution level, in the background. Thread-safe.
 */
final class ModuleCache implements ModuleProvider {
  private static final Logger LOG = LoggerFactory.getLogger(ModuleCache.class);

  /** A binary that tenants share is charged to the first. */
  private final class Slot {
    final int tenantId;
    volatile @Nullable GuestModule module;
    private long chargedBytes;
    private boolean isRemoved;

    Slot(int tenantId) {
      this.tenantId = tenantId;
    }

    synchronized void setModule(GuestModule loaded, int binaryBytes) {
      module = loaded;
      chargedBytes = isRemoved ? 0 : binaryBytes + loaded.getLoadedBytes();
      pool.charge(tenantId, chargedBytes);
    }

    synchronized void release() {
      isRemoved = true;
      pool.release(tenantId, chargedBytes);
    }
  }

  private record Key(String sha256, ExecutionLevel level) {}

  private static final ExecutionLevel[] LEVELS = ExecutionLevel.values();

  private final GuestRuntime runtime;
  private final Pool pool;
  private final Executor backgroundExecutor;
  private final Map<Key, Slot> slotsByKey = new ConcurrentHashMap<>();

  ModuleCache(GuestRuntime runtime, Pool pool, Executor backgroundExecutor) {
    this.pool = pool;
    this.runtime = runtime;
    this.backgroundExecutor = backgroundExecutor;
  }

  @Override
  public @Nullable GuestModule findModule(String sha256, int executionLevel) {
    Slot slot = slotsByKey.get(new Key(sha256, LEVELS[executionLevel]));
    return slot == null ? null : slot.module;
  }

  /**
   * Compiles the versions of {@code stream}, except those that {@code catalog} has dropped since.
   */
  void addVersions(StreamRow stream, Catalog catalog) {
    for (ModuleDefinition.Version version : stream.getVersions()) {
      Key key = new Key(version.sha256(), LEVELS[version.executionLevel()]);
      BinaryRow binary = catalog.findBinary(version.sha256());
      Slot slot = new Slot(stream.definition().tenantId());
      if (binary != null && slotsByKey.putIfAbsent(key, slot) == null) {
        backgroundExecutor.execute(() -> compile(binary, key.level(), slot));
      }
    }
  }

  void removeBinary(String sha256) {
    for (ExecutionLevel level : LEVELS) {
      Slot slot = slotsByKey.remove(new Key(sha256, level));
      if (slot != null) {
        slot.release();
      }
    }
  }

  private void compile(BinaryRow binary, ExecutionLevel level, Slot slot) {
    try {
      slot.setModule(runtime.load(binary.wasm(), level), binary.wasm().length);
    } catch (InvalidModuleException e) {
      LOG.error("This build refuses deployed module {}, so its messages wait", binary.sha256(), e);
    }
  }
}
