package dev.pawl.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.connectors.kafka.BatchFetcher.Batch;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.PartitionLog;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;

/** One Kafka partition in memory. Each record's value is a number that no other record has. */
final class ModelLog {
  static final TopicPartition PARTITION = new TopicPartition("model", 0);

  final NavigableMap<Long, ConsumerRecord<byte[], byte[]>> recordsByOffset = new TreeMap<>();
  private final NavigableMap<Integer, Long> startOffsetsByEpoch = new TreeMap<>(Map.of(0, 0L));
  private final NavigableSet<Long> markerOffsets = new TreeSet<>();
  long startOffset;
  long endOffset;
  IntUnaryOperator keysById = id -> id;
  private int lastId;

  static int getId(ConsumerRecord<byte[], byte[]> record) {
    return Integer.parseInt(new String(record.value(), UTF_8));
  }

  int getEpoch() {
    return startOffsetsByEpoch.lastKey();
  }

  long getEpochStartOffset() {
    return startOffsetsByEpoch.lastEntry().getValue();
  }

  void append(int count) {
    for (int index = 0; index < count; index++) {
      byte[] value = Integer.toString(++lastId).getBytes(UTF_8);
      recordsByOffset.put(
          endOffset,
          new ConsumerRecord<>(
              PARTITION.topic(),
              0,
              endOffset++,
              0,
              TimestampType.CREATE_TIME,
              0,
              0,
              Integer.toString(keysById.applyAsInt(lastId)).getBytes(UTF_8),
              value,
              new RecordHeaders(),
              Optional.of(getEpoch())));
    }
  }

  /** Takes an offset, as the end of a transaction does. */
  void appendMarker() {
    markerOffsets.add(endOffset++);
  }

  /** Returns the records that a cleaner removes which stops at {@code offset}. */
  List<Long> findSupersededOffsets(long offset) {
    Set<String> keys = new HashSet<>();
    return recordsByOffset.headMap(offset, false).descendingMap().values().stream()
        .filter(record -> !keys.add(new String(record.key(), UTF_8)))
        .map(ConsumerRecord::offset)
        .toList();
  }

  void truncate(long offset) {
    int epoch = getEpoch();
    recordsByOffset.tailMap(offset).clear();
    markerOffsets.tailSet(offset).clear();
    startOffsetsByEpoch.values().removeIf(start -> start >= offset);
    startOffsetsByEpoch.putIfAbsent(epoch, offset);
    endOffset = offset;
  }

  void electLeader() {
    int epoch = getEpoch() + 1;
    startOffsetsByEpoch.values().removeIf(start -> start >= endOffset);
    startOffsetsByEpoch.put(epoch, endOffset);
  }

  /** Elects a new replica, which knows only the epochs of the batches that it has copied. */
  void movePartition() {
    int nextEpoch = getEpoch() + 1;
    NavigableMap<Integer, Long> copied = new TreeMap<>();
    LongStream.range(startOffset, endOffset)
        .filter(offset -> recordsByOffset.containsKey(offset) || markerOffsets.contains(offset))
        .forEach(offset -> copied.putIfAbsent(findEpoch(offset), offset));
    copied.put(nextEpoch, endOffset);
    copied.put(copied.firstKey(), startOffset);
    startOffsetsByEpoch.clear();
    startOffsetsByEpoch.putAll(copied);
  }

  /** Kafka forgets an epoch with its last record. */
  void deleteBefore(long offset) {
    int firstEpoch = findEpoch(offset);
    recordsByOffset.headMap(offset).clear();
    startOffsetsByEpoch.headMap(firstEpoch).clear();
    startOffsetsByEpoch.put(firstEpoch, offset);
    startOffset = offset;
  }

  /** Returns what a consumer gets at {@code offset}, which the log must have. */
  ConsumerRecords<byte[], byte[]> poll(long offset, int maxOffsetCount) {
    long nextOffset = Math.min(endOffset, offset + maxOffsetCount);
    if (nextOffset == offset) {
      return ConsumerRecords.empty();
    }
    return new ConsumerRecords<>(
        Map.of(PARTITION, List.copyOf(recordsByOffset.subMap(offset, nextOffset).values())),
        Map.of(
            PARTITION,
            new OffsetAndMetadata(nextOffset, Optional.of(findEpoch(nextOffset - 1)), "")));
  }

  /** Returns a new view, since one caches some answers. */
  PartitionLog open() {
    return new PartitionLog(new KafkaCluster(Map.of()), PARTITION) {
      @Override
      public long fetchStartOffset() {
        return startOffset;
      }

      @Override
      public List<Batch> fetchBatches(long offset) {
        return LongStream.range(offset, offset < startOffset ? offset : endOffset)
            .filter(it -> markerOffsets.contains(it) || recordsByOffset.containsKey(it))
            .limit(5)
            .mapToObj(it -> new Batch(it, it + 1, markerOffsets.contains(it), true))
            .toList();
      }

      @Override
      public boolean tryReadRange(
          IsolationLevel isolationLevel,
          long firstOffset,
          long rangeEndOffset,
          int minEpoch,
          Consumer<ConsumerRecord<byte[], byte[]>> action) {
        recordsByOffset.subMap(firstOffset, rangeEndOffset).values().forEach(action);
        return rangeEndOffset <= endOffset;
      }

      @Override
      public OptionalLong tryFetchHighWatermark() {
        return OptionalLong.of(LogPosition.of(getEpoch(), endOffset));
      }

      @Override
      public long fetchPosition(long offset) {
        if (offset > endOffset) {
          throw createDivergenceError("ends before offset " + offset, endOffset);
        }
        return LogPosition.of(
            offset <= startOffset ? LogPosition.NO_EPOCH : findEpoch(offset - 1), offset);
      }

      // Follows Kafka's LeaderEpochFileCache.endOffsetFor.
      @Override
      public OptionalLong tryFetchEpochEnd(int epoch) {
        Map.Entry<Integer, Long> next = startOffsetsByEpoch.higherEntry(epoch);
        Integer floor = startOffsetsByEpoch.floorKey(epoch);
        return OptionalLong.of(
            LogPosition.of(
                floor == null ? epoch : floor, next == null ? endOffset : next.getValue()));
      }
    };
  }

  private int findEpoch(long offset) {
    return startOffsetsByEpoch.descendingMap().entrySet().stream()
        .filter(entry -> entry.getValue() <= offset)
        .findFirst()
        .orElseThrow()
        .getKey();
  }
}
