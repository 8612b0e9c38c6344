package dev.pawl.connectors.kafka;

import static java.util.stream.Collectors.toSet;

import dev.pawl.connectors.kafka.BatchFetcher.Batch;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Asks a Kafka partition's leader which offsets and leader epochs its log has. Two logs that have
 * the same epoch are identical up to the lower of their ends of that epoch. Each call waits for
 * Kafka, so the source's thread makes one only at a start or after a change of leader.
 *
 * <p>A deposed leader that is cut off from Kafka's controller still answers reads, and a new
 * consumer takes its metadata from any broker. So a call that needs the current log names an offset
 * or an epoch that such a broker lacks, and repeats with new consumers.
 *
 * <p>Tests override the methods that call Kafka.
 */
public class PartitionLog {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /** After this time without progress, a new consumer may reach another broker. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(3);

  /**
   * Exceeds Kafka's default timeout of a transaction, which hides later records while it is open.
   */
  public static final Duration READ_TIMEOUT = Duration.ofSeconds(90);

  private static final long MARKER_CHECKSUM = Long.MAX_VALUE;

  private final KafkaCluster kafka;
  private final TopicPartition partition;
  private final Map<Integer, Boolean> presenceByEpoch = new HashMap<>();

  /** Only those of ended epochs, since the current one grows. */
  private final Map<Integer, Long> endsByEpoch = new HashMap<>();

  /** The transaction markers that {@link #hasEveryOffset} has last fetched. */
  private Set<Long> markerOffsets = Set.of();

  /** The leader has had this position, or has given no usable answer if it is {@code NONE}. */
  private long knownEnd;

  public PartitionLog(KafkaCluster kafka, TopicPartition partition) {
    this.kafka = kafka;
    this.partition = partition;
  }

  public TopicPartition getPartition() {
    return partition;
  }

  public long fetchStartOffset() {
    try (Consumer<byte[], byte[]> consumer = createConsumer()) {
      return KafkaCluster.fetchStartOffset(consumer, partition);
    }
  }

  /**
   * Passes the retained records from {@code firstOffset} up to {@code endOffset} to {@code action}.
   * Returns false after {@link #READ_TIMEOUT} without progress.
   *
   * @param minEpoch a leader epoch that the broker must have reached, or {@link
   *     LogPosition#NO_EPOCH}
   */
  public boolean tryReadRange(
      IsolationLevel isolationLevel,
      long firstOffset,
      long endOffset,
      int minEpoch,
      java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> action) {
    long offset = firstOffset;
    long progressAtNanos = System.nanoTime();
    while (offset < endOffset && !hasElapsed(progressAtNanos, READ_TIMEOUT)) {
      try (Consumer<byte[], byte[]> consumer = kafka.createConsumer(isolationLevel, Map.of())) {
        consumer.assign(List.of(partition));
        long seekOffset = Math.max(offset, KafkaCluster.fetchStartOffset(consumer, partition));
        if (seekOffset >= endOffset) {
          return true;
        }
        consumer.seek(
            partition, LogPosition.toKafkaOffset(LogPosition.of(minEpoch, seekOffset), ""));
        // The timeout grows, so that a slow fetch completes too.
        Duration timeout = ATTEMPT_TIMEOUT.plusNanos((System.nanoTime() - progressAtNanos) / 4);
        offset = consumer.position(partition, timeout);
        long polledAtNanos = System.nanoTime();
        while (offset < endOffset && !hasElapsed(polledAtNanos, timeout)) {
          for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
            if (record.offset() < endOffset) {
              action.accept(record);
            }
          }
          long nextOffset = consumer.position(partition, timeout);
          if (nextOffset > offset) {
            offset = nextOffset;
            polledAtNanos = System.nanoTime();
            progressAtNanos = polledAtNanos;
          }
        }
      } catch (OffsetOutOfRangeException | TimeoutException _) {
        LockSupport.parkNanos(POLL_TIMEOUT.toNanos());
      }
    }
    return offset >= endOffset;
  }

  /**
   * Returns the checksum of the record at {@code position}, which the log's epochs must cover, or
   * none if retention or compaction may have removed it. The record's transaction may be open or
   * aborted, and a transaction marker has a checksum of its own.
   */
  public OptionalLong fetchChecksum(long position) {
    long offset = LogPosition.getOffset(position);
    List<Long> checksums = new ArrayList<>();
    if (!tryReadRange(
        IsolationLevel.READ_UNCOMMITTED,
        offset,
        offset + 1,
        LogPosition.getEpoch(position),
        record -> checksums.add(RecordChecksums.computeChecksum(record)))) {
      throw createReadError(offset);
    }
    if (!checksums.isEmpty()) {
      return OptionalLong.of(checksums.getFirst());
    }
    return fetchBatches(offset).stream().anyMatch(it -> it.isMarker() && it.firstOffset() == offset)
        ? OptionalLong.of(MARKER_CHECKSUM)
        : OptionalLong.empty();
  }

  /**
   * Returns the last committed record from {@code firstOffset} up to {@code endPosition}, which the
   * log's epochs must cover. It reads ranges of growing length, backward from there.
   */
  public Optional<ConsumerRecord<byte[], byte[]>> fetchLastRecord(
      long firstOffset, long endPosition) {
    long minOffset = Math.max(firstOffset, fetchStartOffset());
    long endOffset = LogPosition.getOffset(endPosition);
    AtomicReference<@Nullable ConsumerRecord<byte[], byte[]>> last = new AtomicReference<>();
    for (long length = 1024; last.get() == null && endOffset > minOffset; length *= 8) {
      long offset = Math.max(minOffset, endOffset - length);
      int epoch = LogPosition.getEpoch(endPosition);
      if (!tryReadRange(IsolationLevel.READ_COMMITTED, offset, endOffset, epoch, last::set)) {
        throw createReadError(offset);
      }
      endOffset = offset;
    }
    return Optional.ofNullable(last.get());
  }

  /**
   * Returns whether each offset from {@code firstOffset} up to {@code endOffset} has a record or a
   * transaction marker. If a consumer has just got no record there, that rules out compaction.
   */
  public boolean hasEveryOffset(long firstOffset, long endOffset) {
    long offset = firstOffset;
    while (offset < endOffset) {
      if (markerOffsets.contains(offset)) {
        offset++;
        continue;
      }
      List<Batch> batches = fetchBatches(offset);
      // Only markers are cached, since compaction can remove a record before the consumer's read.
      markerOffsets =
          batches.stream().filter(Batch::isMarker).map(Batch::firstOffset).collect(toSet());
      long fetchOffset = offset;
      for (Batch batch : batches) {
        if (batch.firstOffset() > offset || !(batch.isMarker() || batch.isComplete())) {
          break;
        }
        offset = batch.endOffset();
      }
      if (offset == fetchOffset) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the batches from the first that ends after {@code offset}, or none if it has expired.
   */
  public List<Batch> fetchBatches(long offset) {
    long startNanos = System.nanoTime();
    while (offset >= fetchStartOffset()) {
      List<Batch> batches = BatchFetcher.tryFetchBatches(kafka, partition, offset);
      if (!batches.isEmpty()) {
        return batches;
      } else if (hasElapsed(startNanos, READ_TIMEOUT)) {
        throw createReadError(offset);
      }
      LockSupport.parkNanos(POLL_TIMEOUT.toNanos());
    }
    return List.of();
  }

  private PawlException createReadError(long offset) {
    return new PawlException(
        ErrorCode.UNAVAILABLE,
        "cannot read offset %d of Kafka partition %s".formatted(offset, partition));
  }

  /**
   * The answer is cached, so use a new instance after a truncation. Fails with {@link
   * ErrorCode#UNAVAILABLE} if the broker that answers has not reached {@code epoch}.
   */
  public boolean hasEpoch(int epoch) {
    return presenceByEpoch.computeIfAbsent(
        epoch, _ -> LogPosition.getEpoch(fetchEpochEndOnce(epoch)) == epoch);
  }

  /** Like {@link #hasEpoch}, for the record at {@code position}, whose epoch must have ended. */
  public boolean hasRecordOfEndedEpoch(long position) {
    return endsByEpoch.computeIfAbsent(LogPosition.getEpoch(position), this::fetchEpochEndOnce)
        > position;
  }

  private long fetchEpochEndOnce(int epoch) {
    return tryFetchEpochEnd(epoch).orElseThrow(() -> createStaleLeaderError(epoch));
  }

  /**
   * Returns whether the records that precede {@code position} are known to be the same. A position
   * without an epoch was the log's start, which moves back only when a stale replica is elected.
   */
  public boolean hasPosition(long position) {
    int epoch = LogPosition.getEpoch(position);
    return epoch == LogPosition.NO_EPOCH
        ? position == 0 || fetchStartOffset() >= LogPosition.getOffset(position)
        : tryFetchEpochEnd(epoch).orElse(0) >= position;
  }

  /**
   * Returns whether the log is known to end before {@code position} while that position's epoch is
   * still current, so that new records get the positions of lost ones.
   *
   * <p>A high watermark can lag, and only names the current epoch. The end of an epoch is a log end
   * offset, which is never below a record that a consumer has read, unless that record is lost.
   */
  public boolean hasLostInCurrentEpoch(long position) {
    knownEnd = tryFetchHighWatermark().orElse(LogPosition.NONE);
    int epoch = LogPosition.getEpoch(position);
    if (LogPosition.getEpoch(knownEnd) < epoch || epoch == LogPosition.NO_EPOCH) {
      knownEnd = LogPosition.NONE; // The broker is a deposed leader, or the log has no epochs.
    } else if (knownEnd < position) {
      knownEnd = tryFetchEpochEnd(epoch).orElse(LogPosition.NONE);
    }
    return knownEnd < position;
  }

  /** Returns the end that {@link #hasLostInCurrentEpoch} last found, so callers can skip a call. */
  public long getKnownEnd() {
    return knownEnd;
  }

  /** The result has the current epoch of the broker that answers, not that of the last record. */
  public OptionalLong tryFetchHighWatermark() {
    ListOffsetsOptions options =
        new ListOffsetsOptions().timeoutMs(Math.toIntExact(ATTEMPT_TIMEOUT.toMillis()));
    try (Admin admin = kafka.createAdmin()) {
      ListOffsetsResultInfo end =
          KafkaCluster.await(
              admin
                  .listOffsets(Map.of(partition, OffsetSpec.latest()), options)
                  .partitionResult(partition));
      return OptionalLong.of(
          LogPosition.of(end.leaderEpoch().orElse(LogPosition.NO_EPOCH), end.offset()));
    } catch (RetriableException _) {
      return OptionalLong.empty();
    }
  }

  /**
   * Returns the position of {@code offset} with the epoch of a record batch beside it, or with none
   * if it is not after the log's start. Fails if it is after the log's end.
   */
  public long fetchPosition(long offset) {
    try (Consumer<byte[], byte[]> consumer = createConsumer()) {
      consumer.seek(partition, Math.max(0, offset - 1));
      while (KafkaCluster.fetchStartOffset(consumer, partition) < offset) {
        long endOffset = KafkaCluster.fetchEndOffset(consumer, partition);
        if (offset > endOffset) {
          throw createDivergenceError("ends before offset " + offset, endOffset);
        }
        OffsetAndMetadata next = consumer.poll(POLL_TIMEOUT).nextOffsets().get(partition);
        if (next != null && next.offset() >= offset) {
          return LogPosition.of(next.leaderEpoch().orElse(LogPosition.NO_EPOCH), offset);
        }
      }
      return LogPosition.of(LogPosition.NO_EPOCH, offset);
    }
  }

  /** Reports that the log diverges from what was read, at or before {@code upperBoundOffset}. */
  public PawlException createDivergenceError(String cause, long upperBoundOffset) {
    return new PawlException(
        ErrorCode.SOURCE_MISMATCH,
        ("Kafka partition %s %s, so records before offset %d may be unread; reset the group's"
                + " offset to %d, which omits no record that Kafka retains, as docs/kafka.md"
                + " describes")
            .formatted(partition, cause, upperBoundOffset, fetchStartOffset()));
  }

  /** Returns the end of the log's last epoch that is not above {@code epoch}. */
  public long fetchEpochEnd(int epoch) {
    long startNanos = System.nanoTime();
    while (!hasElapsed(startNanos, READ_TIMEOUT)) {
      OptionalLong epochEnd = tryFetchEpochEnd(epoch);
      if (epochEnd.isPresent()) {
        return epochEnd.getAsLong();
      }
      LockSupport.parkNanos(POLL_TIMEOUT.toNanos());
    }
    throw createStaleLeaderError(epoch);
  }

  /**
   * A leader has no answer only for an epoch above its own. The public API exposes this request
   * only through the validation of a seek.
   */
  public OptionalLong tryFetchEpochEnd(int epoch) {
    try (Consumer<byte[], byte[]> consumer = createConsumer()) {
      consumer.endOffsets(List.of(partition)); // A seek is validated only if the leader is known.
      consumer.seek(partition, new OffsetAndMetadata(Long.MAX_VALUE, Optional.of(epoch), ""));
      consumer.position(partition, ATTEMPT_TIMEOUT);
    } catch (LogTruncationException e) {
      OffsetAndMetadata epochEnd = e.divergentOffsets().get(partition);
      if (epochEnd != null) {
        return OptionalLong.of(LogPosition.of(epochEnd));
      }
    } catch (TimeoutException _) {
      // After the seek, the consumer ignores metadata that has a lower epoch.
    }
    return OptionalLong.empty();
  }

  public PawlException createStaleLeaderError(int epoch) {
    return new PawlException(
        ErrorCode.UNAVAILABLE,
        "the leader of Kafka partition " + partition + " did not validate leader epoch " + epoch);
  }

  public static boolean hasElapsed(long startNanos, Duration duration) {
    return System.nanoTime() - startNanos >= duration.toNanos();
  }

  private Consumer<byte[], byte[]> createConsumer() {
    Consumer<byte[], byte[]> consumer =
        kafka.createConsumer(
            IsolationLevel.READ_UNCOMMITTED, Map.of(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 1));
    consumer.assign(List.of(partition));
    return consumer;
  }
}
