package dev.pawl.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.pawl.bench.workload.ZipfWorkload;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  private final List<InputPartition> partitions =
      InputPartition.divideKeys(new ZipfWorkload(7, 1_000, 1), 3);

  private long getCount(int partitionIndex, long position) {
    return (long) (partitions.get(partitionIndex).getTrafficShare() * position);
  }

  @Test
  void slowestPartitionBoundsTheLag() {
    var schedule = new Schedule.MaxRate(partitions, 5_000);
    schedule.onCommit(new long[] {getCount(0, 90_000), getCount(1, 20_000), getCount(2, 70_000)});
    assertThat(schedule.getDuePosition(0)).isCloseTo(25_000, within(10.0));
  }

  @Test
  void lateMessageKeepsItsIntendedSendTime() {
    var schedule = new Schedule.FixedRate(partitions, 10_000, 1_000);
    long startNanos = schedule.getSendTimeNanos(0, 0);
    long nowNanos = startNanos + 9_000_000_000L;
    assertThat(schedule.getDuePosition(nowNanos)).isEqualTo(9_000);
    assertThat(schedule.getSendTimeNanos(2_000, nowNanos)).isEqualTo(startNanos + 2_000_000_000L);
  }

  @Test
  void fixedRateStopsAtMaxLag() {
    var schedule = new Schedule.FixedRate(partitions, 500, 1_000);
    assertThat(schedule.getDuePosition(schedule.getSendTimeNanos(9_000, 0))).isEqualTo(500);
  }
}
