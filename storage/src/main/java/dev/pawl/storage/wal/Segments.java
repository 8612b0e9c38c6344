package dev.pawl.storage.wal;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The consecutive segments on disk. The writer adds the newest, and the reclaimer removes the
 * oldest. Thread-safe, and no I/O runs under its lock.
 */
final class Segments {
  /** A full segment; {@code endBytes} is the cumulative size of it and all that preceded it. */
  private record Sealed(long sizeBytes, long endBytes, long lastWriteMillis) {}

  private final List<Sealed> sealedSegments = new ArrayList<>();
  private volatile long firstNumber;
  private long sealedBytes;
  private long logStartNumber;

  Segments(long firstNumber, long logStartNumber) {
    this.firstNumber = firstNumber;
    this.logStartNumber = logStartNumber;
  }

  long getFirstNumber() {
    return firstNumber;
  }

  synchronized long getSealedSizeBytes() {
    if (sealedSegments.isEmpty()) {
      return 0;
    }
    return sealedBytes - sealedSegments.getFirst().endBytes + sealedSegments.getFirst().sizeBytes;
  }

  /** Records that the active segment is full, and that its successor is durable. */
  synchronized void sealActive(long sizeBytes, long lastWriteMillis) {
    sealedBytes += sizeBytes;
    sealedSegments.add(new Sealed(sizeBytes, sealedBytes, lastWriteMillis));
  }

  /** Records that a durable checkpoint needs no segment before {@code number}. */
  synchronized void setLogStartNumber(long number) {
    logStartNumber = number;
  }

  /** Returns the oldest segment that is kept if sealed segments may take {@code budgetBytes}. */
  synchronized long findFirstWithinBytes(long budgetBytes) {
    int low = 0;
    int high = sealedSegments.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      Sealed segment = sealedSegments.get(middle);
      if (sealedBytes - segment.endBytes + segment.sizeBytes <= budgetBytes) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return firstNumber + low;
  }

  /** Returns the oldest segment that was written after {@code cutoffMillis}. */
  synchronized long findFirstWrittenAfter(long cutoffMillis) {
    return firstNumber
        + sealedSegments.stream().takeWhile(s -> s.lastWriteMillis <= cutoffMillis).count();
  }

  /** Removes the oldest segment if it is history and precedes {@code keptNumber}. */
  synchronized OptionalLong removeOldestBefore(long keptNumber) {
    long number = firstNumber;
    if (number >= Math.min(keptNumber, logStartNumber)) {
      return OptionalLong.empty();
    }
    sealedSegments.removeFirst();
    firstNumber = number + 1;
    return OptionalLong.of(number);
  }
}
