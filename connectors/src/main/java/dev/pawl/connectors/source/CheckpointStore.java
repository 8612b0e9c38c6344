package dev.pawl.connectors.source;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import dev.pawl.connectors.kafka.CompactedTopic;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.connectors.position.Checkpoint;
import dev.pawl.connectors.position.ChecksumIndex;
import dev.pawl.connectors.position.ChecksumTopic;
import dev.pawl.connectors.position.PartitionProgress;
import dev.pawl.connectors.position.PartitionProgress.Resumption;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a source's checkpoints as the offsets of its consumer group. Kafka expires those, and an
 * operator's reset erases their metadata, so a compacted topic keeps copies. A copy may lag, which
 * can only report a loss that did not happen. The source's thread calls it.
 *
 * <pre>
 * GROUP/TOPIC/PARTITION: POSITION METADATA       the copy of a checkpoint
 * GROUP/TOPIC/start:     TOPIC_ID OFFSET...      each partition's first offset at the first start
 * GROUP/TOPIC/loss-PARTITION: OLD_ID NEW_ID      the change of history that an error has reported
 * GROUP/TOPIC/reset-PARTITION: EPOCH             the leader epoch at an operator's last reset
 * GROUP/TOPIC/history-ID: TEXT                   see StreamHistories
 * </pre>
 *
 * <p>The keys of {@link LegacyBindings} have the prefix {@code TOPIC_ID PARTITION GROUP} and a
 * space.
 */
final class CheckpointStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointStore.class);

  /** Marks the copies of release 0.2.0. Earlier builds store no {@link LegacyBindings}. */
  private static final String BOUND_COPY_PREFIX = "+";

  private static final int MAX_REPLICA_COUNT = 3;
  private static final int COMMIT_BYTES = 256 << 10;
  private static final int OFFSET_OVERHEAD_BYTES = 64;
  private static final int MAX_NAME_LENGTH = 200;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final KafkaCluster kafka;
  private final Admin admin;
  private final Consumer<byte[], byte[]> member;
  private final String group;
  private final String topic;
  private final String topicId;
  private final String routing;
  private final long pawlClusterId;
  private final CompactedTopic copyTopic;
  private final ChecksumTopic checksums;
  private final Producer<byte[], byte[]> producer;

  /** The copies that Kafka has or is being sent. The producer's thread removes one that fails. */
  private final Map<TopicPartition, Checkpoint> sentCopies = new ConcurrentHashMap<>();

  CheckpointStore(
      KafkaCluster kafka,
      Admin admin,
      Consumer<byte[], byte[]> member,
      KafkaSource.Options options,
      long pawlClusterId) {
    this.pawlClusterId = pawlClusterId;
    this.kafka = kafka;
    this.admin = admin;
    this.member = member;
    group = options.name();
    topic = options.topic();
    routing = options.router().describeOption();
    topicId = KafkaCluster.fetchTopicId(admin, topic).toString();
    // A group's name is not restricted as a topic's is. The keys separate names that collide here.
    String suffix = group.replaceAll("[^a-zA-Z0-9_-]", "-");
    suffix = suffix.substring(0, Math.min(suffix.length(), MAX_NAME_LENGTH));
    copyTopic = new CompactedTopic(kafka, "pawl-offsets-" + suffix);
    int brokerCount = KafkaCluster.await(admin.describeCluster().nodes()).size();
    int replicaCount = Math.min(MAX_REPLICA_COUNT, brokerCount);
    copyTopic.createIfMissing(
        admin, /* partitionCount= */ 1, replicaCount, /* minInSyncReplicaCount= */ 1);
    checksums =
        new ChecksumTopic(
            kafka, admin, "pawl-checksums-" + suffix, topic, group + "/" + topicId, replicaCount);
    producer = copyTopic.createProducer();
  }

  /** What a new owner of a partition starts with. */
  record Stored(Resumption resumption, LegacyBindings legacyBindings) {}

  /** Returns where to read each partition from, or fails if a record before that may be unread. */
  Map<TopicPartition, Stored> load(Collection<TopicPartition> partitions) {
    if (partitions.isEmpty()) {
      return Map.of();
    }
    Map<TopicPartition, OffsetAndMetadata> offsets = member.committed(Set.copyOf(partitions));
    boolean hasAllCommits =
        partitions.stream().allMatch(partition -> Checkpoint.isCheckpoint(offsets.get(partition)));
    Map<String, String> copies = hasAllCommits ? copyTopic.readValues() : readCopies();
    Map<TopicPartition, Long> startOffsets =
        member.beginningOffsets(
            partitions.stream()
                .filter(partition -> !Checkpoint.isCheckpoint(offsets.get(partition)))
                .toList());
    Map<TopicPartition, Stored> result = new HashMap<>();
    for (TopicPartition partition : partitions) {
      sentCopies.remove(partition);
      OffsetAndMetadata offset = offsets.get(partition);
      Checkpoint checkpoint =
          offset != null && Checkpoint.isCheckpoint(offset)
              ? parseCommit(partition, offset)
              : restoreCheckpoint(
                  partition, offset, requireNonNull(startOffsets.get(partition)), copies);
      LegacyBindings legacy = findLegacyBindings(partition, copies);
      if (checkpoint.delivery().routing().isEmpty()
          && copies
              .getOrDefault(createKey(partition.partition()), "")
              .startsWith(BOUND_COPY_PREFIX)) {
        checkpoint = checkpoint.withBound(legacy.findDeliveryBound());
      }
      checkpoint = checkpoint.withRouting(routing).withCluster(pawlClusterId);
      String resetEpoch = copies.get(createResetKey(partition));
      Resumption resumption =
          Resumption.ofNewOwner(
              checkpoint, resetEpoch == null ? LogPosition.NO_EPOCH : Integer.parseInt(resetEpoch));
      result.put(partition, new Stored(resumption, legacy));
    }
    return result;
  }

  private LegacyBindings findLegacyBindings(TopicPartition partition, Map<String, String> values) {
    String prefix = topicId + " " + partition.partition() + " " + group + " ";
    return new LegacyBindings(
        values.entrySet().stream()
            .filter(entry -> entry.getKey().startsWith(prefix))
            .collect(
                toMap(entry -> entry.getKey().substring(prefix.length()), Map.Entry::getValue)));
  }

  /** Omits a partition without a leader, for which {@code listOffsets} would retry at once. */
  CompletableFuture<Map<TopicPartition, ListOffsetsResultInfo>> fetchLogEnds(
      Set<TopicPartition> partitions) {
    return admin
        .describeTopics(List.of(topic))
        .allTopicNames()
        .toCompletionStage()
        .thenCompose(
            topics ->
                admin
                    .listOffsets(
                        requireNonNull(topics.get(topic)).partitions().stream()
                            .filter(info -> info.leader() != null && !info.leader().isEmpty())
                            .map(info -> new TopicPartition(topic, info.partition()))
                            .filter(partitions::contains)
                            .collect(toMap(partition -> partition, _ -> OffsetSpec.latest())))
                    .all()
                    .toCompletionStage())
        .toCompletableFuture();
  }

  /** Stores that an error names what {@code newHistoryId} may lack, so a reset can accept it. */
  void saveLossReport(TopicPartition partition, Checkpoint checkpoint, long newHistoryId) {
    sendCopy(partition, checkpoint);
    String text = checkpoint.historyId() + " " + newHistoryId;
    KafkaCluster.await(producer.send(copyTopic.createRecord(createLossKey(partition), text)));
  }

  void saveStreamHistory(long historyId, String text) {
    KafkaCluster.await(
        producer.send(copyTopic.createRecord(createKey("history-" + historyId), text)));
  }

  @Nullable String findStreamHistory(long historyId) {
    return copyTopic.readValues().get(createKey("history-" + historyId));
  }

  /** Returns once Kafka has the copy of {@code checkpoint}. */
  void saveCopy(TopicPartition partition, Checkpoint checkpoint) {
    sentCopies.remove(partition);
    KafkaCluster.await(producer.send(createCopy(partition, checkpoint)));
  }

  /** Waits for the group's commit, but not for the copies. */
  void save(Map<TopicPartition, Checkpoint> checkpoints) {
    checkTopicId();
    checksums.checkPolicyIfDue();
    checksums.flush();
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    checkpoints.forEach(
        (partition, checkpoint) -> {
          offsets.put(partition, checkpoint.toKafkaOffset());
          sendCopy(partition, checkpoint);
        });
    commitInParts(member, group, offsets);
  }

  /** Kafka writes a commit as one batch of records, which {@code message.max.bytes} limits. */
  static void commitInParts(
      Consumer<?, ?> member, String group, Map<TopicPartition, OffsetAndMetadata> offsets) {
    Map<TopicPartition, OffsetAndMetadata> part = new HashMap<>();
    int sizeBytes = 0;
    for (Map.Entry<TopicPartition, OffsetAndMetadata> entry : offsets.entrySet()) {
      if (sizeBytes >= COMMIT_BYTES) {
        member.commitSync(part);
        part = new HashMap<>();
        sizeBytes = 0;
      }
      part.put(entry.getKey(), entry.getValue());
      sizeBytes +=
          OFFSET_OVERHEAD_BYTES
              + group.length()
              + entry.getKey().topic().length()
              + entry.getValue().metadata().length();
    }
    member.commitSync(part);
  }

  ChecksumIndex getChecksumIndex() {
    return checksums;
  }

  /** Fails if the topic has been deleted, or created again. */
  void checkTopicId() {
    checkTopicId(KafkaCluster.fetchTopicId(admin, topic).toString());
  }

  @Override
  public void close() {
    checksums.close();
    producer.close(CLOSE_TIMEOUT);
  }

  private Checkpoint parseCommit(TopicPartition partition, OffsetAndMetadata offset) {
    Checkpoint checkpoint = Checkpoint.parse(offset);
    checkTopicId(checkpoint.topicId());
    // Without an epoch, a later truncation could not be detected.
    return Checkpoint.isVersion1(offset) && offset.leaderEpoch().isEmpty()
        ? checkpoint.withPosition(new PartitionLog(kafka, partition).fetchPosition(offset.offset()))
        : checkpoint;
  }

  /** {@code resetOffset} is the group's offset that an operator has set, if it has one. */
  private Checkpoint restoreCheckpoint(
      TopicPartition partition,
      @Nullable OffsetAndMetadata resetOffset,
      long startOffset,
      Map<String, String> copies) {
    String copy = copies.get(createKey(partition.partition()));
    Checkpoint last =
        copy == null
            ? parseStart(requireNonNull(copies.get(createKey("start"))), partition)
            : parseCopy(copy);
    checkTopicId(last.topicId());
    PartitionLog log = new PartitionLog(kafka, partition);
    if (resetOffset != null) {
      saveResetEpoch(log, copies);
      Checkpoint reset =
          last.resetTo(resetOffset.offset(), log, checksums, /* isFirstStart= */ copy == null);
      if (copy == null || resetOffset.offset() > Math.max(startOffset, reset.firstOffset())) {
        return reset;
      }
      // A reset past expired records may answer only their error, so it needs its own report.
      List<TopicPartition> reporters =
          last.getOffset() < startOffset ? List.of(partition) : fetchPartitions();
      return reset.withHistoryId(findReportedHistoryId(reporters, last.historyId(), copies));
    }
    if (last.getOffset() < startOffset) {
      throw PartitionProgress.createExpiryError(group, partition, last.getOffset(), startOffset);
    }
    // Kafka can validate only the position that a consumer seeks, which the rewind replaces.
    if (Math.max(last.firstOffset(), startOffset) > 0 && !log.hasPosition(last.position())) {
      last = PartitionProgress.validateCheckpoint(group, log, checksums, last, startOffset);
    }
    // The marks and the starts decide what is a duplicate.
    return last.rewindTo(Math.clamp(last.firstOffset(), startOffset, last.getOffset()), log);
  }

  /** The next commit erases the reset, which must hold until every stream has passed its marks. */
  private void saveResetEpoch(PartitionLog log, Map<String, String> copies) {
    long logEnd =
        log.tryFetchHighWatermark()
            .orElseThrow(
                () ->
                    new PawlException(
                        ErrorCode.UNAVAILABLE,
                        "cannot read the end of Kafka partition " + log.getPartition()));
    String key = createResetKey(log.getPartition());
    String epoch = Integer.toString(LogPosition.getEpoch(logEnd));
    KafkaCluster.await(producer.send(copyTopic.createRecord(key, epoch)));
    copies.put(key, epoch);
  }

  private String createResetKey(TopicPartition partition) {
    return createKey("reset-" + partition.partition());
  }

  /** Returns the latest history that was reported to follow {@code historyId}, or else that id. */
  private long findReportedHistoryId(
      List<TopicPartition> partitions, long historyId, Map<String, String> copies) {
    String prefix = historyId + " ";
    return partitions.stream()
        .map(partition -> copies.getOrDefault(createLossKey(partition), ""))
        .filter(report -> report.startsWith(prefix))
        .mapToLong(report -> Long.parseLong(report.substring(prefix.length())))
        .max()
        .orElse(historyId);
  }

  private String createLossKey(TopicPartition partition) {
    return createKey("loss-" + partition.partition());
  }

  /** Returns the copies, after it has recorded the first start if this is it. */
  private Map<String, String> readCopies() {
    // In this order, since a member that starts at the same time records it before its commit.
    boolean hasRun = hasCommittedCheckpoint();
    Map<String, String> copies = copyTopic.readValues();
    String key = createKey("start");
    if (!copies.containsKey(key)) {
      // If the source has run, a partition without a checkpoint is unread from offset 0.
      String start = hasRun || hasCopy(copies) ? topicId : topicId + " " + fetchStartOffsets();
      KafkaCluster.await(producer.send(copyTopic.createRecord(key, start)));
      copies.put(key, start);
    }
    return copies;
  }

  private boolean hasCommittedCheckpoint() {
    return member.committed(Set.copyOf(fetchPartitions())).values().stream()
        .anyMatch(Checkpoint::isCheckpoint);
  }

  private boolean hasCopy(Map<String, String> copies) {
    return copies.keySet().stream().anyMatch(key -> key.startsWith(createKey("")));
  }

  private String fetchStartOffsets() {
    List<TopicPartition> partitions = fetchPartitions();
    Map<TopicPartition, Long> startOffsets = member.beginningOffsets(partitions);
    return partitions.stream()
        .map(partition -> requireNonNull(startOffsets.get(partition)).toString())
        .collect(joining(" "));
  }

  private List<TopicPartition> fetchPartitions() {
    return KafkaCluster.getPartitions(KafkaCluster.describeTopic(admin, topic));
  }

  /** A partition that was added after the first start begins at offset 0. */
  private static Checkpoint parseStart(String text, TopicPartition partition) {
    String[] fields = text.split(" ", -1);
    int index = partition.partition() + 1;
    long offset = index < fields.length ? Long.parseLong(fields[index]) : 0;
    return Checkpoint.createFirst(fields[0], offset);
  }

  /** Kafka does not fence a copy, so an expelled member may have written it. */
  private static Checkpoint parseCopy(String text) {
    String[] fields = text.split(" ", 2);
    return Checkpoint.parse(LogPosition.toKafkaOffset(Long.parseLong(fields[0]), fields[1]))
        .toUnfenced();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The next save repeats a copy that has failed.
  private void sendCopy(TopicPartition partition, Checkpoint checkpoint) {
    if (checkpoint.equals(sentCopies.put(partition, checkpoint))) {
      return;
    }
    producer.send(
        createCopy(partition, checkpoint),
        (_, error) -> {
          if (error != null && sentCopies.remove(partition, checkpoint)) {
            LOG.warn(
                "Source {} will copy its offset of {} later: {}",
                group,
                partition,
                error.toString());
          }
        });
  }

  private ProducerRecord<byte[], byte[]> createCopy(
      TopicPartition partition, Checkpoint checkpoint) {
    return copyTopic.createRecord(
        createKey(partition.partition()),
        checkpoint.position() + " " + checkpoint.toKafkaOffset().metadata());
  }

  private String createKey(Object suffix) {
    return group + "/" + topic + "/" + suffix;
  }

  private void checkTopicId(String otherTopicId) {
    if (!otherTopicId.equals(topicId)) {
      throw new PawlException(
          ErrorCode.SOURCE_MISMATCH,
          "the topic was recreated: '%s' has had the ids %s and %s; use another --name to read the new topic"
              .formatted(topic, topicId, otherTopicId));
    }
  }
}
