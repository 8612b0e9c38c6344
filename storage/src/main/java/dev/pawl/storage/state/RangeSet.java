package dev.pawl.storage.state;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A union of key ranges, as sorted and disjoint ones. Immutable. */
final class RangeSet {
  private final List<KeyRange> ranges = new ArrayList<>();

  RangeSet(List<KeyRange> members) {
    List<KeyRange> sorted = new ArrayList<>(members);
    sorted.removeIf(KeyRange::isEmpty);
    sorted.sort(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned));
    for (KeyRange range : sorted) {
      if (ranges.isEmpty() || Arrays.compareUnsigned(ranges.getLast().end(), range.start()) < 0) {
        ranges.add(range);
      } else if (Arrays.compareUnsigned(ranges.getLast().end(), range.end()) < 0) {
        ranges.add(new KeyRange(ranges.removeLast().start(), range.end()));
      }
    }
  }

  static RangeSet decode(WireReader reader) {
    List<KeyRange> members = new ArrayList<>();
    for (int count = reader.readCount(); count > 0; count--) {
      members.add(new KeyRange(reader.readSized(), reader.readSized()));
    }
    return new RangeSet(members);
  }

  void encode(WireWriter writer) {
    writer.writeVarint(ranges.size());
    ranges.forEach(range -> writer.writeSized(range.start()).writeSized(range.end()));
  }

  List<KeyRange> getRanges() {
    return ranges;
  }

  /** Returns the range that contains {@code key}, if there is one. */
  @Nullable KeyRange findRange(Row key) {
    if (ranges.isEmpty()) {
      return null;
    }
    int index =
        BinarySearch.findFirst(0, ranges.size(), at -> key.compareKey(ranges.get(at).end()) < 0);
    return index < ranges.size() && key.compareKey(ranges.get(index).start()) >= 0
        ? ranges.get(index)
        : null;
  }
}
