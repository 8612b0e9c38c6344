package dev.pawl.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.protocol.Output;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.TopicPartition;

/**
 * Compares what Kafka held, what Pawl applied, and what the connectors reported. Records and
 * outputs are known by the ids of {@link FaultWorkload}. A topic is <em>unsafe</em> if it allows
 * unclean elections; the others lose only what retention drops.
 */
final class DeliveryChecker {
  private record Origin(TopicPartition partition, long offset) {}

  private record OffsetRange(TopicPartition partition, long startOffset, long endOffset) {
    boolean contains(Origin origin) {
      return partition.equals(origin.partition())
          && origin.offset() >= startOffset
          && origin.offset() < endOffset;
    }
  }

  private final Set<String> unsafeTopics;
  private final Map<Long, Origin> originsById = new HashMap<>();
  private final Map<TopicPartition, Long> harmfulRetentionOffsets = new HashMap<>();
  private final List<OffsetRange> reportedRanges = new ArrayList<>();
  private final Map<TopicPartition, Long> lastIdsAtSinkReport = new HashMap<>();
  private final Map<String, Integer> eventCounts = new TreeMap<>();
  private final Map<String, List<String>> violationsByKind = new TreeMap<>();

  DeliveryChecker(Set<String> unsafeTopics) {
    this.unsafeTopics = unsafeTopics;
  }

  static long parseOutputId(byte[] payload) {
    return Long.parseLong(
        new String(payload, Integer.BYTES, payload.length - Integer.BYTES, UTF_8));
  }

  /** Adds a committed record that every replica has, so that no election can lose it. */
  void addInput(ConsumerRecord<byte[], byte[]> record) {
    Origin origin =
        new Origin(new TopicPartition(record.topic(), record.partition()), record.offset());
    originsById.put(Long.parseLong(new String(record.value(), UTF_8)), origin);
  }

  /** Notes that retention may have dropped unacknowledged records before {@code offset}. */
  void addHarmfulRetention(TopicPartition partition, long offset) {
    harmfulRetentionOffsets.merge(partition, offset, Math::max);
  }

  void addExpiryReport(TopicPartition partition, long startOffset, long endOffset) {
    countEvent("reports of retention");
    if (startOffset >= harmfulRetentionOffsets.getOrDefault(partition, 0L)) {
      addViolation("reported harmless retention", partition + " at " + startOffset);
    }
    reportedRanges.add(new OffsetRange(partition, startOffset, endOffset));
  }

  /** Excuses no record, unless retention has also dropped those before {@code offset}. */
  void addTruncationReport(TopicPartition partition, long offset, long logStartOffset) {
    countEvent("reports of a lost leader epoch");
    checkUnsafe(partition);
    if (offset <= logStartOffset) {
      reportedRanges.add(new OffsetRange(partition, 0, offset));
    }
  }

  /** A harmless election looks like a truncation only if every read record has expired. */
  void addElectionReport(TopicPartition partition, long committedOffset, long logStartOffset) {
    countEvent("reports of an election in an expired partition");
    if (committedOffset > logStartOffset) {
      addViolation("reported a harmless election", partition + " at " + committedOffset);
    }
  }

  /** The report can excuse only outputs of records up to {@code lastId}. */
  void addSinkReport(TopicPartition partition, long lastId) {
    countEvent("reports of a lost transaction");
    checkUnsafe(partition);
    lastIdsAtSinkReport.put(partition, lastId);
  }

  /** Checks that Pawl's {@code outputs} show each record once and in order, or it is reported. */
  void checkSources(List<Output> outputs, List<ConsumerRecord<byte[], byte[]>> deadLetters) {
    Set<Long> appliedIds = new HashSet<>();
    Map<String, Long> lastIdsByKey = new HashMap<>();
    for (Output output : outputs) {
      long id = parseOutputId(output.payload());
      Long previousId = lastIdsByKey.put(output.key(), id);
      if (!appliedIds.add(id)) {
        addViolation("applied twice", output.key() + " " + id);
      } else if (previousId != null && previousId > id) {
        addViolation("applied out of order", output.key() + " " + id);
      } else if (originsById.containsKey(id)) {
        countEvent("records applied");
      } else if (unsafeTopics.stream().anyMatch(output.key()::startsWith)) {
        countEvent("records applied, then lost by Kafka");
      } else {
        addViolation("applied, but never committed", output.key() + " " + id);
      }
    }
    Set<Long> deadLetterIds = new HashSet<>();
    for (ConsumerRecord<byte[], byte[]> letter : deadLetters) {
      long id = Long.parseLong(new String(letter.value(), UTF_8));
      deadLetterIds.add(id);
      if (originsById.containsKey(id)) {
        checkUnsafe(originsById.get(id).partition());
      }
    }
    originsById.forEach(
        (id, origin) -> {
          if (appliedIds.contains(id)) {
            return;
          }
          if (deadLetterIds.contains(id)
              || reportedRanges.stream().anyMatch(range -> range.contains(origin))) {
            countEvent("records reported");
          } else {
            addViolation("neither applied nor reported", origin.toString());
          }
        });
  }

  /** Checks that {@code topic} has each of {@code outputs} once and in order, or it is reported. */
  void checkSink(
      String topic,
      int partitionCount,
      Collection<Output> outputs,
      List<ConsumerRecord<byte[], byte[]>> records) {
    Set<Long> writtenIds = new HashSet<>();
    Map<String, Long> lastIdsByKey = new HashMap<>();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      long id = parseOutputId(record.value());
      Long previousId = lastIdsByKey.put(new String(record.key(), UTF_8), id);
      String location = "%s-%d at %d".formatted(topic, record.partition(), record.offset());
      if (!writtenIds.add(id)) {
        addViolation("written twice", location);
      } else if (previousId != null && previousId > id) {
        addViolation("written out of order", location);
      }
    }
    for (Output output : outputs) {
      long id = parseOutputId(output.payload());
      TopicPartition partition =
          new TopicPartition(
              topic,
              BuiltInPartitioner.partitionForKey(output.key().getBytes(UTF_8), partitionCount));
      if (writtenIds.remove(id)) {
        countEvent("outputs written to " + topic);
      } else if (id <= lastIdsAtSinkReport.getOrDefault(partition, 0L)) {
        countEvent("outputs reported");
      } else {
        addViolation("neither written nor reported", partition + " " + id);
      }
    }
    writtenIds.forEach(id -> addViolation("written, but never emitted", topic + " " + id));
  }

  void countEvent(String kind) {
    eventCounts.merge(kind, 1, Integer::sum);
  }

  void addViolation(String kind, String example) {
    violationsByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(example);
  }

  Map<String, Integer> getEventCounts() {
    return eventCounts;
  }

  /** Returns one line for each kind of violation. */
  List<String> describeViolations() {
    return violationsByKind.entrySet().stream()
        .map(
            entry ->
                "%s: %d, such as %s"
                    .formatted(
                        entry.getKey(),
                        entry.getValue().size(),
                        entry.getValue().stream().limit(3).toList()))
        .toList();
  }

  private void checkUnsafe(TopicPartition partition) {
    if (!unsafeTopics.contains(partition.topic())) {
      addViolation("reported a loss in a safe topic", partition.toString());
    }
  }
}
