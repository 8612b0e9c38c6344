package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.OrderTag;
import dev.pawl.protocol.values.Limits;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks messages that their key and sequence identify. */
class SequencesTest {
  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @Test
  void backlogThatArrivesNewestFirstAppliesOnce() {
    for (long sequence : new long[] {0, 9, 8, 7, Long.MAX_VALUE}) {
      assertThat(fixture.sendSequenced("k", sequence, "append " + sequence % 10))
          .isEqualTo("APPLIED");
      assertThat(fixture.sendSequenced("k", sequence, "append " + sequence % 10))
          .isEqualTo("DUPLICATE");
    }
    assertThat(fixture.sendSequenced("other", 8, "append y")).isEqualTo("APPLIED");
    assertThat(fixture.sendSequenced("k", -1, "append x")).startsWith("INVALID_ARGUMENT");
    assertThat(fixture.getState("k")).isEqualTo("09877");
    assertThat(fixture.call(new PartitionRequest.ReplayInstance(1, "m", "k")).isMatch()).isTrue();
  }

  @Test
  void sequencesOutliveTimeInstancesAndModules() {
    fixture.sendSequenced("k", 1, "append a");
    fixture.sendSequenced("k", 2, "trap once");
    fixture.call(new ChangeInstance(1, "m", "k", Change.DELETE, null));
    fixture.changeCatalog(catalog -> catalog.resetModule(1));
    fixture.advanceMillis(2 * Sources.MARK_RETENTION_MILLIS);
    fixture.flush();
    fixture.restart();

    assertThat(fixture.sendSequenced("k", 1, "append a")).isEqualTo("DUPLICATE");
    assertThat(fixture.sendSequenced("k", 2, "trap once")).isEqualTo("DUPLICATE");
    assertThat(fixture.getUsage().instanceCount()).isZero();
  }

  @Test
  void messageWaitsForBothOfItsPredecessors() {
    fixture.sendSequenced("k", 1, "append a");
    long afterUnapplied = fixture.submitSequenced("k", 2, 2, 3, "append c");
    long afterDuplicate = fixture.submitSequenced("k", 1, 2, 3, "append c");
    assertThat(fixture.getOutcome(fixture.await(afterUnapplied))).startsWith("OUT_OF_ORDER");
    assertThat(fixture.getOutcome(fixture.await(afterDuplicate))).startsWith("OUT_OF_ORDER");

    fixture.sendSequenced("k", 2, "append b");
    fixture.await(fixture.submitSequenced("k", 1, 2, 3, "append c"));
    assertThat(fixture.getState("k")).isEqualTo("abc");
  }

  @Test
  void duplicatesLetNoMessageOvertakeAnUnappliedOne() {
    fixture.sendSequenced("k", 20, "append 20");
    fixture.sendSequenced("k", 21, "append 21");

    // Sequence 10, at position 0, does not arrive. The first attempt of 30 precedes all others.
    assertThat(sendTagged(21, 30, 3, true)).startsWith("OUT_OF_ORDER");
    assertThat(sendTagged(10, 20, 1, false)).startsWith("OUT_OF_ORDER");
    assertThat(sendTagged(20, 21, 2, true)).startsWith("OUT_OF_ORDER");
    assertThat(sendTagged(21, 30, 3, true)).startsWith("OUT_OF_ORDER");

    assertThat(sendTagged(Sources.NO_SEQUENCE, 10, 0, false)).isEqualTo("APPLIED");
    assertThat(sendTagged(10, 20, 1, false)).isEqualTo("DUPLICATE");
    assertThat(sendTagged(20, 21, 2, true)).isEqualTo("DUPLICATE");
    assertThat(sendTagged(21, 30, 3, true)).isEqualTo("APPLIED");
    fixture.restart();
    assertThat(sendTagged(30, 40, 4, true)).startsWith("OUT_OF_ORDER");
    assertThat(sendTagged(30, 40, 4, false)).isEqualTo("APPLIED");
    assertThat(fixture.getState("k")).isEqualTo("2021103040");
  }

  private String sendTagged(
      long previousSequence, long sequence, int position, boolean requiresVerifiedPredecessor) {
    int tag = OrderTag.encodeTag(position, requiresVerifiedPredecessor);
    return fixture.getOutcome(
        fixture.await(
            fixture.submitSequenced(
                "k", previousSequence, previousSequence, sequence, tag, "append " + sequence)));
  }

  @Test
  void sequenceInAMergedRangeIsRefused() {
    for (int index = 0; index < Limits.MAX_SEQUENCE_RANGES_PER_KEY + 2; index++) {
      fixture.sendSequenced("k", 10 + 2L * index, "size 1");
    }
    assertThat(fixture.sendSequenced("k", 11, "append x")).startsWith("SEQUENCE_EXPIRED");
    assertThat(fixture.sendSequenced("k", 12, "append x")).startsWith("SEQUENCE_EXPIRED");
    assertThat(fixture.sendSequenced("k", 3, "size 1")).isEqualTo("APPLIED");
    assertThat(fixture.getState("k")).hasSize(1);
  }

  @Test
  void rowsHaveTheirOwnAllowanceAndLeaveWithTheirStream() {
    fixture.changeCatalog(
        catalog ->
            catalog.setQuotas(
                Quotas.DEFAULT.withLimits(
                    List.of(
                        new Quotas.Limit(Quotas.Kind.STATE_BYTES, 60),
                        new Quotas.Limit(Quotas.Kind.SOURCE_COUNT, 0)))));
    assertThat(fixture.sendSequenced("first-key", 1, "size 0")).isEqualTo("APPLIED");
    assertThat(fixture.sendSequenced("second-key", 1, "size 0")).isEqualTo("APPLIED");
    assertThat(fixture.getUsage().stateBytes()).isEqualTo(2 * 47);
    assertThat(fixture.sendSequenced("first-key", 1, "size 0")).isEqualTo("DUPLICATE");
    fixture.flush();
    assertThat(listInstanceRowKeys()).hasSize(2).noneMatch(rowKey -> rowKey.contains("-key"));

    int rowCount = 2;
    while (fixture.sendSequenced("k" + rowCount, 1, "size 0").equals("APPLIED")) {
      assertThat(++rowCount).isLessThan(2_000);
    }
    fixture.flush();
    fixture.restart();
    assertThat(rowCount).isEqualTo(Math.ceilDiv(64 << 10, 47));
    assertThat(fixture.sendSequenced("new-key", 1, "size 0")).startsWith("QUOTA_EXCEEDED");
    assertThat(fixture.sendSequenced("first-key", 2, "size 0")).isEqualTo("APPLIED");

    fixture.changeCatalog(catalog -> catalog.removeStream(1));
    fixture.advanceMillis(2_000);
    assertThat(listInstanceRowKeys()).isEmpty();
    assertThat(fixture.engine.getMetrics().getInstanceMemoryBytes().get()).isZero();
  }

  @Test
  void sequencesOfDeletedInstancesRefuseNoMessage() {
    Quotas.Limit limit = new Quotas.Limit(Quotas.Kind.STATE_BYTES, 60);
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(limit))));
    for (String key : List.of("first-key", "second-key")) {
      assertThat(fixture.sendSequenced(key, 1, "size 1")).isEqualTo("APPLIED");
      fixture.call(new ChangeInstance(1, "m", key, Change.DELETE, null));
    }

    assertThat(fixture.sendSequenced("third-key", 1, "size 1"))
        .as("a message after all instances were deleted")
        .isEqualTo("APPLIED");
  }

  private List<String> listInstanceRowKeys() {
    return fixture.replica.rows.keySet().stream()
        .map(rowKey -> new String(rowKey, UTF_8))
        .filter(rowKey -> rowKey.startsWith("i"))
        .toList();
  }

  @Test
  void rowMayBeEvictedDuringASuspendedCallback() {
    PartitionFixture small = new PartitionFixture(1);
    small.sendSequenced("k", 1, "append a");
    long suspended = small.submitSequenced("k", -1, 0, 2, "append b; burn 1900000");
    long repeat = small.submitSequenced("k", -1, 0, 2, "append b; burn 1900000");
    small.submitSequenced("other", -1, 0, 2, "append c");
    small.runTurns(10);
    assertThat(small.getOutcome(suspended)).isEqualTo("PENDING");

    assertThat(small.getOutcome(small.await(repeat))).isEqualTo("DUPLICATE");
    assertThat(small.sendSequenced("k", 1, "append a")).isEqualTo("DUPLICATE");
    assertThat(small.getState("k")).isEqualTo("ab");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void agreesWithASetThroughEvictionsFlushesAndRestarts(long seed) {
    Random random = new Random(seed);
    PartitionFixture small = new PartitionFixture(seed == 1 ? 1 << 20 : 2_000);
    Set<String> applied = new HashSet<>();
    int undecidedCount = 0;
    for (int step = 0; step < 6_000; step++) {
      int keyIndex = random.nextInt(random.nextBoolean() ? 2 : 40);
      // The ranges of key 0 take two pages.
      long sequence = random.nextLong(400) * (keyIndex == 0 ? Long.MAX_VALUE / 400 : 1);
      String identity = keyIndex + "/" + sequence;
      String outcome = small.sendSequenced("k" + keyIndex, sequence, "size 1");
      if (outcome.startsWith("SEQUENCE_EXPIRED")) {
        undecidedCount++;
      } else {
        assertThat(outcome).as(identity).isEqualTo(applied.add(identity) ? "APPLIED" : "DUPLICATE");
      }
      if (random.nextInt(100) == 0) {
        small.flush();
      } else if (random.nextInt(100) == 0) {
        small.restart();
      }
    }
    assertThat(undecidedCount).isPositive();
  }
}
