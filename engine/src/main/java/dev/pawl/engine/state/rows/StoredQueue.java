package dev.pawl.engine.state.rows;

import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.StoreReader;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ordered entries in one key range of the store, of which memory holds a bounded window.
 *
 * <pre>
 * | head: all in memory | gap: only unflushed entries are in memory | tail: all in memory |
 * </pre>
 *
 * <p>Adding and removing never read the store, so a follower applies records without waiting. A
 * flush shrinks the window to the first entries of the head, and {@link #loadHead} extends it.
 *
 * <p>The store runs reads, writes and their callbacks in call order. So in a read's callback, its
 * rows and the changes that are still in memory are together the queue's current content.
 */
public final class StoredQueue<E extends Comparable<E>> {
  /** The rows of one kind of entry. Keys must have the order of their entries. */
  public interface Layout<E> {
    byte[] createKey(E entry);

    E decode(KeyValue row);

    void write(E entry, WriteBatch batch);

    default void delete(E entry, WriteBatch batch) {
      batch.delete(createKey(entry));
    }

    /** Returns the memory that an entry holds besides its fixed-size objects. */
    default int getVariableBytes(E entry) {
      return 0;
    }
  }

  /** The entries in ({@code after}, {@code through}] may be in the store alone. */
  public record Gap<E>(E after, E through) {}

  /** Consecutive entries, and whether none follows them. Only a last page can be empty. */
  public record Page<E>(List<E> entries, boolean isLast) {}

  /** The entries that stay in memory after a flush. */
  public static final int IDLE_WINDOW_COUNT = 16;

  /** Fewer stay once their {@link Layout#getVariableBytes} reach this. */
  private static final int IDLE_WINDOW_BYTES = 512;

  // Each load between two flushes reads more than the one before, so a busy queue needs few.
  private static final int MIN_LOAD_BYTES = 256;
  private static final int MAX_LOAD_BYTES = 64 << 10;
  private static final int LOAD_GROWTH_FACTOR = 16;

  private static final int TYPICAL_ROW_BYTES = 16;
  private static final int ENTRY_OVERHEAD_BYTES = 96;
  private static final int QUEUE_BYTES = 256;
  private static final int IDLE_ENTRY_BYTES = 120;

  private final StoredQueues queues;
  private final Layout<E> layout;
  private final KeyRange range;

  /** The entries in memory, and for each whether a flush has collected it. */
  private final TreeMap<E, Boolean> window = new TreeMap<>();

  /** The removed entries that the store still has, and whether a flush has collected each. */
  private final TreeMap<E, Boolean> removals = new TreeMap<>();

  private @Nullable Gap<E> gap;
  private int loadBytes = MIN_LOAD_BYTES;
  private boolean isLoading;

  /** Whether the next flush will collect this queue. */
  private boolean isListed;

  /** {@code gap} spans the entries that the store has, or is null if it has none. */
  public StoredQueue(StoredQueues queues, Layout<E> layout, KeyRange range, @Nullable Gap<E> gap) {
    this.queues = queues;
    this.layout = layout;
    this.range = range;
    this.gap = gap;
  }

  /**
   * Estimates the memory of flushed queues that have at most {@code entryCount} entries together.
   */
  public static long estimateIdleBytes(long queueCount, long entryCount) {
    return queueCount * QUEUE_BYTES
        + Math.min(entryCount, queueCount * IDLE_WINDOW_COUNT) * IDLE_ENTRY_BYTES;
  }

  /** Adds an entry that the queue does not have. */
  public void add(E entry) {
    boolean cancelsRemoval = !removals.isEmpty() && removals.remove(entry, false);
    window.put(entry, cancelsRemoval);
    onChanged(entry, cancelsRemoval);
  }

  /**
   * Adds entries that follow all others, and that the flush which has just ended has stored.
   *
   * @param firstEntries all of them, or more than {@link #IDLE_WINDOW_COUNT}
   */
  public void appendStored(List<E> firstEntries, E lastEntry) {
    for (E entry : firstEntries) {
      if (gap != null || window.size() >= IDLE_WINDOW_COUNT) {
        gap = new Gap<>(gap == null ? window.lastKey() : gap.after(), lastEntry);
        return;
      }
      window.put(entry, true);
    }
  }

  /** Removes an entry that the queue has, whether or not it is in memory. */
  public void remove(E entry) {
    boolean cancelsAddition = Boolean.FALSE.equals(window.remove(entry));
    if (!cancelsAddition) {
      removals.put(entry, false);
    }
    onChanged(entry, cancelsAddition);
  }

  /**
   * Removes consecutive entries as one change. {@code span} must compare as equal to each of them,
   * and {@link Layout#delete} must delete all of their rows.
   */
  public void removeSpan(E span) {
    for (boolean isFound = true; isFound; ) {
      isFound = window.remove(span) != null;
    }
    removals.put(span, false);
    onChanged(span, /* cancelsEarlierChange= */ false);
  }

  private void onChanged(E entry, boolean cancelsEarlierChange) {
    listForFlush();
    int sizeBytes = ENTRY_OVERHEAD_BYTES + layout.getVariableBytes(entry);
    queues.addUnflushedBytes(cancelsEarlierChange ? -sizeBytes : sizeBytes);
  }

  private void listForFlush() {
    if (!isListed) {
      isListed = true;
      queues.addChanged(this);
    }
  }

  /** Removes all entries with one deletion of their range. The queue is not used afterwards. */
  public void drop() {
    window.clear();
    removals.clear();
    gap = null;
    queues.addDroppedRange(range);
  }

  boolean isEmpty() {
    return gap == null && window.isEmpty();
  }

  /** Returns the first entries, as far as they are in memory. It is a view. */
  public Collection<E> getHead() {
    return (gap == null ? window : window.headMap(gap.after(), true)).keySet();
  }

  /** Returns the first entry, or null if there is none or the head must be loaded. */
  public @Nullable E findFirst() {
    E first = window.isEmpty() ? null : window.firstKey();
    return first == null || (gap != null && first.compareTo(gap.after()) > 0) ? null : first;
  }

  /** Returns the bound that all entries outside the head follow, or null if there are none. */
  public @Nullable E findHeadEnd() {
    return gap == null ? null : gap.after();
  }

  /** Returns the entry that equals {@code probe}, if it is in memory. */
  public @Nullable E findInMemory(E probe) {
    E entry = window.floorKey(probe);
    return entry != null && entry.compareTo(probe) == 0 ? entry : null;
  }

  /** Returns false only if no entry is in ({@code after}, {@code through}]. */
  public boolean mayHaveBetween(E after, E through) {
    E next = window.higherKey(after);
    return (next != null && next.compareTo(through) <= 0)
        || (gap != null && reachesGap(after) && gap.after().compareTo(through) < 0);
  }

  private boolean reachesGap(E after) {
    return gap != null && after.compareTo(gap.through()) < 0;
  }

  /**
   * Starts to extend the head, unless that is in progress. {@code onLoaded} runs after the one load
   * that this call starts, which may have added no entry.
   */
  public void loadHead(Runnable onLoaded) {
    if (!isLoading) {
      isLoading = true;
      queues.runWhenMemoryIsFree(() -> startLoad(onLoaded));
    }
  }

  private void startLoad(Runnable onLoaded) {
    E after = findHeadEnd();
    if (after == null) {
      isLoading = false;
      onLoaded.run();
      return;
    }
    scan(
        after,
        loadBytes,
        page -> {
          isLoading = false;
          // A flush may have shortened the head meanwhile, so that the page does not adjoin it.
          if (gap != null && gap.after().compareTo(after) == 0) {
            gap = page.isLast() ? null : new Gap<>(page.entries().getLast(), gap.through());
            page.entries().stream()
                .filter(entry -> !removals.containsKey(entry))
                .forEach(entry -> window.putIfAbsent(entry, true));
            listForFlush();
          }
          onLoaded.run();
        });
    loadBytes = Math.min(MAX_LOAD_BYTES, loadBytes * LOAD_GROWTH_FACTOR);
  }

  /**
   * Passes up to {@code maxCount} entries that follow {@code after} to {@code callback}, as of the
   * time of that call: at once if they are in memory.
   */
  public void list(E after, int maxCount, Consumer<Page<E>> callback) {
    if (!reachesGap(after)) {
      callback.accept(createPage(window.tailMap(after, false).keySet(), maxCount, true));
      return;
    }
    scan(
        after,
        maxCount * TYPICAL_ROW_BYTES,
        stored -> {
          Map<E, Boolean> inMemory =
              stored.isLast()
                  ? window.tailMap(after, false)
                  : window.subMap(after, false, stored.entries().getLast(), true);
          List<E> merged = new ArrayList<>(stored.entries());
          merged.removeIf(entry -> removals.containsKey(entry) || inMemory.containsKey(entry));
          merged.addAll(createPage(inMemory.keySet(), maxCount + 1, true).entries());
          merged.sort(null);
          if (merged.isEmpty() && !stored.isLast()) {
            list(stored.entries().getLast(), maxCount, callback);
          } else {
            callback.accept(createPage(merged, maxCount, stored.isLast()));
          }
        });
  }

  private Page<E> createPage(Collection<E> entries, int maxCount, boolean hasLastEntry) {
    List<E> first = new ArrayList<>();
    Iterator<E> iterator = entries.iterator();
    while (first.size() < maxCount && iterator.hasNext()) {
      first.add(iterator.next());
    }
    return new Page<>(first, hasLastEntry && !iterator.hasNext());
  }

  private void scan(E after, int maxBytes, Consumer<Page<E>> callback) {
    KeyRange remaining = range.startAfter(layout.createKey(after));
    queues.getReader().read(view -> readRows(view, remaining, maxBytes), callback);
  }

  /** Runs on a thread of the store. */
  private Page<E> readRows(StoreReader.View view, KeyRange remaining, int maxBytes) {
    List<KeyValue> rows = view.scan(remaining, maxBytes);
    boolean isLast =
        rows.isEmpty() || view.scan(remaining.startAfter(rows.getLast().key()), 1).isEmpty();
    return new Page<>(rows.stream().map(layout::decode).toList(), isLast);
  }

  void collectChanges(WriteBatch batch) {
    isListed = false;
    removals.replaceAll(
        (entry, _) -> {
          layout.delete(entry, batch);
          return true;
        });
    window.replaceAll(
        (entry, isCollected) -> {
          if (!isCollected) {
            layout.write(entry, batch);
          }
          return true;
        });
  }

  /** Evicts the stored entries that follow the first few. */
  void onChangesStored() {
    removals.values().removeIf(isCollected -> isCollected);
    loadBytes = MIN_LOAD_BYTES;
    E headEnd = findHeadEnd();
    E lastEvicted = null;
    int count = 0;
    int variableBytes = 0;
    for (var iterator = window.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<E, Boolean> next = iterator.next();
      E entry = next.getKey();
      boolean isInHead = headEnd == null || entry.compareTo(headEnd) <= 0;
      if (next.getValue()) {
        variableBytes += layout.getVariableBytes(entry);
        if (!isInHead) {
          lastEvicted = entry;
          iterator.remove();
        }
      }
      if (isInHead && (++count == IDLE_WINDOW_COUNT || variableBytes >= IDLE_WINDOW_BYTES)) {
        headEnd = entry;
      }
    }
    if (headEnd != null && lastEvicted != null) {
      gap =
          new Gap<>(headEnd, gap != null && reachesGap(lastEvicted) ? gap.through() : lastEvicted);
    }
  }
}
