package dev.pawl.storage.wal.segments;

import dev.pawl.storage.disk.DamageCounter;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.wal.writer.SegmentTrimmer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;

/**
 * The consecutive segments on disk. The writer adds the newest, and the reclaimer removes the
 * oldest. Thread-safe, and no I/O runs under its lock.
 */
public final class Segments {
  /** A full segment; {@code endBytes} is the cumulative size of it and all that preceded it. */
  private record Sealed(long sizeBytes, long endBytes, long lastWriteMillis) {}

  private final List<Sealed> sealedSegments = new ArrayList<>();
  private final NavigableSet<Long> damagedNumbers = new TreeSet<>();
  private final DamageCounter damageCounter;
  private volatile long firstNumber;
  private volatile long lastDamagedNumber = -1;
  private long sealedBytes;
  private long logStartNumber;

  /** The first segment whose file may be larger or newer than its record here. */
  private long firstUntrimmedNumber;

  Segments(long firstNumber, long logStartNumber, DamageCounter damageCounter) {
    this.damageCounter = damageCounter;
    this.firstNumber = firstNumber;
    this.logStartNumber = logStartNumber;
  }

  public long getFirstNumber() {
    return firstNumber;
  }

  /** Returns the newest segment that the log must leave because it is damaged, or -1. */
  public long getLastDamagedNumber() {
    return lastDamagedNumber;
  }

  synchronized boolean isDamaged(long number) {
    return damagedNumbers.contains(number);
  }

  public synchronized boolean hasDamage(long firstNumber, long lastNumber) {
    Long number = damagedNumbers.ceiling(firstNumber);
    return number != null && number <= lastNumber;
  }

  /** Has no effect on a segment that was removed, whose file may have been reused. */
  public synchronized void markDamaged(long number, DamagedDataException damage) {
    boolean exists = number >= firstNumber && number <= firstNumber + sealedSegments.size() + 1;
    if (exists && damagedNumbers.add(number)) {
      lastDamagedNumber = Math.max(lastDamagedNumber, number);
      damageCounter.record(
          damage, "A WAL segment is damaged; groups flush, so that only replays depend on it");
    }
  }

  public synchronized long getSealedSizeBytes() {
    if (sealedSegments.isEmpty()) {
      return 0;
    }
    return sealedBytes - sealedSegments.getFirst().endBytes + sealedSegments.getFirst().sizeBytes;
  }

  /** Records that the active segment is full and durable, and that its successor exists. */
  public synchronized void sealActive(long sizeBytes, long lastWriteMillis) {
    sealedBytes += sizeBytes;
    sealedSegments.add(new Sealed(sizeBytes, sealedBytes, lastWriteMillis));
  }

  /** Lets all sealed segments expire as if none was written after {@code maxMillis}. */
  public synchronized void backdateSealed(long maxMillis) {
    backdateBefore(getActiveNumber(), maxMillis);
  }

  public synchronized long getActiveNumber() {
    return firstNumber + sealedSegments.size();
  }

  /** Like {@link #backdateSealed}, for the segments before {@code endNumber}. */
  public synchronized void backdateBefore(long endNumber, long maxMillis) {
    for (int index = 0; index < endNumber - firstNumber; index++) {
      Sealed segment = sealedSegments.get(index);
      if (segment.lastWriteMillis > maxMillis) {
        sealedSegments.set(index, new Sealed(segment.sizeBytes, segment.endBytes, maxMillis));
        firstUntrimmedNumber = Math.min(firstUntrimmedNumber, firstNumber + index);
      }
    }
  }

  /** Returns the next sealed segment before {@code endNumber} for the {@link SegmentTrimmer}. */
  public synchronized OptionalLong takeUntrimmedBefore(long endNumber) {
    long number = Math.max(firstUntrimmedNumber, firstNumber);
    if (number >= Math.min(endNumber, firstNumber + sealedSegments.size())) {
      return OptionalLong.empty();
    }
    firstUntrimmedNumber = number + 1;
    return OptionalLong.of(number);
  }

  /** Recovery counts a segment's whole file, which may not have been trimmed yet. */
  public synchronized void limitSize(long sealedNumber, long maxBytes) {
    int trimmedIndex = (int) (sealedNumber - firstNumber);
    long freedBytes = sealedSegments.get(trimmedIndex).sizeBytes - maxBytes;
    if (freedBytes <= 0) {
      return;
    }
    sealedBytes -= freedBytes;
    for (int index = trimmedIndex; index < sealedSegments.size(); index++) {
      Sealed segment = sealedSegments.get(index);
      long sizeBytes = index == trimmedIndex ? maxBytes : segment.sizeBytes;
      sealedSegments.set(
          index, new Sealed(sizeBytes, segment.endBytes - freedBytes, segment.lastWriteMillis));
    }
  }

  public synchronized long getLastWriteMillis(long sealedNumber) {
    return sealedSegments.get((int) (sealedNumber - firstNumber)).lastWriteMillis;
  }

  /** Records that a durable checkpoint needs no segment before {@code number}. */
  public synchronized void setLogStartNumber(long number) {
    logStartNumber = number;
  }

  /** Returns the oldest segment that is kept if sealed segments may take {@code budgetBytes}. */
  public synchronized long findFirstWithinBytes(long budgetBytes) {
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
  public synchronized long findFirstWrittenAfter(long cutoffMillis) {
    return firstNumber
        + sealedSegments.stream().takeWhile(s -> s.lastWriteMillis <= cutoffMillis).count();
  }

  /** Returns the first segment that is not history. */
  public synchronized long getLogStartNumber() {
    return logStartNumber;
  }

  /** Removes the oldest segment, which must be history. */
  public synchronized void removeFirst() {
    long number = firstNumber;
    sealedSegments.removeFirst();
    damagedNumbers.remove(number);
    firstNumber = number + 1;
  }

  /** Returns {@code nowMillis} for a segment that is not sealed, and 0 for one that is removed. */
  public synchronized long findWriteMillis(long number, long nowMillis) {
    if (number < firstNumber) {
      return 0;
    }
    return number < firstNumber + sealedSegments.size() ? getLastWriteMillis(number) : nowMillis;
  }
}
