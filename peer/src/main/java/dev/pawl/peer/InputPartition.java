package dev.pawl.peer;

import dev.pawl.bench.verification.SendHistory;
import dev.pawl.bench.workload.KeySelector;
import dev.pawl.bench.workload.Keys;
import dev.pawl.bench.workload.Workload;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.utils.Utils;

/** The keys and messages of one input partition. One thread at a time creates its messages. */
final class InputPartition {
  private final Workload workload;
  private final int index;
  private final int[] keys;
  private final SendHistory history;
  private final KeySelector selector;
  private final byte[] keyName = new byte[Keys.NAME_SIZE];
  private final byte[] payload;
  private volatile long sentCount;

  private InputPartition(Workload workload, int index, int[] keys) {
    this.workload = workload;
    this.index = index;
    this.keys = keys;
    history = new SendHistory(keys);
    selector = workload.createKeySelector(keys);
    payload = new byte[workload.getMaxPayloadSize()];
  }

  /** Divides the keys with the hash function of Kafka's default partitioner. */
  static List<InputPartition> divideKeys(Workload workload, int partitionCount) {
    List<IntArrayList> keyLists =
        IntStream.range(0, partitionCount).mapToObj(_ -> new IntArrayList()).toList();
    byte[] name = new byte[Keys.NAME_SIZE];
    for (int key = 0; key < workload.getKeyCount(); key++) {
      Keys.writeName(key, name);
      keyLists.get(Utils.toPositive(Utils.murmur2(name)) % partitionCount).addInt(key);
    }
    return IntStream.range(0, partitionCount)
        .mapToObj(index -> new InputPartition(workload, index, keyLists.get(index).toIntArray()))
        .toList();
  }

  int getIndex() {
    return index;
  }

  int getKeyCount() {
    return keys.length;
  }

  SendHistory getHistory() {
    return history;
  }

  double getTrafficShare() {
    return selector.getTrafficShare();
  }

  long getSentCount() {
    return sentCount;
  }

  int selectKeyIndex() {
    return selector.selectIndex();
  }

  /** Returns a key's next message, whose arrays are valid until the next call. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  ProducerRecord<byte[], byte[]> createMessage(int keyIndex, long sendTimeNanos) {
    Keys.writeName(keys[keyIndex], keyName);
    workload.writePayload(keys[keyIndex], history.takeOrdinal(keyIndex), sendTimeNanos, payload);
    sentCount++;
    return new ProducerRecord<>(ZipfApplication.INPUT_TOPIC, index, keyName, payload);
  }
}
