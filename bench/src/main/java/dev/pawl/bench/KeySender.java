package dev.pawl.bench;

import dev.pawl.bench.workload.Keys;
import dev.pawl.bench.workload.Workload;
import dev.pawl.client.EphemeralSource;
import dev.pawl.client.Message;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.Failure;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and sends the messages of some keys on its own connections, and records how each ends.
 * One thread at a time sends.
 */
final class KeySender implements AutoCloseable {
  private final Workload workload;
  private final SendHistory history;
  private final PawlClient client;
  private final Producer producer;
  private final int[] tenantByIndex;
  private final EphemeralSource[] sourceByTenant;
  private final byte[] keyName = new byte[Keys.NAME_SIZE];
  private final byte[] payload;
  private final Message message;
  private final Completions completions = new Completions();
  private long sentCount;

  /** Takes ownership of {@code client}. */
  KeySender(Workload workload, SendHistory history, Tenants tenants, PawlClient client) {
    this.workload = workload;
    this.history = history;
    this.client = client;
    producer = client.createProducer();
    payload = new byte[workload.getPayloadSize()];
    message = Message.of(keyName, payload);
    tenantByIndex = new int[history.getKeyCount()];
    sourceByTenant = new EphemeralSource[workload.getTenantCount()];
    for (int index = 0; index < tenantByIndex.length; index++) {
      int tenant = workload.getTenant(history.getKey(index));
      tenantByIndex[index] = tenant;
      if (sourceByTenant[tenant] == null) {
        sourceByTenant[tenant] = producer.createSource(tenants.getStreamId(tenant));
      }
    }
  }

  /** Sets where completions are recorded. No send may be pending. */
  void setRecorder(TrafficRecorder recorder) {
    completions.recorder = recorder;
  }

  /** Sends a message, and first waits if the producer's buffer is full. */
  void send(int index, int ordinal, long sendTimeNanos) {
    int key = history.getKey(index);
    Keys.writeName(key, keyName);
    workload.writePayload(key, ordinal, sendTimeNanos, payload);
    sentCount++;
    sourceByTenant[tenantByIndex[index]].send(
        message,
        (tag, status, failure) -> completions.onComplete(index, ordinal, tag, status, failure),
        sendTimeNanos);
  }

  long getPendingCount() {
    return sentCount - completions.count.getAcquire();
  }

  /** Waits until every send has ended. */
  void flush() {
    producer.flush();
  }

  /** Returns why the first message that was not acknowledged failed, or null if there is none. */
  @Nullable Failure getFirstFailure() {
    return completions.firstFailure;
  }

  @Override
  public void close() {
    producer.abort();
    client.close();
  }

  /** The part that the producer's thread runs. */
  private final class Completions {
    final AtomicLong count = new AtomicLong();
    volatile @Nullable TrafficRecorder recorder;
    volatile @Nullable Failure firstFailure;

    void onComplete(
        int index, int ordinal, long sendTimeNanos, SendStatus status, @Nullable Failure failure) {
      if (status == SendStatus.REJECTED) {
        history.recordRejection(index, ordinal);
      } else if (status == SendStatus.UNKNOWN) {
        history.recordUnknownOutcome();
      }
      if (!status.isAcknowledged() && firstFailure == null) {
        firstFailure = failure;
      }
      TrafficRecorder current = recorder;
      if (current != null) {
        current.recordCompletion(
            tenantByIndex[index], sendTimeNanos, status.isAcknowledged(), Timeline.getNowNanos());
      }
      count.setRelease(count.getPlain() + 1);
    }
  }
}
