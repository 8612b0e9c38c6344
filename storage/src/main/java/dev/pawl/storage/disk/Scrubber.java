package dev.pawl.storage.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reads stored data from the device again and again, slowly, so that damage is found while other
 * replicas are intact. Each scrubber has one thread.
 */
public final class Scrubber implements AutoCloseable {
  /** The size of a read, unless a block or a frame is larger. */
  public static final int READ_BYTES = 256 << 10;

  private static final long BYTES_PER_SECOND = 2 << 20;

  /** Bounds the rate of small reads. */
  private static final int MIN_CHARGED_BYTES = 32 << 10;

  private static final Duration FIRST_PASS_DELAY = Duration.ofSeconds(5);
  private static final Duration PASS_DELAY = Duration.ofMinutes(1);

  /** Verifies each file once, through {@link #readBytes}, while {@link #isRunning}. */
  public interface Pass {
    void verifyFiles(Scrubber scrubber) throws IOException;
  }

  private final StorageContext context;
  private final Threads.Pool thread;
  private final AtomicLong scrubbedBytes = new AtomicLong();
  private volatile boolean isClosed;

  /** What the last read has counted toward the rate, and the next one waits for. */
  private long chargedBytes;

  public Scrubber(String name, StorageContext context) {
    this.context = context;
    thread = context.threads().createPool(name, 1);
  }

  public void start(Pass pass) {
    schedulePass(FIRST_PASS_DELAY, pass);
  }

  public boolean isRunning() {
    return !isClosed && !context.tasks().hasFailed();
  }

  public long getScrubbedBytes() {
    return scrubbedBytes.get();
  }

  /**
   * Waits to keep the rate, and then reads {@code length} bytes, or fewer if the file ends. So the
   * largest frame is not held in memory during its wait. A read that fails repeatedly counts as
   * damage.
   */
  public byte[] readBytes(Path path, long offset, int length) throws IOException {
    for (; chargedBytes > 0 && isRunning(); chargedBytes -= READ_BYTES) {
      Duration duration = Duration.ofSeconds(Math.min(chargedBytes, READ_BYTES));
      context.threads().sleep(duration.dividedBy(BYTES_PER_SECOND));
    }
    byte[] bytes;
    try (FileHandle file =
        FileOperations.openStored(context.files(), path, FileSystem.Access.DIRECT)) {
      bytes = file.readBytes(offset, length);
    }
    scrubbedBytes.addAndGet(bytes.length);
    chargedBytes = Math.max(bytes.length, MIN_CHARGED_BYTES);
    return bytes;
  }

  @Override
  public void close() {
    isClosed = true;
    thread.close();
  }

  private void schedulePass(Duration delay, Pass pass) {
    thread.schedule(
        delay,
        () -> {
          context.tasks().run(() -> pass.verifyFiles(this));
          schedulePass(PASS_DELAY, pass);
        });
  }
}
