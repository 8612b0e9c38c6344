package dev.pawl.connectors.position;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.pawl.connectors.kafka.CompactedTopic;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.Sha256;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * Stores a {@link ChecksumIndex} in a compacted topic, which Kafka limits to one entry for each
 * key. It creates and writes that topic only while the input topic is compacted. The source's
 * thread calls it.
 *
 * <pre>
 * key:   16 bytes of the SHA-256 of the group, the topic's id, the partition and the record's key
 * value: | writer id: 8 bytes | position: 8 bytes | checksum: 4 bytes |
 *
 * key:   | writer id: 8 bytes |
 * value: | agreed end: 8 bytes |
 * </pre>
 */
public final class ChecksumTopic implements ChecksumIndex, AutoCloseable {
  private static final int KEY_BYTES = 16;
  private static final int MAX_FOUND_ENTRY_COUNT = 1024;
  private static final Duration POLICY_CHECK_INTERVAL = Duration.ofSeconds(5);

  private final KafkaCluster kafka;
  private final Admin admin;
  private final String name;
  private final String inputTopic;
  private final byte[] keyPrefix;
  private final int replicaCount;
  private final MessageDigest digest = Sha256.createDigest();
  private final AtomicReference<@Nullable Exception> firstError = new AtomicReference<>();
  private @Nullable Producer<byte[], byte[]> producer;
  private int partitionCount;
  private boolean isInputCompacted;
  private long policyCheckedAtNanos;

  /** {@code keyPrefix} separates the sources and input topics that share the topic {@code name}. */
  public ChecksumTopic(
      KafkaCluster kafka,
      Admin admin,
      String name,
      String inputTopic,
      String keyPrefix,
      int replicaCount) {
    this.kafka = kafka;
    this.admin = admin;
    this.name = name;
    this.inputTopic = inputTopic;
    this.keyPrefix = keyPrefix.getBytes(UTF_8);
    this.replicaCount = replicaCount;
    checkPolicy();
  }

  @Override
  public void addRecord(long writerId, ConsumerRecord<byte[], byte[]> record) {
    if (!isInputCompacted) {
      return;
    }
    Entry entry = Entry.of(writerId, record);
    byte[] value =
        ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
            .putLong(writerId)
            .putLong(entry.position())
            .putInt((int) entry.checksum())
            .array();
    sendValue(record.partition(), hashKey(record), value);
  }

  @Override
  public void addAgreedEnd(long writerId, int partition, long position) {
    sendValue(partition, encodeLong(writerId), encodeLong(position));
  }

  @Override
  public List<Entry> findEntries(ConsumerRecord<byte[], byte[]> record) {
    return findValues(record.partition(), hashKey(record)).stream()
        .map(it -> new Entry(it.getLong(), it.getLong(), Integer.toUnsignedLong(it.getInt())))
        .toList();
  }

  @Override
  public long findAgreedEnd(long writerId, int partition) {
    return findValues(partition, encodeLong(writerId)).stream()
        .mapToLong(ByteBuffer::getLong)
        .max()
        .orElse(0);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // flush() throws the error.
  private void sendValue(int inputPartition, byte[] key, byte[] value) {
    if (producer != null) {
      producer.send(
          new ProducerRecord<>(name, inputPartition % partitionCount, key, value),
          (_, error) -> firstError.compareAndSet(null, error));
    }
  }

  private Deque<ByteBuffer> findValues(int inputPartition, byte[] key) {
    flush();
    Deque<ByteBuffer> values = new ArrayDeque<>();
    KafkaCluster.findTopic(admin, name)
        .map(topic -> new TopicPartition(name, inputPartition % topic.partitions().size()))
        .ifPresent(
            partition ->
                new CompactedTopic(kafka, partition)
                    .readRecords(
                        stored -> {
                          if (Arrays.equals(stored.key(), key)) {
                            values.addLast(ByteBuffer.wrap(stored.value()));
                          }
                          if (values.size() > MAX_FOUND_ENTRY_COUNT) {
                            values.removeFirst();
                          }
                        }));
    return values;
  }

  /** Returns once Kafka has every entry. Call it before the samples that count them are stored. */
  public void flush() {
    if (producer != null) {
      producer.flush();
    }
    Exception error = firstError.get();
    if (error != null) {
      throw new KafkaException("cannot write to Kafka topic '" + name + "'", error);
    }
  }

  /** Follows a change of the input topic's {@code cleanup.policy}. */
  public void checkPolicyIfDue() {
    if (PartitionLog.hasElapsed(policyCheckedAtNanos, POLICY_CHECK_INTERVAL)) {
      checkPolicy();
    }
  }

  @Override
  public void close() {
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
  }

  private void checkPolicy() {
    try {
      isInputCompacted =
          KafkaCluster.fetchCleanupPolicy(admin, inputTopic)
              .contains(TopicConfig.CLEANUP_POLICY_COMPACT);
    } catch (AuthorizationException _) {
      isInputCompacted = false;
    }
    if (isInputCompacted && producer == null) {
      CompactedTopic topic = new CompactedTopic(kafka, name);
      int inputPartitionCount = KafkaCluster.describeTopic(admin, inputTopic).partitions().size();
      partitionCount =
          topic.createIfMissing(
              admin, inputPartitionCount, replicaCount, /* minInSyncReplicaCount= */ 1);
      producer = topic.createProducer();
    }
    policyCheckedAtNanos = System.nanoTime();
  }

  private byte[] hashKey(ConsumerRecord<byte[], byte[]> record) {
    digest.update(keyPrefix);
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(record.partition()).array());
    return Arrays.copyOf(digest.digest(requireNonNullElse(record.key(), Bytes.EMPTY)), KEY_BYTES);
  }

  private static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }
}
