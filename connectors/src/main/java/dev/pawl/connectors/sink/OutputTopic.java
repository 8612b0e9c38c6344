package dev.pawl.connectors.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import dev.pawl.connectors.kafka.ConnectionCounter;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.sink.LastRecords.Entry;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PawlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * A sink's topic, and the proof that it has every output that the sink committed. A partition loses
 * records only with a new leader epoch or a restart of its broker, so {@link #verify} holds until
 * {@link #tryAdvanceEnds} fails.
 */
public final class OutputTopic implements AutoCloseable {
  private static final String ID_HEADER = "pawl-id";

  /** The id that a restored output would have by its position, which cursors compare. */
  private static final String POSITION_HEADER = "pawl-position";

  private static final String SINK_HEADER = "pawl-sink";
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /** A partition's high watermark, and the epoch of the leader that reported it. */
  public record LogEnd(long offset, int leaderEpoch) {}

  private final KafkaCluster kafka;
  private final String topic;
  private final String sinkName;
  private Admin admin;

  /** Only fetches the ends, so a new connection means that a leader may have restarted. */
  private Admin endsAdmin;

  private ConnectionCounter endsConnections;
  private int keyPartitionCount;

  /** By partition. */
  private List<LogEnd> verifiedEnds = List.of();

  public OutputTopic(KafkaCluster kafka, String topic, String sinkName) {
    this.kafka = kafka;
    this.topic = topic;
    this.sinkName = sinkName;
    admin = kafka.createAdmin();
    endsAdmin = kafka.createAdmin();
    endsConnections = new ConnectionCounter(endsAdmin.metrics());
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    endsAdmin.close(Duration.ZERO);
  }

  /** Spreads the keys over the first {@code count} partitions, so that an added one moves none. */
  void setKeyPartitionCount(int count) {
    keyPartitionCount = count;
  }

  int getKeyPartitionCount() {
    return keyPartitionCount;
  }

  /** Returns the choice of Kafka's default partitioner, or null to let the producer choose. */
  private @Nullable Integer choosePartition(byte[] key) {
    return keyPartitionCount == 0
            || kafka.properties().containsKey(ProducerConfig.PARTITIONER_CLASS_CONFIG)
        ? null
        : hashKey(key) % keyPartitionCount;
  }

  private static int hashKey(byte[] key) {
    return Utils.toPositive(Utils.murmur2(key));
  }

  /**
   * Returns the highest partition count that moves the key of none of this sink's records, or null
   * if each count moves some.
   */
  @Nullable Integer inferKeyPartitionCount() {
    NavigableSet<Integer> counts = new TreeSet<>();
    IntStream.rangeClosed(1, verifiedEnds.size()).forEach(counts::add);
    readOwnConsumerRecords(
        List.of(),
        record -> {
          int hash = hashKey(record.key());
          counts.removeIf(count -> hash % count != record.partition());
        });
    return counts.pollLast();
  }

  public ProducerRecord<byte[], byte[]> createRecord(Output output) {
    byte[] key = output.key().getBytes(UTF_8);
    ProducerRecord<byte[], byte[]> record =
        new ProducerRecord<>(topic, choosePartition(key), key, output.payload());
    record
        .headers()
        .add(ID_HEADER, output.getId().getBytes(UTF_8))
        .add("pawl-stream", new Route(output.tenant(), output.stream()).toString().getBytes(UTF_8))
        .add("pawl-module", output.module().getBytes(UTF_8))
        .add(SINK_HEADER, sinkName.getBytes(UTF_8));
    if (!output.originalId().isEmpty()) {
      record
          .headers()
          .add(
              POSITION_HEADER,
              Output.formatId(output.partition(), output.sequence()).getBytes(UTF_8));
    }
    return record;
  }

  /**
   * Fails unless a {@code read_committed} consumer gets each of {@code lastRecords} that retention
   * has kept. Returns them without those of {@code acceptedLosses}, or of an earlier topic.
   *
   * @param truncatedPartitions those that are known to have lost their last record
   */
  public LastRecords verify(
      LastRecords lastRecords, Set<String> acceptedLosses, Set<Integer> truncatedPartitions) {
    replaceAdmin();
    TopicDescription description = KafkaCluster.describeTopic(admin, topic);
    String topicId = description.topicId().toString();
    List<Entry> expectedEntries =
        lastRecords.entries().stream()
            .filter(_ -> lastRecords.topicId().equals(topicId))
            .filter(entry -> !acceptedLosses.contains(entry.getLocation()))
            .toList();
    verifiedEnds = fetchCurrentEnds(description.partitions().size(), expectedEntries);
    endsConnections.hasNewConnection();
    List<Entry> entries = new ArrayList<>();
    List<Entry> lostEntries = new ArrayList<>();
    for (Entry entry : expectedEntries) {
      Entry found = truncatedPartitions.contains(entry.partition()) ? null : findEntry(entry);
      if (found == null) {
        lostEntries.add(entry);
      } else {
        entries.add(found);
      }
    }
    if (!lostEntries.isEmpty()) {
      throw new PawlException(
          ErrorCode.SOURCE_MISMATCH,
          ("Kafka has lost committed outputs: topic '%s' does not return %s, and may lack outputs"
                  + " before that; start the sink with --accept-data-loss=%s to go on without them")
              .formatted(
                  topic,
                  lostEntries.stream().map(OutputTopic::describeEntry).collect(joining(", ")),
                  lostEntries.stream().map(Entry::getLocation).collect(joining(","))));
    }
    return new LastRecords(topicId, entries);
  }

  /**
   * Passes each record that this sink has committed from {@code firstOffsets} on to {@code action},
   * in the order of its partition. A partition that was added since is read from its start.
   */
  void readOwnRecords(List<Long> firstOffsets, java.util.function.Consumer<Entry> action) {
    readOwnConsumerRecords(firstOffsets, record -> action.accept(createEntry(record)));
  }

  private void readOwnConsumerRecords(
      List<Long> firstOffsets, java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> action) {
    for (int partition = 0; partition < verifiedEnds.size(); partition++) {
      long firstOffset = partition < firstOffsets.size() ? firstOffsets.get(partition) : 0;
      // The first read bounds the second, which other producers' open transactions delay.
      AtomicLong endOffset = new AtomicLong();
      readOwnRange(
          IsolationLevel.READ_UNCOMMITTED,
          partition,
          firstOffset,
          verifiedEnds.get(partition).offset(),
          record -> endOffset.set(record.offset() + 1));
      readOwnRange(IsolationLevel.READ_COMMITTED, partition, firstOffset, endOffset.get(), action);
    }
  }

  private void readOwnRange(
      IsolationLevel isolationLevel,
      int partition,
      long firstOffset,
      long endOffset,
      java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> action) {
    if (!createLog(partition)
        .tryReadRange(
            isolationLevel,
            firstOffset,
            endOffset,
            verifiedEnds.get(partition).leaderEpoch(),
            record -> {
              if (sinkName.equals(getHeader(record, SINK_HEADER))) {
                action.accept(record);
              }
            })) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "cannot read partition %d of topic '%s' up to offset %d; start the sink again once its open transactions have ended"
              .formatted(partition, topic, endOffset));
    }
  }

  /**
   * Returns the {@code candidates} that have lost the marker of an aborted transaction of {@code
   * transactionalId}, which must have no open one. Its next commit would include those records.
   */
  List<TopicPartition> findUnmarkedAborts(
      String transactionalId, List<TopicPartition> candidates, LastRecords committed) {
    long producerId = waitForMarkers(transactionalId).producerId();
    List<TopicPartition> partitions = new ArrayList<>();
    KafkaCluster.await(admin.describeProducers(candidates).all())
        .forEach(
            (partition, state) -> {
              long committedOffset = committed.getOffset(partition.partition());
              if (state.activeProducers().stream()
                  .filter(producer -> producer.producerId() == producerId)
                  .anyMatch(
                      producer ->
                          producer.currentTransactionStartOffset().orElse(-1) > committedOffset)) {
                partitions.add(partition);
              }
            });
    return partitions;
  }

  /**
   * Fetches the ends again, or returns false after an election or a reconnection since {@link
   * #verify}.
   */
  boolean tryAdvanceEnds() {
    List<LogEnd> ends = fetchEnds(verifiedEnds.size());
    if (endsConnections.hasNewConnection()) {
      return false;
    }
    for (int partition = 0; partition < ends.size(); partition++) {
      if (ends.get(partition).leaderEpoch() != verifiedEnds.get(partition).leaderEpoch()) {
        return false;
      }
    }
    verifiedEnds = ends;
    return true;
  }

  /** Returns the end of each partition that existed at the last {@link #verify}. */
  public List<LogEnd> getEnds() {
    return verifiedEnds;
  }

  List<TopicPartition> getPartitions() {
    return listPartitions(verifiedEnds.size());
  }

  /** A producer's commit or abort returns before the coordinator has written the markers. */
  private TransactionDescription waitForMarkers(String transactionalId) {
    while (true) {
      TransactionDescription transaction =
          KafkaCluster.await(
              admin.describeTransactions(List.of(transactionalId)).description(transactionalId));
      if (transaction.state() != TransactionState.PREPARE_ABORT
          && transaction.state() != TransactionState.PREPARE_COMMIT) {
        return transaction;
      }
      LockSupport.parkNanos(POLL_TIMEOUT.toNanos());
    }
  }

  /** An admin client keeps asking a deposed leader for as long as that broker answers. */
  private void replaceAdmin() {
    close();
    admin = kafka.createAdmin();
    endsAdmin = kafka.createAdmin();
    endsConnections = new ConnectionCounter(endsAdmin.metrics());
  }

  /** Returns the answers of leaders that are no older than those that wrote {@code entries}. */
  private List<LogEnd> fetchCurrentEnds(int partitionCount, List<Entry> entries) {
    int minPartitionCount = entries.stream().mapToInt(Entry::partition).max().orElse(0) + 1;
    long startNanos = System.nanoTime();
    while (true) {
      List<LogEnd> ends = fetchEnds(Math.max(partitionCount, minPartitionCount));
      Optional<Entry> newerEntry =
          entries.stream()
              .filter(entry -> entry.leaderEpoch() > ends.get(entry.partition()).leaderEpoch())
              .findAny();
      if (newerEntry.isEmpty()) {
        return ends;
      } else if (PartitionLog.hasElapsed(startNanos, PartitionLog.READ_TIMEOUT)) {
        throw createLog(newerEntry.get().partition())
            .createStaleLeaderError(newerEntry.get().leaderEpoch());
      }
      LockSupport.parkNanos(POLL_TIMEOUT.toNanos());
      replaceAdmin();
    }
  }

  private List<LogEnd> fetchEnds(int partitionCount) {
    List<TopicPartition> partitions = listPartitions(partitionCount);
    var result =
        endsAdmin.listOffsets(
            partitions.stream().collect(toMap(partition -> partition, _ -> OffsetSpec.latest())));
    return partitions.stream()
        .map(partition -> KafkaCluster.await(result.partitionResult(partition)))
        .map(end -> new LogEnd(end.offset(), end.leaderEpoch().orElse(LogPosition.NO_EPOCH)))
        .toList();
  }

  private List<TopicPartition> listPartitions(int partitionCount) {
    return IntStream.range(0, partitionCount)
        .mapToObj(index -> new TopicPartition(topic, index))
        .toList();
  }

  /** Returns {@code entry} with the leader epoch of its record, or null if Kafka has lost it. */
  private @Nullable Entry findEntry(Entry entry) {
    PartitionLog log = createLog(entry.partition());
    if (entry.offset() >= verifiedEnds.get(entry.partition()).offset()) {
      return null;
    }
    Entry found = readEntry(IsolationLevel.READ_COMMITTED, entry);
    if (found != null) {
      return found.outputId().equals(entry.outputId()) ? found : null;
    }
    // Retention and compaction remove a record too, but leave its offset in its leader epoch.
    boolean isCleanedUp =
        entry.offset() < log.fetchStartOffset()
            || (entry.leaderEpoch() != LogPosition.NO_EPOCH
                && readEntry(IsolationLevel.READ_UNCOMMITTED, entry) == null
                && log.fetchEpochEnd(entry.leaderEpoch())
                    > LogPosition.of(entry.leaderEpoch(), entry.offset()));
    return isCleanedUp ? entry : null;
  }

  /** Returns the record at the offset of {@code entry}, or null if a consumer gets none. */
  private @Nullable Entry readEntry(IsolationLevel isolationLevel, Entry entry) {
    List<Entry> found = new ArrayList<>();
    if (!createLog(entry.partition())
        .tryReadRange(
            isolationLevel,
            entry.offset(),
            entry.offset() + 1,
            verifiedEnds.get(entry.partition()).leaderEpoch(),
            record -> found.add(createEntry(record)))) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          ("an open transaction in topic '%s' hides %s; start the sink again once it has ended,"
                  + " or with --accept-data-loss=%s if Kafka has lost its marker")
              .formatted(topic, describeEntry(entry), entry.getLocation()));
    }
    return found.isEmpty() ? null : found.getFirst();
  }

  private PartitionLog createLog(int partition) {
    return new PartitionLog(kafka, new TopicPartition(topic, partition));
  }

  private static Entry createEntry(ConsumerRecord<byte[], byte[]> record) {
    return new Entry(
        record.partition(),
        record.offset(),
        requireNonNullElse(
            getHeader(record, POSITION_HEADER),
            requireNonNullElse(getHeader(record, ID_HEADER), "")),
        record.leaderEpoch().orElse(LogPosition.NO_EPOCH));
  }

  private static @Nullable String getHeader(ConsumerRecord<byte[], byte[]> record, String name) {
    Header header = record.headers().lastHeader(name);
    return header == null || header.value() == null ? null : new String(header.value(), UTF_8);
  }

  private static String describeEntry(Entry entry) {
    return "output %s at offset %d of partition %d"
        .formatted(entry.outputId(), entry.offset(), entry.partition());
  }
}
