package dev.pawl.client.internal.producer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchPoolTest {
  private static final int BUFFER_BYTES = 16 << 20;

  private final BatchPool pool = new BatchPool(BUFFER_BYTES);

  @Test
  void reusesOnlyABatchOfAboutTheExpectedSize() {
    Batch small = releaseBatch(1 << 10);
    Batch medium = releaseBatch(8 << 10);
    Batch large = releaseBatch(64 << 10);
    assertThat(pool.acquire(5_000)).isSameAs(medium);
    assertThat(pool.acquire(5_000)).isNotIn(small, medium, large);
    assertThat(pool.acquire(20_000)).isSameAs(large);
    assertThat(pool.acquire(1_000)).isSameAs(small);
  }

  @Test
  void dropsTheLargestBatchWhenFull() {
    Batch large = releaseBatch(2 * BUFFER_BYTES);
    Batch small = releaseBatch(1 << 10);
    assertThat(pool.acquire(1 << 10)).isSameAs(small);
    assertThat(pool.acquire(2 * BUFFER_BYTES)).isNotSameAs(large);
  }

  private Batch releaseBatch(int capacityBytes) {
    Batch batch = new Batch(capacityBytes);
    pool.release(batch);
    return batch;
  }
}
