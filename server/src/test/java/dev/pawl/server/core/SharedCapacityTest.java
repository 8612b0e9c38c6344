package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Messages apply while the tenants together exceed a node's module cache, loader or volume. */
@Tag("slow")
class SharedCapacityTest {
  private static final int IMAGE_BYTES = 60_000;
  private static final List<String> KEYS =
      IntStream.range(0, 24).mapToObj(index -> "key-" + index).toList();

  private int moduleCount;

  @Test
  @ExpectedFailure(value = "limits/02", message = "acknowledged messages")
  void streamsWithSeveralModulesProgressWhileAllModulesExceedTheCache() {
    TestCluster cluster = new TestCluster(0);
    cluster.modulePoolBytes = 20L * IMAGE_BYTES;
    cluster.start(1);
    cluster.callNode(1, TestCluster.createInit(1, 1));
    cluster.waitUntilHealthy();
    List<TestStream> streams = new ArrayList<>();
    for (int index = 0; index < 32; index++) {
      String tenant = "tenant-" + index;
      streams.add(new TestStream(cluster, tenant, "s", createModule(IMAGE_BYTES)));
      for (String module : List.of("second", "third")) {
        byte[] wasm = TestCluster.compile(createModule(IMAGE_BYTES));
        cluster.callCatalog(new DeployModule(tenant, "s", module, wasm, false));
      }
    }
    cluster.backgroundTaskNanos = TimeUnit.MILLISECONDS.toNanos(50);

    List<IntSupplier> acknowledgedCounts =
        streams.stream().map(stream -> stream.submitMessages(0, List.of("key"), "")).toList();
    // Every module could load four times.
    cluster.events.runFor(20_000);

    assertThat(acknowledgedCounts.stream().mapToInt(IntSupplier::getAsInt).sum())
        .as("acknowledged messages")
        .isEqualTo(streams.size());
  }

  @Test
  @ExpectedFailure(value = "capacity/07", message = "longest wait of a message")
  void restartedNodeLeadsOnlyOnceItHasLoadedItsModules() {
    TestCluster cluster = TestCluster.createHealthy(3, 3);
    List<TestStream> streams =
        IntStream.range(0, 50)
            .mapToObj(index -> new TestStream(cluster, "tenant-" + index, "s", createModule(1)))
            .toList();
    cluster.await(cluster.findProcess(3).node.prepareStop());
    cluster.killProcess(3);
    // The loads take 100 s together, like those of some thousand real modules.
    long loadMillis = 2_000;
    cluster.backgroundTaskNanos = TimeUnit.MILLISECONDS.toNanos(loadMillis);
    cluster.start(3);

    long maxWaitMillis = 0;
    for (int index = 0; index < 120; index++) {
      cluster.events.runFor(1_000);
      TestStream stream = streams.get(index * 7 % streams.size());
      stream.setSource("source-" + index);
      long startMillis = cluster.events.getEpochMillis();
      stream.sendMessages(0, KEYS, "");
      maxWaitMillis = Math.max(maxWaitMillis, cluster.events.getEpochMillis() - startMillis);
    }

    assertThat(maxWaitMillis).as("longest wait of a message").isLessThan(loadMillis);
  }

  @Test
  @ExpectedFailure(value = "capacity/01", message = "acknowledged messages of the small tenant")
  void manyTenantsOnANearlyFullVolumeDoNotStopASmallOne() {
    TestCluster cluster = TestCluster.createHealthy(1, 24);
    TestStream small = new TestStream(cluster, "small", "s", ForwardingAfterLossTest.COUNTER_WAT);
    assertThat(small.sendMessages(0, List.of("key"), "")).isOne();
    List<TestStream> others =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    new TestStream(
                        cluster, "tenant-" + index, "s", FullVolumeRecoveryTest.LARGE_STATE_WAT))
            .toList();
    // The simulated volume has a reserve of 64 MiB.
    cluster.getDisk(1).setFreeBytes(80 << 20);
    cluster.events.runFor(1_000);
    for (TestStream other : others) {
      other.sendMessages(0, KEYS, "");
      cluster.events.runFor(1_000);
    }
    cluster.events.runFor(75_000);

    int acknowledgedCount = 0;
    for (int index = 0; index < 10; index++) {
      small.setSource("source-" + index);
      acknowledgedCount += small.sendMessages(0, List.of("key"), "");
    }

    assertThat(acknowledgedCount).as("acknowledged messages of the small tenant").isEqualTo(10);
  }

  /** Returns a module that shares its code with no other. */
  private String createModule(int imageBytes) {
    return "(module (memory (export \"memory\") 1) (func (export \"on_message\")) (data (i32.const 0) \"%d%s\"))"
        .formatted(moduleCount++, "x".repeat(imageBytes));
  }
}
