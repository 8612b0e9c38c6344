package dev.pawl.engine.log;

import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The form of an instance's timers: unordered pairs of {@code id i32, deadline i64}. */
public final class Timers {
  public static final int TIMER_BYTES = Integer.BYTES + Long.BYTES;

  private Timers() {}

  public static int getId(Slice timers, int index) {
    return Bytes.getInt(timers.getArray(), timers.getOffset() + index * TIMER_BYTES);
  }

  public static long getDeadlineMillis(Slice timers, int index) {
    return Bytes.getLong(
        timers.getArray(), timers.getOffset() + index * TIMER_BYTES + Integer.BYTES);
  }

  public static int getCount(Slice timers) {
    return timers.getLength() / TIMER_BYTES;
  }

  /** Returns the index of the timer with the earliest deadline. There must be a timer. */
  public static int findEarliest(Slice timers) {
    int earliest = 0;
    for (int index = 1; index < getCount(timers); index++) {
      if (getDeadlineMillis(timers, index) < getDeadlineMillis(timers, earliest)) {
        earliest = index;
      }
    }
    return earliest;
  }

  /** Returns the earliest deadline of the timers from {@code offset} up to {@code end}. */
  public static long getEarliestMillis(byte[] array, int offset, int end) {
    long earliestMillis = Long.MAX_VALUE;
    for (int start = offset; start < end; start += TIMER_BYTES) {
      earliestMillis = Math.min(earliestMillis, Bytes.getLong(array, start + Integer.BYTES));
    }
    return earliestMillis;
  }

  public static boolean hasTimer(Slice timers, int id) {
    return IntStream.range(0, getCount(timers)).anyMatch(index -> getId(timers, index) == id);
  }

  /** Returns the timers in order of deadline. */
  public static List<Timer> toList(Slice timers) {
    List<Timer> list = new ArrayList<>();
    for (int index = 0; index < getCount(timers); index++) {
      list.add(new Timer(getId(timers, index), getDeadlineMillis(timers, index)));
    }
    list.sort(Comparator.comparingLong(Timer::deadlineMillis));
    return list;
  }
}
