package dev.pawl.engine.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Entries in order of sequence. Removed ones are skipped until they are half of the list. */
public final class RetainedList {
  private final ArrayList<Retained> entries = new ArrayList<>();
  private int removedCount;

  /** All entries before this index are removed. */
  private int firstIndex;

  void add(Retained entry) {
    entries.add(entry);
  }

  /** Notes that an entry of this list was marked as removed. */
  void onRemoved() {
    if (++removedCount * 2 > entries.size()) {
      entries.removeIf(Retained::isRemoved);
      entries.trimToSize();
      removedCount = 0;
      firstIndex = 0;
    }
    while (firstIndex < entries.size() && entries.get(firstIndex).isRemoved) {
      firstIndex++;
    }
  }

  /** Returns the first entry whose sequence is above {@code sequence}, or null. */
  public @Nullable Retained findAfter(long sequence) {
    List<Retained> first = listAfter(sequence, Long.MAX_VALUE, 1);
    return first.isEmpty() ? null : first.getFirst();
  }

  /** Returns the entries in ({@code after}, {@code through}], until they have {@code maxBytes}. */
  public List<Retained> listAfter(long after, long through, long maxBytes) {
    int low = firstIndex;
    int high = entries.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (entries.get(middle).sequence <= after) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    List<Retained> found = new ArrayList<>();
    long bytes = 0;
    for (int index = low; index < entries.size() && bytes < maxBytes; index++) {
      Retained entry = entries.get(index);
      if (entry.sequence > through) {
        break;
      }
      if (!entry.isRemoved) {
        found.add(entry);
        bytes += entry.getChargedBytes();
      }
    }
    return found;
  }
}
