package dev.pawl.client.internal.transport;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The ids to which names have resolved within the last second. Thread-safe. */
public final class RecentStreamIds {
  /**
   * Shorter than the wait after which a removal reports an unknown outcome, because a partition has
   * missed it. So that partition gets no read by name from then on.
   */
  static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Only the names of existing streams are added, so this bounds the memory at about 4 MB. */
  static final int MAX_NAME_COUNT = 10_000;

  /** A gateway's tokens share no entry, since they reach different streams. */
  record Name(@Nullable String tokenId, String tenant, String stream) {}

  /** {@code startNanos} precedes the lookup. */
  record Entry(int streamId, long startNanos) {}

  private final Map<Name, Entry> entriesByName = new ConcurrentHashMap<>();
  private final LongSupplier clock;

  /** {@code clock} returns monotonic nanoseconds. */
  public RecentStreamIds(LongSupplier clock) {
    this.clock = clock;
  }

  long readClockNanos() {
    return clock.getAsLong();
  }

  @Nullable Entry find(Name name) {
    Entry entry = entriesByName.get(name);
    return entry != null && isRecent(entry) ? entry : null;
  }

  boolean isRecent(Entry entry) {
    return readClockNanos() - entry.startNanos() < MAX_AGE_NANOS;
  }

  /** Ids rise, so a slow lookup cannot bring back a namesake. */
  void add(Name name, Entry entry) {
    if (entriesByName.size() >= MAX_NAME_COUNT) {
      entriesByName.clear();
    }
    entriesByName.merge(
        name, entry, (old, added) -> old.streamId() > added.streamId() ? old : added);
  }

  void remove(Name name) {
    entriesByName.remove(name);
  }
}
