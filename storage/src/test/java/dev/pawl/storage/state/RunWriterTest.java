package dev.pawl.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.BatchBuffer;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunWriterTest {
  private static final int THREAD_COUNT = 32;

  @TempDir Path directory;

  /** The store's threads end when idle, and only a collection would free a buffer of theirs. */
  @Test
  void successiveThreadsShareOneNativeBuffer() throws Exception {
    TestRunFiles files = new TestRunFiles(directory);
    try {
      writeRun(files);
      long initialBytes = getNativeBufferBytes();
      for (int threadIndex = 0; threadIndex < THREAD_COUNT; threadIndex++) {
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
          assertThat(executor.submit(() -> writeRun(files)).get()).isPositive();
        }
        assertThat(getNativeBufferBytes()).isLessThan(initialBytes + (16 << 20));
      }
    } finally {
      files.close();
    }
  }

  @Test
  void theIndexOfARunIsCountedUntilItsRelease() throws IOException {
    try (TestRunFiles files = new TestRunFiles(directory)) {
      Run run = createRun(files);
      assertThat(files.getFiles().getIndexBytes()).isGreaterThan(run.getDescriptor().indexBytes());

      run.release();
      assertThat(files.getFiles().getIndexBytes()).isZero();
    }
  }

  /** Returns the size of the run. */
  private static long writeRun(TestRunFiles files) throws IOException {
    return createRun(files).getSizeBytes();
  }

  private static Run createRun(TestRunFiles files) throws IOException {
    BatchBuffer batch = new BatchBuffer();
    batch.put(new byte[] {1}, new byte[] {2}, 0, 1);
    try (RunWriter writer = new RunWriter(files.getFiles(), batch.getSizeBytes())) {
      new SortedBatch(batch).writeTo(writer);
      return writer.finish().getFirst();
    }
  }

  private static long getNativeBufferBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }
}
