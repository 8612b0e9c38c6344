package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.Quotas;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Work that a tenant causes without an applied message is bounded too. */
class BoundedWorkTest {
  private static final int KEY_COUNT = 50;
  private static final long QUOTA_BYTES = 20_000;

  private final PartitionFixture fixture = new PartitionFixture(64 << 20);

  @ParameterizedTest
  @CsvSource({"size 10000, STATE_BYTES", "zeros 10000, BACKLOG_BYTES"})
  void conversionsThatReadsAndRefusedSendsStartStopAtTheQuota(String script, Quotas.Kind kind) {
    createInstances();
    setQuota(kind, QUOTA_BYTES);
    fixture.changeCatalog(catalog -> catalog.replaceModule(1, script));

    assertThatThrownBy(this::listVersions).hasMessageContaining("on_upgrade cannot run");
    assertThat(fixture.getInstance("k0").moduleVersion()).isEqualTo(2);
    for (int index = 0; index < KEY_COUNT; index++) {
      assertThat(fixture.send(1, "k" + index, "append b")).startsWith("QUOTA_EXCEEDED");
    }
    assertThat(fixture.getUsage().stateBytes() + fixture.getUsage().backlogBytes())
        .isLessThan(3 * QUOTA_BYTES);
    fixture.call(new ChangeInstance(1, "m", "k" + (KEY_COUNT - 1), Change.DELETE, null));
    assertThat(fixture.getUsage().instanceCount()).isEqualTo(KEY_COUNT - 1);

    setQuota(kind, 1L << 30);
    assertThat(fixture.send(1, "k" + (KEY_COUNT - 1), "append b")).isEqualTo("APPLIED");
    assertThat(listVersions()).containsOnly(2);
  }

  @Test
  void evictionsShareFlushes() {
    createInstances();
    fixture.isFlushEnabled = false;
    int flushCount = 0;
    for (int index = 0; index < KEY_COUNT; index++) {
      fixture.call(new ChangeInstance(1, "m", "k" + index, Change.EVICT, null));
      if (fixture.replica.isFlushRequested) {
        fixture.flush();
        flushCount++;
      }
    }
    assertThat(flushCount).isEqualTo(1);
  }

  @Test
  void messagesWaitWhileOutputsAreNotFlushed() {
    fixture.isFlushEnabled = false;
    long request;
    int sentCount = 0;
    do {
      request = fixture.submit(1, "k", "zeros 1000000");
      fixture.runTurns(3);
      fixture.pauseMillis(100);
    } while (++sentCount < 100 && fixture.getOutcome(request).equals("APPLIED"));
    assertThat(sentCount)
        .as("the count of 1 MB outputs, under a limit of twice 16 MiB and a loan of 16 MiB")
        .isBetween(46, 56);

    fixture.flush();
    assertThat(fixture.getOutcome(fixture.await(request))).isEqualTo("APPLIED");
  }

  private void createInstances() {
    IntStream.range(0, KEY_COUNT).forEach(index -> fixture.send(1, "k" + index, "append a"));
  }

  private List<Integer> listVersions() {
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> fixture.getInstance("k" + index).moduleVersion())
        .toList();
  }

  private void setQuota(Quotas.Kind kind, long value) {
    fixture.changeCatalog(
        catalog ->
            catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(new Quotas.Limit(kind, value)))));
  }
}
