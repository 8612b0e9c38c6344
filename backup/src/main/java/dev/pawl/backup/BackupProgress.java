package dev.pawl.backup;

import java.util.concurrent.atomic.LongAdder;

/** The current phase of a backup, verification or restore. Thread-safe. */
final class BackupProgress {
  private String phase = "starting";
  private long totalBytes;
  private final LongAdder doneBytes = new LongAdder();

  /** {@code newTotalBytes} is 0 if it is unknown. */
  synchronized void startPhase(String newPhase, long newTotalBytes) {
    phase = newPhase;
    totalBytes = newTotalBytes;
    doneBytes.reset();
  }

  void addBytes(long count) {
    doneBytes.add(count);
  }

  long getDoneBytes() {
    return doneBytes.sum();
  }

  @Override
  public synchronized String toString() {
    return phase
        + ": "
        + (getDoneBytes() >> 20)
        + (totalBytes == 0 ? "" : " of " + (totalBytes >> 20))
        + " MiB";
  }
}
