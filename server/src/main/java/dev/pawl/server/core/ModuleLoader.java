package dev.pawl.server.core;

import static java.util.Objects.requireNonNull;

import dev.pawl.control.validation.TenantExecutor;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads binaries and configurations, and compiles them in the background. Tenants take turns, with
 * one load each at a time, and the bytes that have been read and not compiled are bounded.
 */
final class ModuleLoader {
  private static final long MAX_SOURCE_BYTES = 16 << 20;
  private static final ExecutionLevel[] LEVELS = ExecutionLevel.values();

  /** Passes a binary or a configuration, or null if it cannot be read now. Control loop only. */
  interface BinaryReader {
    void read(String sha256, Consumer<byte @Nullable []> onRead);
  }

  /** Takes two nulls if the load was skipped, or its source could not be read. */
  interface Listener {
    void onLoadEnded(@Nullable GuestModule module, @Nullable InvalidModuleException error);
  }

  /**
   * @param config null unless no catalog names the configuration yet
   */
  record Load(
      int tenantId,
      CodeId code,
      int sourceBytes,
      byte @Nullable [] config,
      BooleanSupplier isNeeded,
      Listener listener) {}

  private final GuestRuntime runtime;
  private final BinaryReader reader;
  private final Executor controlLoop;
  private final TenantExecutor backgroundExecutor;
  private final Map<Integer, Queue<Load>> loadsByTenantId = new HashMap<>();

  /** The queues whose first load has not started. */
  private final Queue<Queue<Load>> readyQueues = new ArrayDeque<>();

  private long sourceBytes;

  ModuleLoader(
      GuestRuntime runtime,
      BinaryReader reader,
      Executor controlLoop,
      TenantExecutor backgroundExecutor) {
    this.runtime = runtime;
    this.reader = reader;
    this.controlLoop = controlLoop;
    this.backgroundExecutor = backgroundExecutor;
  }

  GuestRuntime getRuntime() {
    return runtime;
  }

  TenantExecutor getExecutor() {
    return backgroundExecutor;
  }

  /** Thread-safe. The listener runs later, on any thread. */
  void submit(Load load) {
    controlLoop.execute(
        () -> {
          Queue<Load> loads =
              loadsByTenantId.computeIfAbsent(load.tenantId(), _ -> new ArrayDeque<>(2));
          loads.add(load);
          if (loads.size() == 1) {
            readyQueues.add(loads);
            startLoads();
          }
        });
  }

  private void startLoads() {
    while (!readyQueues.isEmpty() && sourceBytes < MAX_SOURCE_BYTES) {
      Load load = readyQueues.remove().element();
      sourceBytes += load.sourceBytes();
      if (load.isNeeded().getAsBoolean()) {
        reader.read(load.code().sha256(), wasm -> readConfig(load, wasm));
      } else {
        finish(load, null, null);
      }
    }
  }

  private void readConfig(Load load, byte @Nullable [] wasm) {
    if (wasm == null) {
      finish(load, null, null);
    } else if (load.config() != null || !load.code().hasConfig()) {
      compile(load, wasm, Objects.requireNonNullElse(load.config(), Bytes.EMPTY));
    } else {
      reader.read(load.code().configSha256(), config -> compile(load, wasm, config));
    }
  }

  private void compile(Load load, byte[] wasm, byte @Nullable [] config) {
    if (config == null) {
      finish(load, null, null);
      return;
    }
    backgroundExecutor.execute(
        load.tenantId(),
        () -> {
          try {
            finish(load, runtime.load(wasm, LEVELS[load.code().executionLevel()], config), null);
          } catch (InvalidModuleException e) {
            finish(load, null, e);
          } catch (RuntimeException e) {
            finish(load, null, new InvalidModuleException("the loader failed: " + e));
            throw e;
          }
        });
  }

  private void finish(
      Load load, @Nullable GuestModule module, @Nullable InvalidModuleException error) {
    load.listener().onLoadEnded(module, error);
    controlLoop.execute(
        () -> {
          sourceBytes -= load.sourceBytes();
          Queue<Load> loads = requireNonNull(loadsByTenantId.get(load.tenantId()));
          loads.remove();
          if (loads.isEmpty()) {
            loadsByTenantId.remove(load.tenantId());
          } else {
            readyQueues.add(loads);
          }
          startLoads();
        });
  }
}
