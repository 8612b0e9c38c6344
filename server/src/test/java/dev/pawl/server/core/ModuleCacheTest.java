package dev.pawl.server.core;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Mutation;
import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.validation.TenantExecutor;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.GuestModule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ModuleCacheTest {
  private static final int IMAGE_BYTES = 60_000;
  private static final long POOL_BYTES = 20L * IMAGE_BYTES;

  private final Pool pool = new Pool("module_bytes", POOL_BYTES);
  private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
  private final ModuleCache cache =
      new ModuleCache(
          new WasmRuntime(), pool, new TenantExecutor(backgroundTasks::add, new EventQueue()));
  private final List<CodeId> codes = new ArrayList<>();
  private Catalog catalog = Catalog.EMPTY;

  @Test
  void versionIsChargedBeforeItIsLoaded() {
    addStream(1, 1);
    long estimatedBytes = pool.getUsedAmount();
    runBackgroundTasks();

    assertThat(estimatedBytes).isGreaterThanOrEqualTo(pool.getUsedAmount());
    assertThat(pool.getUsedAmount()).isGreaterThan(2L * IMAGE_BYTES);
  }

  @Test
  void earlierVersionIsLoadedOnlyOnDemand() {
    addStream(1, 3);
    runBackgroundTasks();
    long residentBytes = cache.getResidentBytes();

    assertThat(cache.findModule(codes.get(2))).isNotNull();
    assertThat(cache.findModule(codes.getFirst())).isNull();
    runBackgroundTasks();
    GuestModule module = requireNonNull(cache.findModule(codes.getFirst()));
    assertThat(cache.getResidentBytes()).isEqualTo(residentBytes + module.getLoadedBytes());
    assertThat(pool.getUsedAmount()).isEqualTo(residentBytes);
  }

  @Test
  void catalogThatExceedsThePoolIsServedWithinTheBound() {
    for (int streamId = 1; streamId <= 9; streamId++) {
      addStream(streamId, 2);
    }
    runBackgroundTasks();
    assertThat(pool.getUsedAmount()).isGreaterThan(POOL_BYTES * 5 / 4);

    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 200; count++) {
      CodeId code = codes.get(random.nextInt(codes.size()));
      var _ = cache.findModule(code);
      runBackgroundTasks();
      assertThat(cache.findModule(code)).isNotNull();
      assertThat(cache.getResidentBytes()).isLessThanOrEqualTo(POOL_BYTES * 5 / 4);
    }
    assertThat(cache.getEvictionCount()).isPositive();

    for (int streamId = 1; streamId <= 9; streamId++) {
      cache.updateStream(streamId, Catalog.EMPTY);
    }
    assertThat(cache.getResidentBytes()).isZero();
    assertThat(pool.getUsedAmount()).isZero();
  }

  private void addStream(int streamId, int versionCount) {
    List<Mutation> mutations = new ArrayList<>();
    List<Version> versions = new ArrayList<>();
    for (int number = 1; number <= versionCount; number++) {
      String hash = "hash-" + codes.size();
      byte[] wasm =
          TestCluster.compile(
              "(module (memory (export \"memory\") 1) (func (export \"on_message\")) (data (i32.const 0) \"%s\"))"
                  .formatted("x".repeat(IMAGE_BYTES)));
      mutations.add(new Mutation(new BinaryRow(hash, wasm), false));
      versions.add(new Version(number, hash, wasm.length, 0, 1, 0, IMAGE_BYTES, 0, false));
      codes.add(versions.getLast().getCodeId());
    }
    var module = new ModuleDefinition(streamId, "m", versions);
    var stream =
        new StreamDefinition(
            streamId, 1, "acme", "s" + streamId, false, List.of(module), List.of());
    mutations.add(new Mutation(new StreamRow(stream), false));
    catalog = catalog.apply(mutations);
    cache.updateStream(streamId, catalog);
  }

  private void runBackgroundTasks() {
    while (!backgroundTasks.isEmpty()) {
      backgroundTasks.remove().run();
    }
  }
}
