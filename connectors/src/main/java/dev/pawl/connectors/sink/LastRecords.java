package dev.pawl.connectors.sink;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import dev.pawl.connectors.kafka.LogPosition;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The last record that a sink wrote to each partition of a topic. Kafka loses only the end of a
 * log, so a partition that has this record has every earlier one. Its text is {@code TOPIC_ID
 * PARTITION:OFFSET:OUTPUT_ID...}. The leader epochs have a text of their own, {@code
 * PARTITION:OFFSET:OUTPUT_ID=EPOCH...}, which build b222fc28 neither reads nor updates.
 */
public record LastRecords(String topicId, List<Entry> entries) {
  public static final LastRecords NONE = new LastRecords("", List.of());

  /** {@code leaderEpoch} is {@link LogPosition#NO_EPOCH} if it is unknown. */
  record Entry(int partition, long offset, String outputId, int leaderEpoch) {
    /** Returns the value of {@code --accept-data-loss}. A later output may reuse the offset. */
    String getLocation() {
      return partition + ":" + offset + ":" + outputId;
    }

    private static Entry parse(String text, int leaderEpoch) {
      String[] fields = text.split(":", 3);
      return new Entry(
          Integer.parseInt(fields[0]), Long.parseLong(fields[1]), fields[2], leaderEpoch);
    }
  }

  static LastRecords parse(String text, String epochsText) {
    Map<String, Integer> epochsByLocation =
        Arrays.stream(epochsText.split(" ", -1))
            .filter(field -> !field.isEmpty())
            .map(field -> field.split("=", 2))
            .collect(toMap(pair -> pair[0], pair -> Integer.valueOf(pair[1])));
    String[] fields = text.split(" ", -1);
    return new LastRecords(
        fields[0],
        Arrays.stream(fields)
            .skip(1)
            .map(
                field ->
                    Entry.parse(field, epochsByLocation.getOrDefault(field, LogPosition.NO_EPOCH)))
            .toList());
  }

  String encode() {
    return entries.stream()
        .map(entry -> " " + entry.getLocation())
        .collect(joining("", topicId, ""));
  }

  String encodeEpochs() {
    return entries.stream()
        .map(entry -> entry.getLocation() + "=" + entry.leaderEpoch())
        .collect(joining(" "));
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
