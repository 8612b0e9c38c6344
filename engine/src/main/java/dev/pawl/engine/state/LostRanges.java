package dev.pawl.engine.state;

import dev.pawl.protocol.values.PartitionLoss.Range;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The values that a counter skipped at the start of each history epoch. Clients may have seen some
 * of them in the history that was lost.
 */
public final class LostRanges {
  private final List<Range> ranges = new ArrayList<>();

  /** Returns the counter's value in an epoch that starts at {@code floor}. */
  long skipTo(long value, long floor) {
    if (value < floor) {
      ranges.add(new Range(value, floor));
    }
    return Math.max(value, floor);
  }

  /** Returns the value from which the counter has skipped to each floor. */
  public Map<Long, Long> copyValuesByFloor() {
    return ranges.stream().collect(Collectors.toMap(Range::before, Range::after, Math::min));
  }

  public boolean contains(long value) {
    return !ranges.isEmpty() && ranges.stream().anyMatch(range -> range.contains(value));
  }

  /** Returns the ranges that end above {@code floor}. */
  public List<Range> listAbove(long floor) {
    return ranges.stream().filter(range -> range.before() > floor).toList();
  }

  void writeTo(WireWriter writer) {
    writer.writeVarint(ranges.size());
    ranges.forEach(range -> writer.writeVarint(range.after()).writeVarint(range.before()));
  }

  void readFrom(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      ranges.add(new Range(reader.readVarint(), reader.readVarint()));
    }
  }
}
