package dev.pawl.storage.disk;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and counts the damaged files that a storage has found. Thread-safe. */
public final class DamageCounter {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamageCounter.class);

  private final AtomicLong count = new AtomicLong();

  /** {@code response} says what the node does about the damage. */
  public void record(DamagedDataException damage, String response) {
    count.incrementAndGet();
    logResponse(damage, response);
  }

  /** Records that {@code path}, which held no data, is missing or truncated. */
  public void recordUnusedFile(Path path) {
    recordUnusedFile(new DamagedDataException(path + " is missing or truncated"));
  }

  public void recordUnusedFile(DamagedDataException damage) {
    record(damage, "A file that holds no data is damaged; it is discarded");
  }

  /** Logs a further response to damage that is already counted. */
  public void logResponse(DamagedDataException damage, String response) {
    LOGGER.error("{}. Cause: {}", response, damage.getMessage());
  }

  public long getCount() {
    return count.get();
  }
}
