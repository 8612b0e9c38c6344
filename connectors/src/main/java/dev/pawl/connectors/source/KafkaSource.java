package dev.pawl.connectors.source;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.ProducerOptions;
import dev.pawl.client.SourceGroup;
import dev.pawl.connectors.kafka.ConnectionCounter;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.position.Checkpoint;
import dev.pawl.connectors.position.DeliveryBound;
import dev.pawl.connectors.position.HistoryMonitor;
import dev.pawl.connectors.position.PartitionProgress;
import dev.pawl.connectors.position.PartitionProgress.Resumption;
import dev.pawl.connectors.position.PeriodicRequest;
import dev.pawl.connectors.position.RestartRequiredException;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.routing.StreamRouting;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a Kafka topic to Pawl exactly once, on the calling thread. The marks of named sources
 * decide what is a duplicate. The checkpoints only say where to resume, so they may lag, but never
 * pass an unacknowledged record. The consumer never chooses a position: each comes from a {@link
 * PartitionProgress}.
 */
public final class KafkaSource implements ConsumerRebalanceListener {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);
  private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(1);

  /** The shortest time between two commits, if a {@link DeliveryBound} waits for one. */
  private static final Duration MIN_COMMIT_INTERVAL = Duration.ofMillis(20);

  private static final Duration FINAL_COMMIT_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration COMMIT_RETRY_INTERVAL = Duration.ofMillis(100);

  /** After this time, a turn starts no further verification of an idle partition. */
  private static final Duration MAX_VERIFICATION_TIME = Duration.ofMillis(50);

  private static final long MAX_EXCESS_BYTES = 16 << 20;
  private static final int MAX_CONCURRENT_REQUESTS = 24;

  public record Options(
      String name, String topic, String deadLetterTopic, RecordRouter router, long bufferBytes) {}

  private final Options options;
  private final SourceContext context;
  private final KafkaCluster kafka;
  private final Consumer<byte[], byte[]> consumer;
  private final RereadConsumer rereadConsumer;
  private final CheckpointStore checkpoints;
  private final Map<TopicPartition, PartitionBuffer> buffers = new HashMap<>();

  private final ConnectionCounter connections;
  private final LogVerifier verifier;
  private final Map<TopicPartition, Integer> uncheckedEpochs = new HashMap<>();
  private PeriodicRequest<Map<TopicPartition, ListOffsetsResultInfo>> logEnds =
      new PeriodicRequest<>(this::fetchLogEnds);
  private HistoryMonitor history;
  private final CreationMonitor creations;

  /** Whether a partition has passed to another member without a commit. */
  private boolean hasLostPartition;

  private KafkaSource(
      Options options,
      SourceContext context,
      KafkaCluster kafka,
      Consumer<byte[], byte[]> consumer,
      RereadConsumer rereadConsumer,
      CheckpointStore checkpoints) {
    this.options = options;
    this.context = context;
    this.kafka = kafka;
    this.consumer = consumer;
    this.rereadConsumer = rereadConsumer;
    this.checkpoints = checkpoints;
    connections = new ConnectionCounter(consumer.metrics());
    verifier = new LogVerifier(kafka, buffers);
    creations = new CreationMonitor(context.client(), checkpoints, buffers);
    history = new HistoryMonitor(context.client());
  }

  /** Runs one member of the consumer group until {@code isStopping} returns true. */
  public static void run(
      PawlClient client, KafkaCluster kafka, Options options, BooleanSupplier isStopping) {
    // One source gets at most half of the producer's buffer.
    Producer producer =
        client.createProducer(ProducerOptions.DEFAULT.withBufferBytes(2 * options.bufferBytes()));
    try (Admin admin = kafka.createAdmin();
        DeadLetterWriter deadLetters = new DeadLetterWriter(kafka, options.deadLetterTopic());
        RereadConsumer rereadConsumer = new RereadConsumer(kafka);
        Consumer<byte[], byte[]> consumer = kafka.createGroupMember(options.name());
        CheckpointStore checkpoints =
            new CheckpointStore(kafka, admin, consumer, options, client.getClusterId())) {
      KafkaCluster.fetchTopicId(admin, options.deadLetterTopic());
      SourceContext context =
          new SourceContext(
              client,
              producer,
              deadLetters,
              options.router(),
              new StreamHistories(checkpoints, client.getClusterId()),
              new Semaphore(MAX_CONCURRENT_REQUESTS),
              new HashMap<>());
      new KafkaSource(options, context, kafka, consumer, rereadConsumer, checkpoints)
          .consumeUntil(isStopping);
    } finally {
      producer.abort();
    }
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    try {
      checkpoints
          .load(partitions)
          .forEach(
              (partition, stored) ->
                  startPartition(partition, stored.resumption(), stored.legacyBindings()));
    } catch (OffsetOutOfRangeException e) {
      // pollRecords would take this for a revoked partition's error, and never start the others.
      throw new KafkaException("cannot load the offsets of " + partitions, e);
    }
    logEnds = new PeriodicRequest<>(this::fetchLogEnds);
    // The dead letters of a new partition wait for its history id.
    history = new HistoryMonitor(context.client());
    LOG.info("Source {} was assigned {}", options.name(), partitions);
  }

  /** Commits first, or the next owner would take the retention of applied records for a loss. */
  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    hasLostPartition |= !trySaveCheckpoints(partitions);
    removePartitions(partitions);
  }

  /** The next owner reads from the committed offset, and its open fences the sends in flight. */
  @Override
  public void onPartitionsLost(Collection<TopicPartition> partitions) {
    hasLostPartition = true;
    removePartitions(partitions);
  }

  private void removePartitions(Collection<TopicPartition> partitions) {
    partitions.forEach(buffers::remove);
    partitions.forEach(rereadConsumer::remove);
  }

  private void consumeUntil(BooleanSupplier isStopping) {
    consumer.subscribe(List.of(options.topic()), this);
    long committedAtNanos = System.nanoTime();
    boolean hasCommitted = true;
    try {
      while (!isStopping.getAsBoolean()) {
        pollRecords();
        history.pollHistoryId().ifPresent(this::checkHistory);
        checkLeaderEpochs();
        creations.poll();
        forEachBuffer(this::advancePartition);
        // Each partition can exceed its share by one poll.
        if (buffers.values().stream().mapToLong(PartitionBuffer::getBufferedBytes).sum()
            >= options.bufferBytes() + MAX_EXCESS_BYTES) {
          consumer.pause(buffers.keySet());
        }
        context.deadLetters().flush();
        boolean isUrgent =
            hasCommitted
                && buffers.values().stream()
                    .anyMatch(buffer -> buffer.getProgress().getDeliveryBound().needsCommit());
        if (PartitionLog.hasElapsed(
            committedAtNanos, isUrgent ? MIN_COMMIT_INTERVAL : COMMIT_INTERVAL)) {
          hasCommitted = trySaveCheckpoints(List.of());
          committedAtNanos = System.nanoTime();
        }
      }
      saveFinalCheckpoints();
    } finally {
      buffers.clear(); // Closing the consumer revokes them, and must not commit after a failure.
    }
  }

  /** Kafka refuses a commit during a rebalance, which only further polls complete. */
  private void saveFinalCheckpoints() {
    long startNanos = System.nanoTime();
    hasLostPartition = false;
    while (!trySaveCheckpoints(buffers.keySet())) {
      consumer.pause(buffers.keySet());
      pollRecords();
      if (hasLostPartition || PartitionLog.hasElapsed(startNanos, FINAL_COMMIT_TIMEOUT)) {
        throw new PawlException(
            ErrorCode.UNAVAILABLE,
            "Kafka did not accept the final offsets of group '%s'".formatted(options.name()));
      }
      LockSupport.parkNanos(COMMIT_RETRY_INTERVAL.toNanos());
    }
  }

  private CompletableFuture<Map<TopicPartition, ListOffsetsResultInfo>> fetchLogEnds() {
    return checkpoints.fetchLogEnds(Set.copyOf(buffers.keySet()));
  }

  /** Kafka expels a member that does not poll, so each turn checks only some partitions. */
  private void checkLeaderEpochs() {
    if (uncheckedEpochs.isEmpty()) {
      logEnds
          .pollReply()
          .orElse(Map.of())
          .forEach(
              (partition, end) ->
                  end.leaderEpoch().ifPresent(epoch -> uncheckedEpochs.put(partition, epoch)));
    }
    if (uncheckedEpochs.isEmpty() || verifier.hasDuePartition()) {
      return;
    }
    long startNanos = System.nanoTime();
    forEachBuffer(
        (partition, buffer) -> {
          if (!PartitionLog.hasElapsed(startNanos, MAX_VERIFICATION_TIME)) {
            Optional.ofNullable(uncheckedEpochs.remove(partition))
                .ifPresent(buffer.getProgress()::checkLeaderEpoch);
          }
        });
    uncheckedEpochs.keySet().retainAll(buffers.keySet());
  }

  private void pollRecords() {
    try {
      ConsumerRecords<byte[], byte[]> reread = rereadConsumer.poll(buffers);
      forEachBuffer(
          (partition, buffer) -> buffer.addReread(rereadConsumer.advance(partition, reread)));
      BoundedPoll.repeatPoll(
          POLL_TIMEOUT,
          timeout -> {
            ConsumerRecords<byte[], byte[]> polled = consumer.poll(timeout);
            if (connections.hasNewConnection()) {
              buffers.values().forEach(buffer -> buffer.getProgress().onReconnection());
              buffers.keySet().forEach(verifier::addDuePartition);
            }
            Set<TopicPartition> verified =
                verifier.hasDuePartition()
                    ? verifier.verifyDuePartitions(polled.partitions())
                    : Set.of();
            forEachBuffer(
                (partition, buffer) -> {
                  PartitionProgress progress = buffer.getProgress();
                  if (verified.contains(partition) || progress.verifyIfDue(polled)) {
                    consumer.seek(
                        partition, LogPosition.toKafkaOffset(progress.getReadPosition(), ""));
                  } else {
                    buffer.addRead(progress.advance(polled));
                  }
                });
            return polled;
          });
    } catch (OffsetOutOfRangeException e) {
      // This includes LogTruncationException.
      e.partitions().forEach(partition -> restartPartition(partition, e.getMessage()));
    }
  }

  private void checkHistory(long historyId) {
    forEachBuffer((_, buffer) -> buffer.getProgress().checkHistory(historyId));
  }

  /** A restart of one partition does not end the loop, since the others' records are polled. */
  private void forEachBuffer(BiConsumer<TopicPartition, PartitionBuffer> action) {
    for (Map.Entry<TopicPartition, PartitionBuffer> entry : buffers.entrySet()) {
      try {
        action.accept(entry.getKey(), entry.getValue());
      } catch (RestartRequiredException e) {
        restartPartition(entry.getKey(), e.getMessage());
      }
    }
  }

  /** Continues as a new process would: new sources fence the sends in flight, and return marks. */
  private void restartPartition(TopicPartition partition, @Nullable String reason) {
    PartitionBuffer buffer = buffers.get(partition);
    if (buffer == null) {
      return; // The partition was revoked.
    }
    checkpoints.checkTopicId();
    PartitionProgress progress = buffer.getProgress();
    Checkpoint checkpoint = buffer.createCheckpoint(/* isClosing= */ true);
    Resumption resumption =
        progress.findResumption(
            checkpoint,
            () -> fetchLowestMark(progress, checkpoint.historyId()),
            (latest, historyId) -> {
              // With their copies stored, one more reset accepts the loss in the other partitions
              // too.
              trySaveCheckpoints(List.of());
              checkpoints.saveLossReport(partition, latest, historyId);
            });
    LOG.warn(
        "Source {} resumes {} at offset {}: {}",
        options.name(),
        partition,
        resumption.checkpoint().getOffset(),
        reason);
    context.deadLetters().flush();
    startPartition(partition, resumption, buffer.getLegacyBindings());
  }

  /** With any routing but a fixed stream, only the records say which streams have marks. */
  private OptionalLong fetchLowestMark(PartitionProgress progress, long oldHistoryId) {
    if (!(options.router() instanceof RecordRouter.Fixed(String streamName))) {
      return OptionalLong.of(Sources.NO_SEQUENCE);
    }
    Route route = Route.parse(streamName);
    try {
      int streamId = context.client().findStream(route.tenant(), route.stream()).id();
      StreamRouting routing = context.client().getStreamRouting(streamId);
      SourceGroup open =
          PawlClient.await(context.producer().openSourceGroup(streamId, progress.getSourceName()));
      if (context.streamHistories().isUnchanged(oldHistoryId, open, routing)) {
        context.streamHistories().saveHistory(progress.getLatestHistoryId(), open, routing);
        return OptionalLong.of(LogPosition.NONE);
      }
      return context.producer().openSource(streamId, progress.getSourceName()).getMarks().stream()
          .mapToLong(SourceMark::sequence)
          .min();
    } catch (PawlException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND && e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      LOG.warn("Source {} waits for stream {}: {}", options.name(), route, e.getMessage());
      return OptionalLong.empty();
    }
  }

  private void startPartition(
      TopicPartition partition, Resumption resumption, LegacyBindings legacyBindings) {
    PartitionProgress progress =
        new PartitionProgress(
            options.name(),
            new PartitionLog(kafka, partition),
            checkpoints.getChecksumIndex(),
            resumption,
            first -> checkpoints.saveCopy(partition, first));
    // An earlier owner may have delivered to a successor of a stream that this member knows.
    context.targetsByRoute().clear();
    rereadConsumer.remove(partition);
    consumer.seek(partition, LogPosition.toKafkaOffset(progress.getReadPosition(), ""));
    buffers.put(partition, new PartitionBuffer(context, progress, legacyBindings));
    verifier.addDuePartition(partition);
  }

  private void advancePartition(TopicPartition partition, PartitionBuffer buffer) {
    if (!buffer.advance(options.bufferBytes() / buffers.size())) {
      consumer.pause(List.of(partition));
    } else {
      consumer.resume(List.of(partition));
    }
  }

  /** Nothing more may be delivered for {@code closingPartitions}. */
  private boolean trySaveCheckpoints(Collection<TopicPartition> closingPartitions) {
    if (buffers.isEmpty()) {
      return true;
    }
    context.deadLetters().flush();
    Map<TopicPartition, Checkpoint> latest = new HashMap<>();
    buffers.forEach(
        (partition, buffer) ->
            latest.put(partition, buffer.createCheckpoint(closingPartitions.contains(partition))));
    try {
      checkpoints.save(latest);
      buffers.forEach(
          (partition, buffer) ->
              buffer
                  .getProgress()
                  .getDeliveryBound()
                  .onCommitted(requireNonNull(latest.get(partition)).delivery().bound()));
      return true;
    } catch (CommitFailedException | RebalanceInProgressException | RetriableException e) {
      LOG.warn("Source {} will commit its offsets later: {}", options.name(), e.toString());
      return false;
    }
  }
}
