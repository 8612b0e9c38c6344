package dev.pawl.replication.log;

import static dev.pawl.replication.log.UncommittedEntries.CONGESTED_AGE_NANOS;
import static dev.pawl.replication.log.UncommittedEntries.STALLED_AGE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UncommittedEntriesTest {
  private final UncommittedEntries entries = new UncommittedEntries(800);

  @Test
  void lateCommitIsCongestionUntilTheGroupCountsAsStalled() {
    entries.add(1, 100, 0);
    entries.add(2, 100, CONGESTED_AGE_NANOS);
    assertThat(entries.isCongested(CONGESTED_AGE_NANOS - 1)).isFalse();
    assertThat(entries.isCongested(CONGESTED_AGE_NANOS)).isTrue();
    assertThat(entries.isCongested(STALLED_AGE_NANOS)).isFalse();

    assertThat(entries.removeThrough(1)).isEqualTo(100);
    assertThat(entries.isCongested(CONGESTED_AGE_NANOS)).isFalse();
  }

  @Test
  void fewBytesAreNeverCongestion() {
    entries.add(1, 99, 0);
    assertThat(entries.isCongested(CONGESTED_AGE_NANOS)).isFalse();
  }

  @Test
  void congestionPrecedesAFullWindow() {
    entries.add(1, 700, 0);
    assertThat(entries.isCongested(0)).isTrue();
    assertThat(entries.hasRoom(0)).isTrue();
    assertThat(entries.hasRoom(Long.MAX_VALUE)).as("beside other stalled groups").isFalse();
    entries.add(2, 100, 0);
    assertThat(entries.hasRoom(0)).isFalse();
  }
}
