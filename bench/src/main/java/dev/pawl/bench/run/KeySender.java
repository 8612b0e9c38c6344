package dev.pawl.bench.run;

import dev.pawl.bench.measurement.TrafficRecorder;
import dev.pawl.bench.verification.SendHistory;
import dev.pawl.bench.workload.Keys;
import dev.pawl.bench.workload.Workload;
import dev.pawl.client.EphemeralSource;
import dev.pawl.client.Message;
import dev.pawl.client.Producer;
import dev.pawl.client.SendBuffer;
import dev.pawl.protocol.Failure;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and sends the messages of some keys with its own producer. One thread at a time sends.
 */
final class KeySender implements AutoCloseable {
  /** Messages are looked up together, so that their cache misses overlap. */
  private static final int CHUNK_SIZE = 64;

  private final int[] chunkIndexes = new int[CHUNK_SIZE];
  private final int[] chunkOrdinals = new int[CHUNK_SIZE];
  private final int[] chunkKeys = new int[CHUNK_SIZE];
  private final int[] chunkStreams = new int[CHUNK_SIZE];
  private final long[] chunkSendTimesNanos = new long[CHUNK_SIZE];

  private final Workload workload;
  private final SendHistory history;
  private final Producer producer;
  private final PendingSends pendingSends = new PendingSends();
  private final CompletionHandler completions;
  private final SendBuffer buffer;
  private final int[] tenantByStream;
  private final int[] streamByIndex;
  private final EphemeralSource[] sourceByStream;
  private final byte[] keyName = new byte[Keys.NAME_SIZE];
  private final byte[] payload;
  private final Message message;
  private int chunkCount;
  private int lastTag = -1;
  private long sentCount;

  KeySender(
      Workload workload,
      SendHistory history,
      BitSet unaffectedKeys,
      Tenants tenants,
      Producer producer) {
    this.workload = workload;
    this.history = history;
    this.producer = producer;
    payload = new byte[workload.getMaxPayloadSize()];
    message = Message.of(keyName, payload);
    tenantByStream = new int[workload.getStreamCount()];
    streamByIndex = new int[history.getKeyCount()];
    sourceByStream = new EphemeralSource[workload.getStreamCount()];
    var unaffectedIndexes = new BitSet();
    for (int index = 0; index < streamByIndex.length; index++) {
      int stream = workload.getStream(history.getKey(index));
      streamByIndex[index] = stream;
      unaffectedIndexes.set(index, unaffectedKeys.get(history.getKey(index)));
      if (sourceByStream[stream] == null) {
        sourceByStream[stream] = producer.createSource(tenants.getStreamId(stream));
        tenantByStream[stream] = workload.getTenant(history.getKey(index));
      }
    }
    completions = new CompletionHandler(pendingSends, history, unaffectedIndexes);
    buffer = producer.createSendBuffer(completions);
  }

  /** Sets where completions are recorded. No send may be pending. */
  void setRecorder(TrafficRecorder recorder) {
    completions.setRecorder(recorder);
  }

  /** Adds a message, which is sent no later than by the next {@link #submit}. */
  void add(int index, int ordinal, long sendTimeNanos) {
    chunkIndexes[chunkCount] = index;
    chunkOrdinals[chunkCount] = ordinal;
    chunkSendTimesNanos[chunkCount] = sendTimeNanos;
    if (++chunkCount == CHUNK_SIZE) {
      submit();
    }
  }

  /** Sends the added messages, and waits while the producer's buffer is full. */
  void submit() {
    for (int offset = 0; offset < chunkCount; offset++) {
      int index = chunkIndexes[offset];
      chunkKeys[offset] = history.getKey(index);
      chunkStreams[offset] = streamByIndex[index];
    }
    for (int offset = 0; offset < chunkCount; offset++) {
      encodeMessage(offset);
    }
    sentCount += chunkCount;
    chunkCount = 0;
    buffer.submit();
  }

  long getPendingCount() {
    return sentCount - completions.getCompletedCount();
  }

  /** Sends the added messages, and waits until every send has ended. */
  void flush() {
    submit();
    producer.flush();
  }

  /** Returns why the first message that was not acknowledged failed, or null if there is none. */
  @Nullable Failure getFirstFailure() {
    return completions.getFirstFailure();
  }

  @Override
  public void close() {
    producer.abort();
  }

  private void encodeMessage(int offset) {
    int key = chunkKeys[offset];
    Keys.writeName(key, keyName);
    int size =
        workload.writePayload(key, chunkOrdinals[offset], chunkSendTimesNanos[offset], payload);
    message.setPayload(payload, 0, size);
    lastTag = pendingSends.allocateTag(lastTag);
    PendingSends.Slab slab = pendingSends.getSlab(lastTag);
    int slot = PendingSends.getSlot(lastTag);
    slab.keyIndexes[slot] = chunkIndexes[offset];
    slab.ordinals[slot] = chunkOrdinals[offset];
    slab.tenants[slot] = tenantByStream[chunkStreams[offset]];
    slab.sendTimesNanos[slot] = chunkSendTimesNanos[offset];
    buffer.add(sourceByStream[chunkStreams[offset]], message, lastTag);
  }
}
