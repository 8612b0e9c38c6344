package dev.pawl.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.wire.Bytes;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CursorTest {
  @Test
  void textKeepsEachPositionWhileOutputsOfNewPartitionsArrive() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 200; round++) {
      int shardCount = random.nextInt(1, 4);
      Shard shard = new Shard(random.nextInt(shardCount), shardCount);
      int denseCount = random.nextBoolean() ? 0 : random.nextInt(shardCount, 9);
      int[] partitions = denseCount == 0 ? new int[0] : shard.listPartitions(denseCount);
      Cursor cursor =
          new Cursor(
              7,
              8,
              shard,
              denseCount,
              partitions,
              new long[partitions.length],
              random.longs(partitions.length, 0, 3).toArray());
      Cursor first = cursor;
      long[] expected = new long[16];
      for (int step = 0; step < 10; step++) {
        int partition = random.nextInt(1, expected.length);
        if (shard.hasPartition(partition)) {
          expected[partition] += random.nextLong(1, 1L << 52);
          cursor =
              cursor.advance(
                  new Output(partition, expected[partition], "", "", "", "", 0, 0, Bytes.EMPTY));
        }
        cursor = Cursor.parse(cursor.encode());
        for (int other = 1; other < expected.length; other++) {
          assertThat(cursor.getSequence(other)).isEqualTo(expected[other]);
          assertThat(cursor.getCheckedPosition(other)).isEqualTo(first.getCheckedPosition(other));
        }
      }
    }
  }

  @Test
  void textFollowsTheStreamsSlicesAndNotTheHighestPartition() {
    assertThat(createSparseCursor(Shard.ALL, 4096).encode()).hasSizeLessThan(16);
  }

  @Test
  void refusesPartitionsThatRepeatOrLieOutsideTheShardOrAnyCluster() {
    for (Cursor invalid :
        List.of(
            createSparseCursor(Shard.ALL, 3, 3),
            createSparseCursor(new Shard(0, 2), 2),
            createSparseCursor(Shard.ALL, 4097))) {
      FakeClusterTestBase.assertFails(
          () -> Cursor.parse(invalid.encode()), ErrorCode.INVALID_ARGUMENT);
    }
  }

  private static Cursor createSparseCursor(Shard shard, int... partitions) {
    return new Cursor(
        7, 0, shard, 0, partitions, new long[partitions.length], new long[partitions.length]);
  }
}
