package dev.pawl.connectors;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The last record that a sink wrote to each partition of a topic. Kafka loses only the end of a
 * log, so a partition that has this record has every earlier one. Its text is {@code TOPIC_ID
 * PARTITION:OFFSET:OUTPUT_ID...}.
 */
record LastRecords(String topicId, List<Entry> entries) {
  static final LastRecords NONE = new LastRecords("", List.of());

  record Entry(int partition, long offset, String outputId) {
    /** Returns the value of {@code --accept-data-loss} for this record. */
    String getLocation() {
      return partition + ":" + offset;
    }

    private static Entry parse(String text) {
      String[] fields = text.split(":", 3);
      return new Entry(Integer.parseInt(fields[0]), Long.parseLong(fields[1]), fields[2]);
    }
  }

  static LastRecords parse(String text) {
    String[] fields = text.split(" ", -1);
    return new LastRecords(fields[0], Arrays.stream(fields).skip(1).map(Entry::parse).toList());
  }

  String encode() {
    return entries.stream()
        .map(entry -> " " + entry.getLocation() + ":" + entry.outputId())
        .collect(joining("", topicId, ""));
  }

  /** Returns the offset of the last record in {@code partition}, or -1. */
  long getOffset(int partition) {
    return entries.stream()
        .filter(entry -> entry.partition() == partition)
        .mapToLong(Entry::offset)
        .findAny()
        .orElse(-1);
  }

  /** Returns these records, in which {@code laterEntries} replace those of their partitions. */
  LastRecords withEntries(Collection<Entry> laterEntries) {
    Map<Integer, Entry> entriesByPartition = new TreeMap<>();
    entries.forEach(entry -> entriesByPartition.put(entry.partition(), entry));
    laterEntries.forEach(entry -> entriesByPartition.put(entry.partition(), entry));
    return new LastRecords(topicId, List.copyOf(entriesByPartition.values()));
  }
}
