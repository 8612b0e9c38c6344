package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.values.Limits;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A counter that restarts is applied if it has a new epoch, and is refused otherwise. */
class SequenceReuseTest {
  private final PartitionFixture fixture = new PartitionFixture(2_000);

  /** Returns the outcome without its message. Equal {@code contents} give equal payloads. */
  private String send(String key, long epoch, long sequence, int contents) {
    return fixture.sendInEpoch(key, epoch, sequence, "size 1; burn " + contents).split(":", -1)[0];
  }

  private void applyRange(long epoch, long firstSequence, long endSequence) {
    LongStream.range(firstSequence, endSequence)
        .forEach(sequence -> assertThat(send("k", epoch, sequence, 1)).isEqualTo("APPLIED"));
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 0", "0, 0, 7", "0, 500, 0", "0, 0, 168", "9, 0, 0"})
  void everyMessageOfARestartedCounterIsAppliedOrRefused(long epoch, int oldStart, int newStart) {
    applyRange(epoch, oldStart, oldStart + 200);
    assertThat(send("k", epoch, oldStart + 100, 1)).isEqualTo("DUPLICATE");

    for (int sequence = newStart; sequence < oldStart + 202; sequence++) {
      assertThat(send("k", epoch, sequence, 2))
          .as("sequence %d", sequence)
          .isEqualTo(
              sequence < oldStart || sequence >= oldStart + 200 ? "APPLIED" : "SOURCE_MISMATCH");
      if (sequence % 50 == 1) {
        fixture.flush();
      }
      if (sequence % 25 == 1) {
        fixture.restart();
      }
    }

    assertThat(send("k", epoch, oldStart + 100, 1)).isEqualTo("DUPLICATE");
  }

  @Test
  void erasureDropsTheHashesAndKeepsTheSequences() {
    applyRange(0, 0, 100);
    applyRange(3, 0, 100);
    long stateBytes = fixture.getUsage().stateBytes();
    fixture.flush();
    fixture.restart();

    fixture.call(new EraseKey(1, "k"));
    fixture.restart();

    assertThat(stateBytes - fixture.getUsage().stateBytes()).isGreaterThan(2 * 41 * Integer.BYTES);
    assertThat(send("k", 0, 0, 1)).isEqualTo("DUPLICATE");
    assertThat(send("k", 0, 50, 1)).isEqualTo("DUPLICATE");
    assertThat(send("k", 3, 0, 1)).isEqualTo("DUPLICATE");
    assertThat(fixture.getUsage().instanceCount()).isZero();
    assertThat(send("k", 4, 0, 2)).isEqualTo("APPLIED");
    assertThat(send("k", 0, 100, 2)).isEqualTo("APPLIED");
    assertThat(send("k", 0, 50, 1)).isEqualTo("DUPLICATE");
  }

  @Test
  void lowestEpochsExpireAndNeverApplyAgain() {
    applyRange(0, 0, 2);
    int expiredCount = 10;
    int lastEpoch = Limits.MAX_SEQUENCE_EPOCHS_PER_KEY + expiredCount;
    LongStream.rangeClosed(1, lastEpoch).forEach(epoch -> applyRange(epoch, 0, 2));

    for (int epoch = 0; epoch <= lastEpoch; epoch++) {
      assertThat(send("k", epoch, 1, 1))
          .as("epoch %d", epoch)
          .isEqualTo(epoch > 0 && epoch <= expiredCount ? "SEQUENCE_EXPIRED" : "DUPLICATE");
    }
    assertThat(fixture.getUsage().stateBytes()).isLessThan(2_000);
  }

  @Test
  void rowWithManyRangesStaysBounded() {
    for (long epoch = 1; epoch <= 40; epoch++) {
      for (long index = 0; index < 64; index++) {
        assertThat(send("k", epoch, index << 56, 1)).isEqualTo("APPLIED");
      }
    }

    assertThat(fixture.getUsage().stateBytes()).isBetween(15_000L, 16_500L);
    assertThat(send("k", 1, 0, 1)).isEqualTo("SEQUENCE_EXPIRED");
    assertThat(send("k", 30, 0, 1)).isEqualTo("DUPLICATE");
  }

  @Test
  void messageWaitsForItsPredecessorOfAnotherEpoch() {
    applyRange(2, 5, 6);
    assertThat(fixture.sendInEpoch("k", 1, 5, 2, 0, "size 1")).startsWith("OUT_OF_ORDER");
    applyRange(1, 5, 6);
    assertThat(fixture.sendInEpoch("k", 1, 5, 2, 0, "size 1")).isEqualTo("APPLIED");
    assertThat(fixture.sendInEpoch("k", 2, 0, 0, 0, "size 1")).isEqualTo("APPLIED");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void rowOfClusterVersion3IsKeptUntilAndAfterTheUpgrade(long firstEpoch) {
    fixture.changeCatalog(catalog -> catalog.setClusterVersion(3));
    applyRange(0, 0, 3);
    assertThat(send("k", 1, 0, 1)).isEqualTo("INVALID_ARGUMENT");
    assertThat(send("k", 0, 0, 2)).isEqualTo("DUPLICATE");
    fixture.call(new EraseKey(1, "k"));
    assertThat(fixture.getUsage().stateBytes()).isEqualTo(34);

    fixture.changeCatalog(catalog -> catalog.setClusterVersion(4));
    applyRange(firstEpoch, 3, 4);

    assertThat(send("k", 0, 2, 1)).isEqualTo("DUPLICATE");
    assertThat(send("k", firstEpoch, 3, 2)).isEqualTo("SOURCE_MISMATCH");
  }

  @Test
  void hashesTakeFourBytesOfAnEntryAndAbout200OfARow() {
    long[] entryBytes = new long[2];
    long[] rowBytes = new long[2];
    for (int index = 0; index < 2; index++) {
      PartitionFixture measured = new PartitionFixture(1 << 20);
      int clusterVersion = 3 + index;
      measured.changeCatalog(catalog -> catalog.setClusterVersion(clusterVersion));
      LongStream.range(0, 100).forEach(sequence -> measured.sendSequenced("k", sequence, "size 1"));
      entryBytes[index] = measured.replica.log.getLast().length;
      rowBytes[index] = measured.getUsage().stateBytes();
    }

    assertThat(entryBytes[1] - entryBytes[0]).isEqualTo(4);
    assertThat(rowBytes[1] - rowBytes[0]).isEqualTo(214);
  }

  /** A key has at most 40 sequences in an epoch, so those of epoch 0 all have a hash. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void agreesWithAMapThroughEvictionsFlushesAndRestarts(long seed) {
    Random random = new Random(seed);
    Map<String, Integer> contentsByIdentity = new HashMap<>();
    for (int step = 0; step < 4_000; step++) {
      String key = "k" + random.nextInt(8);
      long epoch = random.nextBoolean() ? 0 : Long.MAX_VALUE >>> (random.nextInt(4) * 20);
      long sequence = random.nextInt(40) * 3L;
      String identity = key + "/" + epoch + "/" + sequence;
      int contents = epoch == 0 ? random.nextInt(2) : 0;
      Integer applied = contentsByIdentity.putIfAbsent(identity, contents);
      assertThat(send(key, epoch, sequence, contents))
          .as(identity)
          .isEqualTo(
              applied == null ? "APPLIED" : applied == contents ? "DUPLICATE" : "SOURCE_MISMATCH");
      if (random.nextInt(100) == 0) {
        fixture.flush();
      } else if (random.nextInt(100) == 0) {
        fixture.restart();
      }
    }
  }
}
