package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.WriteBatch;
import java.lang.reflect.Field;
import org.junit.jupiter.api.Test;

class LargeFlushTest {
  @Test
  void flushEndsAfterItsBatchHasPassedTwoGibibytes() throws ReflectiveOperationException {
    PartitionFixture fixture = new PartitionFixture(1 << 20);
    for (int index = 0; index < 100; index++) {
      fixture.send(1, "k" + index, "append a");
    }
    WriteBatch batch = fixture.beginFlush();
    // Real rows of that size would not fit in the test's heap.
    Field sizeBytes = batch.getBuffer().getClass().getDeclaredField("sizeBytes");
    sizeBytes.setAccessible(true);
    sizeBytes.setLong(batch.getBuffer(), Integer.MAX_VALUE - 100L);

    boolean isComplete = false;
    for (int sliceCount = 0; sliceCount < 100 && !isComplete; sliceCount++) {
      isComplete = fixture.partition.continueCollecting();
    }

    assertThat(isComplete).isTrue();
    fixture.finishFlush(batch);
    fixture.restart();
    assertThat(fixture.getUsage().instanceCount()).isEqualTo(100);
    assertThat(fixture.getState("k99")).isEqualTo("a");
  }
}
