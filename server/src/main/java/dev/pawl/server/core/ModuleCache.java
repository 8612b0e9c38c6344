package dev.pawl.server.core;

import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.engine.ModuleProvider;
import dev.pawl.sandbox.GuestModule;
import dev.pawl.sandbox.GuestRuntime;
import dev.pawl.sandbox.InvalidModuleException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compiles each of the catalog's binaries once, in the background. Thread-safe. */
final class ModuleCache implements ModuleProvider {
  private static final Logger LOG = LoggerFactory.getLogger(ModuleCache.class);

  private static final class Slot {
    volatile @Nullable GuestModule module;
  }

  private final GuestRuntime runtime;
  private final Executor backgroundExecutor;
  private final Map<String, Slot> slotsBySha256 = new ConcurrentHashMap<>();

  ModuleCache(GuestRuntime runtime, Executor backgroundExecutor) {
    this.runtime = runtime;
    this.backgroundExecutor = backgroundExecutor;
  }

  @Override
  public @Nullable GuestModule findModule(String sha256) {
    Slot slot = slotsBySha256.get(sha256);
    return slot == null ? null : slot.module;
  }

  void add(BinaryRow binary) {
    Slot slot = new Slot();
    if (slotsBySha256.putIfAbsent(binary.sha256(), slot) == null) {
      backgroundExecutor.execute(() -> compile(binary, slot));
    }
  }

  void remove(String sha256) {
    slotsBySha256.remove(sha256);
  }

  private void compile(BinaryRow binary, Slot slot) {
    try {
      slot.module = runtime.load(binary.wasm());
    } catch (InvalidModuleException e) {
      LOG.error("This build refuses deployed module {}, so its messages wait", binary.sha256(), e);
    }
  }
}
