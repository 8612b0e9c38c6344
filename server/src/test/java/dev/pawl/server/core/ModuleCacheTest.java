package dev.pawl.server.core;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Mutation;
import dev.pawl.control.catalog.Row.ClusterRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.validation.TenantExecutor;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.GuestModule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ModuleCacheTest {
  private static final int IMAGE_BYTES = 60_000;
  private static final long POOL_BYTES = 20L * IMAGE_BYTES;
  private static final byte[] WASM =
      TestCluster.compile(
          "(module (memory (export \"memory\") 1) (func (export \"on_message\")) (data (i32.const 0) \"%s\"))"
              .formatted("x".repeat(IMAGE_BYTES)));

  private final Pool pool = new Pool("module_bytes", POOL_BYTES);
  private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
  private final EventQueue clock = new EventQueue();
  private final Map<String, byte[]> binariesByHash = new HashMap<>();
  private final ModuleCache cache =
      new ModuleCache(
          pool,
          new ModuleLoader(
              new WasmRuntime(),
              this::readBinary,
              backgroundTasks::add,
              new TenantExecutor(backgroundTasks::add, clock)),
          clock,
          () -> false);
  private final List<CodeId> codes = new ArrayList<>();
  private Catalog catalog = Catalog.EMPTY;
  private Predicate<StreamDefinition> isHosted = _ -> true;
  private int readCount;

  @Test
  void versionIsChargedBeforeItIsLoaded() {
    addStream(1, 1);
    long estimatedBytes = pool.getUsedAmount();
    runBackgroundTasks();

    assertThat(estimatedBytes).isGreaterThanOrEqualTo(pool.getUsedAmount());
    assertThat(pool.getUsedAmount()).isGreaterThan(2L * IMAGE_BYTES);
  }

  @Test
  void replicasWaitForLoadsUpToATimeout() {
    addStream(1, 1);
    clock.runFor(ModuleCache.MAX_WARM_UP_NANOS / 1_000_000 - 1);
    assertThat(cache.isLoading()).isTrue();
    clock.runFor(1);
    assertThat(cache.isLoading()).isFalse();

    runBackgroundTasks();
    addStream(2, 1);
    assertThat(cache.isLoading()).isTrue();
    runBackgroundTasks();
    assertThat(cache.isLoading()).isFalse();
  }

  @Test
  void replicasWaitOnlyBrieflyForMoreLoadsThanCouldEndInThatTime() {
    enableBlobs();
    IntStream.rangeClosed(1, ModuleCache.MAX_AWAITED_LOAD_COUNT + 100)
        .forEach(streamId -> addStream(streamId, 1));
    clock.runFor(ModuleCache.SHORT_WARM_UP_NANOS / 1_000_000 - 1);
    assertThat(cache.isLoading()).isTrue();
    clock.runFor(1);
    assertThat(cache.isLoading()).isFalse();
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

    cache.setCatalog(Catalog.EMPTY);
    for (int streamId = 1; streamId <= 9; streamId++) {
      cache.updateStream(streamId, _ -> true);
    }
    assertThat(cache.getResidentBytes()).isZero();
    assertThat(pool.getUsedAmount()).isZero();
  }

  @Test
  void cacheShrinksToHalfOfThePoolWhileOtherDataNeedsTheMemory() {
    enableBlobs();
    IntStream.rangeClosed(1, 18).forEach(streamId -> addStream(streamId, 1));
    runBackgroundTasks();
    assertThat(cache.getResidentBytes()).isGreaterThan(POOL_BYTES * 7 / 8);

    cache.setAvailableBytes(POOL_BYTES * 3 / 4);
    assertThat(cache.getResidentBytes()).isBetween(POOL_BYTES * 5 / 8, POOL_BYTES * 3 / 4);

    cache.setAvailableBytes(0);
    for (CodeId code : codes) {
      var _ = cache.findModule(code);
      runBackgroundTasks();
      assertThat(cache.findModule(code)).isNotNull();
      assertThat(cache.getResidentBytes()).isBetween(POOL_BYTES * 3 / 8, POOL_BYTES * 9 / 16);
    }
  }

  @Test
  void fullCacheKeepsTheModulesOfLedStreams() {
    enableBlobs();
    cache.setLedStreams(stream -> stream.id() % 6 == 0);
    for (int streamId = 1; streamId <= 60; streamId++) {
      addStream(streamId, streamId, 1);
      runBackgroundTasks();
    }

    assertThat(cache.getResidentBytes()).isBetween(POOL_BYTES / 2, POOL_BYTES * 5 / 4);
    for (int streamId = 6; streamId <= 60; streamId += 6) {
      assertThat(cache.findModule(codes.get(streamId - 1))).as("stream " + streamId).isNotNull();
    }
  }

  @Test
  void withBlobsMemoryFollowsTheHostedStreams() {
    enableBlobs();
    isHosted = stream -> stream.id() <= 2;
    IntStream.rangeClosed(1, 40).forEach(streamId -> addStream(streamId, 1));
    runBackgroundTasks();

    assertThat(readCount).isEqualTo(2);
    assertThat(pool.getUsedAmount()).isLessThan(40 * 2_048);
    assertThat(cache.getResidentBytes() - pool.getUsedAmount())
        .isBetween(2L * IMAGE_BYTES, 3L * IMAGE_BYTES);

    cache.updateHosting(_ -> false);
    assertThat(cache.getResidentBytes()).isEqualTo(pool.getUsedAmount());
    useModule(codes.getLast());
  }

  @Test
  void tenantThatCyclesThroughItsModulesEvictsOnlyItsOwn() {
    enableBlobs();
    IntStream.rangeClosed(1, 3).forEach(streamId -> addStream(streamId, streamId, 1));
    IntStream.rangeClosed(4, 60).forEach(streamId -> addStream(4, streamId, 1));
    codes.subList(0, 3).forEach(this::useModule);

    for (int count = 0; count < 200; count++) {
      useModule(codes.get(3 + count % 57));
      assertThat(cache.getResidentBytes()).isLessThanOrEqualTo(POOL_BYTES * 5 / 4);
    }

    assertThat(cache.getEvictionCount()).isGreaterThan(20);
    assertThat(codes.subList(0, 3)).allMatch(code -> cache.findModule(code) != null);
  }

  @Test
  void definitionsDisplaceLoadedModules() {
    enableBlobs();
    for (int streamId = 1; streamId <= 300; streamId++) {
      addStream(streamId, 1);
      runBackgroundTasks();
      assertThat(cache.getResidentBytes()).isLessThanOrEqualTo(POOL_BYTES * 5 / 4);
    }
  }

  @Test
  void unreadableBinaryIsReadAgainAfterADelay() {
    enableBlobs();
    addStream(1, 1);
    Map<String, byte[]> binaries = Map.copyOf(binariesByHash);
    binariesByHash.clear();
    for (int count = 0; count < 5; count++) {
      runBackgroundTasks();
      assertThat(cache.findModule(codes.getFirst())).isNull();
    }
    assertThat(readCount).isEqualTo(1);

    binariesByHash.putAll(binaries);
    clock.runFor(1_000);
    useModule(codes.getFirst());
  }

  private void useModule(CodeId code) {
    var _ = cache.findModule(code);
    runBackgroundTasks();
    assertThat(cache.findModule(code)).isNotNull();
  }

  private void readBinary(String sha256, Consumer<byte[]> onRead) {
    readCount++;
    onRead.accept(binariesByHash.get(sha256));
  }

  private void enableBlobs() {
    ClusterRow cluster = catalog.getCluster().withClusterVersion(ClusterFeature.BLOBS.getVersion());
    catalog = catalog.apply(List.of(new Mutation(cluster, false)));
  }

  private void addStream(int streamId, int versionCount) {
    addStream(1, streamId, versionCount);
  }

  private void addStream(int tenantId, int streamId, int versionCount) {
    List<Mutation> mutations = new ArrayList<>();
    List<Version> versions = new ArrayList<>();
    for (int number = 1; number <= versionCount; number++) {
      String hash = "hash-" + codes.size();
      binariesByHash.put(hash, WASM);
      versions.add(new Version(number, hash, WASM.length, 0, 1, 0, IMAGE_BYTES, 0, false));
      codes.add(versions.getLast().getCodeId());
    }
    var module = new ModuleDefinition(streamId, "m", versions);
    var stream =
        new StreamDefinition(
            streamId, tenantId, "acme", "s" + streamId, false, List.of(module), List.of());
    mutations.add(new Mutation(new StreamRow(stream), false));
    catalog = catalog.apply(mutations);
    cache.setCatalog(catalog);
    cache.updateStream(streamId, isHosted);
  }

  private void runBackgroundTasks() {
    while (!backgroundTasks.isEmpty()) {
      backgroundTasks.remove().run();
    }
  }
}
