package dev.pawl.connectors.sink;

import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.Cursor;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Shard;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.wire.Bytes;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a subscription's outputs to a Kafka topic exactly once, on the calling thread. Each
 * transaction holds outputs, the cursor after them, and the {@link LastRecords}. The subscription
 * only releases retained outputs, so it may lag that cursor, but never passes it.
 *
 * <p>At the start and after each election or reconnection, the sink verifies the last records, and
 * reads on from the committed cursor. It skips the {@link WrittenOutputs}.
 */
public final class KafkaSink {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSink.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  /** A commit takes several round trips, so a transaction goes on while outputs keep arriving. */
  private static final Duration MAX_TRANSACTION_TIME = Duration.ofMillis(200);

  private static final Duration TRANSACTION_POLL_TIMEOUT = Duration.ofMillis(2);

  /** The longest time between two transactions, unless the brokers need a shorter one. */
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(10);

  private static final String ID_EXPIRATION_CONFIG = "transactional.id.expiration.ms";

  public record Options(
      String name,
      String topic,
      int streamId,
      String subscription,
      Shard shard,
      Set<String> acceptedLosses) {
    String getTransactionalId() {
      return "pawl-sink-" + name;
    }
  }

  private final Options options;
  private final SinkRegistration registration;
  private final CursorTopic cursorTopic;
  private final OutputTopic outputTopic;
  private final Producer<byte[], byte[]> producer;
  private @Nullable Cursor committedCursor;
  private LastRecords committedRecords;
  private List<Long> committedEndOffsets;
  private WrittenOutputs writtenOutputs = new WrittenOutputs();
  private Set<Integer> truncatedPartitions = Set.of();
  private long committedAtNanos;

  private KafkaSink(
      Options options,
      SinkRegistration registration,
      CursorTopic cursorTopic,
      OutputTopic outputTopic,
      Producer<byte[], byte[]> producer) {
    this.options = options;
    this.registration = registration;
    this.cursorTopic = cursorTopic;
    this.outputTopic = outputTopic;
    this.producer = producer;
    repeatUnmarkedAborts(List.of(cursorTopic.getPartition()), LastRecords.NONE);
    CursorTopic.Progress progress = cursorTopic.readProgress();
    committedCursor = progress.cursor();
    committedRecords = progress.lastRecords();
    committedEndOffsets = progress.endOffsets();
    outputTopic.setKeyPartitionCount(progress.keyPartitionCount());
    if (committedCursor == null && registration.checkLossOfAllCursors()) {
      // The topic may still have outputs that the subscription has not released.
      committedRecords = outputTopic.verify(LastRecords.NONE, Set.of(), Set.of());
      committedEndOffsets = Collections.nCopies(outputTopic.getEnds().size(), 0L);
    }
  }

  /** Runs until {@code isStopping} returns true. */
  public static void run(
      PawlClient client, KafkaCluster kafka, Options options, BooleanSupplier isStopping) {
    Producer<byte[], byte[]> producer =
        kafka.createProducer(
            Map.of(ProducerConfig.TRANSACTIONAL_ID_CONFIG, options.getTransactionalId()));
    try (Admin admin = kafka.createAdmin();
        OutputTopic outputTopic = new OutputTopic(kafka, options.topic(), options.name())) {
      CursorTopic cursorTopic = new CursorTopic(kafka, options.name());
      cursorTopic.createIfMissing(admin, options.topic());
      // This fences an earlier sink of the same name, and ends its open transaction.
      producer.initTransactions();
      new KafkaSink(
              options, new SinkRegistration(client, options), cursorTopic, outputTopic, producer)
          .copyUntil(client, fetchMaxIdleTime(admin), isStopping);
    } finally {
      // After a failed send, close() without a timeout blocks. The next run, or the broker's
      // transaction timeout, aborts the open transaction.
      producer.close(Duration.ZERO);
    }
  }

  /** Kafka forgets an idle transactional id, and a new one would fence this sink's successor. */
  private static Duration fetchMaxIdleTime(Admin admin) {
    try {
      Node broker = KafkaCluster.await(admin.describeCluster().controller());
      if (broker == null) {
        return MAX_IDLE_TIME;
      }
      ConfigResource resource = new ConfigResource(ConfigResource.Type.BROKER, broker.idString());
      Config config =
          KafkaCluster.await(admin.describeConfigs(List.of(resource)).all()).get(resource);
      ConfigEntry entry = config == null ? null : config.get(ID_EXPIRATION_CONFIG);
      return entry == null || entry.value() == null
          ? MAX_IDLE_TIME
          : Duration.ofMillis(
              Math.min(MAX_IDLE_TIME.toMillis(), Long.parseLong(entry.value()) / 4));
    } catch (ApiException _) {
      return MAX_IDLE_TIME; // The sink needs no right to describe brokers.
    }
  }

  private void copyUntil(PawlClient client, Duration maxIdleTime, BooleanSupplier isStopping) {
    LOG.info("Sink {} is writing to topic {}", options.name(), options.topic());
    while (true) {
      recoverProgress();
      ConsumerOptions consumerOptions =
          ConsumerOptions.of(options.streamId())
              .withSubscription(options.subscription())
              .withShard(options.shard())
              .withCursor(committedCursor);
      try (OutputConsumer consumer = client.createConsumer(consumerOptions)) {
        if (committedCursor != null && isCursorLossAccepted()) {
          // The subscription is then at the later of the two cursors in each partition.
          PawlClient.await(consumer.commitAsync(committedCursor));
          committedCursor = null;
        } else if (copyWhileVerified(consumer, maxIdleTime, isStopping)) {
          if (committedCursor != null) {
            // A sink under another name, as after a change of the shards, then repeats no output.
            PawlClient.await(consumer.commitAsync(committedCursor));
          }
          return;
        }
      } catch (PawlException e) {
        boolean isOtherScope = e.getCode() == ErrorCode.INVALID_ARGUMENT && committedCursor != null;
        throw isOtherScope || e.getCode() == ErrorCode.CURSOR_EXPIRED ? addRemedy(e) : e;
      }
    }
  }

  /** Compares the topic with the committed progress, of which it may have less or more. */
  private void recoverProgress() {
    LastRecords verified =
        outputTopic.verify(committedRecords, options.acceptedLosses(), truncatedPartitions);
    truncatedPartitions = Set.of();
    repeatUnmarkedAborts(outputTopic.getPartitions(), verified);
    boolean isSameTopic = verified.topicId().equals(committedRecords.topicId());
    if (!isSameTopic) {
      outputTopic.setKeyPartitionCount(outputTopic.getEnds().size());
    } else if (outputTopic.getKeyPartitionCount() == 0) {
      recoverKeyPartitionCount();
    }
    writtenOutputs = new WrittenOutputs();
    Map<Integer, LastRecords.Entry> entriesByPartition = new HashMap<>();
    if (!committedEndOffsets.isEmpty() && isSameTopic) {
      outputTopic.readOwnRecords(
          committedEndOffsets,
          entry -> {
            writtenOutputs.addIfAfter(entry.outputId(), committedCursor);
            entriesByPartition.put(entry.partition(), entry);
          });
    }
    // The end offsets must be stored before an output is written after them.
    producer.beginTransaction();
    commitProgress(committedCursor, verified.withEntries(entriesByPartition.values()));
  }

  /** The sink has written to the topic, but its cursor topic has no partition count. */
  private void recoverKeyPartitionCount() {
    Integer count = outputTopic.inferKeyPartitionCount();
    if (count == null) {
      count = outputTopic.getEnds().size();
      LOG.warn(
          "No partition count explains the records of sink {}, so its keys may move: it uses all {}",
          options.name(),
          count);
    }
    outputTopic.setKeyPartitionCount(count);
  }

  /**
   * A marker ends all of a producer's open records in its partition, so aborting one more record
   * replaces a lost marker. Unlike an admin client's abort, that is refused if this sink is fenced.
   */
  private void repeatUnmarkedAborts(List<TopicPartition> partitions, LastRecords committed) {
    for (TopicPartition partition :
        outputTopic.findUnmarkedAborts(options.getTransactionalId(), partitions, committed)) {
      LOG.warn("Sink {} repeats an abort whose marker {} has lost", options.name(), partition);
      producer.beginTransaction();
      KafkaCluster.await(
          producer.send(
              new ProducerRecord<>(
                  partition.topic(), partition.partition(), Bytes.EMPTY, Bytes.EMPTY)));
      producer.abortTransaction();
    }
  }

  /** Returns true when the sink may stop, and false if the topic must be verified again. */
  private boolean copyWhileVerified(
      OutputConsumer consumer, Duration maxIdleTime, BooleanSupplier isStopping) {
    if (committedCursor == null) {
      // If Kafka loses every later cursor, only this one shows that Pawl has released outputs.
      consumer.checkStart();
      Cursor startCursor = consumer.getCursorFromCommitted();
      producer.beginTransaction();
      commitProgress(startCursor, committedRecords);
    }
    registration.register();
    CompletableFuture<Done> subscriptionCommit = CompletableFuture.completedFuture(new Done());
    while (!isStopping.getAsBoolean() || !writtenOutputs.isEmpty()) {
      List<Output> outputs = consumer.poll(POLL_TIMEOUT);
      boolean isIdle = outputs.isEmpty() && writtenOutputs.isEmpty();
      if (isIdle ? !outputTopic.tryAdvanceEnds() : !tryCommit(outputs, consumer)) {
        return false;
      } else if (PartitionLog.hasElapsed(committedAtNanos, maxIdleTime)) {
        producer.beginTransaction();
        commitProgress(committedCursor, committedRecords);
      }
      if (committedCursor != null && subscriptionCommit.isDone()) {
        subscriptionCommit =
            consumer.commitAsync(committedCursor).whenComplete((_, error) -> logCommitError(error));
      }
    }
    return true;
  }

  /**
   * Writes {@code firstOutputs} and those that follow at once. Returns false, with the transaction
   * aborted, if the topic must be verified again.
   */
  private boolean tryCommit(List<Output> firstOutputs, OutputConsumer consumer) {
    long deadlineNanos = System.nanoTime() + MAX_TRANSACTION_TIME.toNanos();
    SinkTransaction transaction = new SinkTransaction(producer, outputTopic, committedRecords);
    List<Output> outputs = firstOutputs;
    while (!outputs.isEmpty()) {
      outputs.stream()
          .filter(output -> !writtenOutputs.contains(output))
          .forEach(transaction::write);
      outputs =
          System.nanoTime() - deadlineNanos < 0
              ? consumer.poll(TRANSACTION_POLL_TIMEOUT)
              : List.of();
    }
    List<LastRecords.Entry> entries = transaction.flush();
    if (entries == null) {
      truncatedPartitions = transaction.getTruncatedPartitions();
      producer.abortTransaction();
      return false;
    }
    Cursor cursor = consumer.getCursorFromCommitted();
    writtenOutputs.removePassed(cursor);
    commitProgress(cursor, committedRecords.withEntries(entries));
    return true;
  }

  private void commitProgress(@Nullable Cursor cursor, LastRecords lastRecords) {
    List<Long> endOffsets =
        writtenOutputs.isEmpty()
            ? outputTopic.getEnds().stream().map(OutputTopic.LogEnd::offset).toList()
            : committedEndOffsets;
    commitRecords(
        producer,
        cursorTopic.createRecords(
            new CursorTopic.Progress(
                cursor, lastRecords, endOffsets, outputTopic.getKeyPartitionCount())));
    committedAtNanos = System.nanoTime();
    committedCursor = cursor;
    committedRecords = lastRecords;
    committedEndOffsets = endOffsets;
  }

  /**
   * Commits the open transaction with {@code records}. Kafka's producer can end a transaction
   * without the records that were sent just before the commit, so they are flushed first.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public // commitTransaction throws if any send failed.
  static void commitRecords(
      Producer<byte[], byte[]> producer, List<ProducerRecord<byte[], byte[]>> records) {
    records.forEach(producer::send);
    producer.flush();
    producer.commitTransaction();
  }

  private boolean isCursorLossAccepted() {
    return !writtenOutputs.isEmpty() && options.acceptedLosses().contains(getCursorLossId());
  }

  /** The end offsets do not change until the cursor has passed all {@link WrittenOutputs}. */
  private String getCursorLossId() {
    return "cursor:" + committedEndOffsets.stream().mapToLong(Long::longValue).sum();
  }

  private PawlException addRemedy(PawlException cursorError) {
    if (cursorError.getCode() == ErrorCode.CURSOR_EXPIRED
        && !writtenOutputs.isEmpty()
        && !isCursorLossAccepted()) {
      return new PawlException(
          ErrorCode.CURSOR_EXPIRED,
          ("Kafka has lost the latest cursor of sink '%s', so it cannot verify that topic '%s' has"
                  + " the outputs that Pawl has released (%s); start the sink with"
                  + " --accept-data-loss=%s to go on without repeating any")
              .formatted(
                  options.name(), options.topic(), cursorError.getMessage(), getCursorLossId()));
    }
    return new PawlException(
        cursorError.getCode(),
        "sink '%s' cannot continue from its cursor: %s; use another --name to go on from the committed cursor of subscription '%s'"
            .formatted(options.name(), cursorError.getMessage(), options.subscription()));
  }

  private void logCommitError(@Nullable Throwable error) {
    if (error != null) {
      LOG.warn("Sink {} will commit its subscription later: {}", options.name(), error.toString());
    }
  }
}
