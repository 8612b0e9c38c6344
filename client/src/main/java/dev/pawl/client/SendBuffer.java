package dev.pawl.client;

import dev.pawl.client.internal.message.SendListener;
import dev.pawl.client.internal.producer.Sender;
import dev.pawl.client.internal.producer.SequencedSend;
import dev.pawl.client.internal.producer.Source;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * Collects one thread's messages, and passes them to the producer in bulk: with one acquisition of
 * its lock and one clock reading, and with their cache misses overlapped. Each message ends as if
 * its source's {@code send} had been called. Not thread-safe.
 *
 * <p>Like a {@link java.io.BufferedWriter}, it has no timer. It submits when it is full or closed,
 * so call {@link #submit} before you wait for more input, or for {@link Producer#flush}.
 */
public final class SendBuffer implements AutoCloseable {
  /** The arguments of one send. */
  static final class Entry {
    final Message message = new Message();

    @SuppressWarnings("NullAway.Init") // Set before the entry counts.
    Source source;

    @SuppressWarnings("NullAway.Init")
    SendListener callback;

    int partition;
    long sequence;
    int checksum;
    long tag;
  }

  private static final int MAX_MESSAGE_COUNT = 64;
  private static final int TARGET_BYTES = 32 << 10;

  private final Sender sender;
  private final SendCallback callback;
  private final Entry[] entries = new Entry[MAX_MESSAGE_COUNT];
  private final WireWriter contents = new WireWriter();

  // The entries in [startIndex, endIndex) are not submitted yet.
  private int startIndex;
  private int endIndex;

  @SuppressWarnings(
      "unused") // Keeps the compiler from removing the reads of prefetchSourcePartitions.
  private long prefetchedSum;

  SendBuffer(Sender sender, SendCallback callback) {
    this.sender = sender;
    this.callback = callback;
    Arrays.setAll(entries, index -> new Entry());
  }

  /**
   * Adds a copy of a message, and first submits if the buffer is full. If that throws, adds none.
   */
  public void add(EphemeralSource source, Message message, long tag) {
    addEntry(
        source.state,
        message.getPartition(source.state.routing),
        source.state.getKnownFailureCount(),
        0,
        message,
        callback,
        tag);
  }

  /** Like {@link #add(EphemeralSource, Message, long)}, for {@link NamedSource#send}. */
  public void add(NamedSource source, long sequence, int checksum, Message message, long tag) {
    addEntry(
        source.state,
        message.getPartition(source.state.routing),
        sequence,
        checksum,
        message,
        callback,
        tag);
  }

  /** Like {@link #add(EphemeralSource, Message, long)}, for {@link SequencedSource#send}. */
  public void add(SequencedSource source, int streamId, long sequence, Message message, long tag) {
    add(source, streamId, 0, sequence, message, tag);
  }

  public void add(
      SequencedSource source,
      int streamId,
      long sequenceEpoch,
      long sequence,
      Message message,
      long tag) {
    SequencedSend send =
        source.state.createSend(streamId, sequenceEpoch, sequence, message, callback);
    addEntry(source.state, send.partition, sequence, 0, message, send, tag);
  }

  /**
   * Passes the messages to the producer in order, and waits while a source's share of its buffer is
   * full. If one message's send throws, that message is not sent, and the later ones stay here.
   */
  public void submit() {
    if (startIndex < endIndex) {
      long nowNanos = System.nanoTime();
      synchronized (sender) {
        sender.beginSubmission(nowNanos);
        prefetchSourcePartitions();
        while (startIndex < endIndex) {
          Entry entry = entries[startIndex++];
          sender.admit(
              entry.source.getSourcePartition(entry.partition),
              entry.sequence,
              entry.checksum,
              entry.message,
              entry.callback,
              entry.tag,
              /* mayBlock= */ true);
        }
      }
    }
    startIndex = 0;
    endIndex = 0;
    contents.truncate(0);
  }

  /** Submits the remaining messages. */
  @Override
  public void close() {
    submit();
  }

  private void addEntry(
      Source source,
      int partition,
      long sequence,
      int checksum,
      Message message,
      SendListener entryCallback,
      long tag) {
    if (source.sender != sender) {
      throw new IllegalArgumentException("the source belongs to another producer than this buffer");
    }
    if (endIndex == MAX_MESSAGE_COUNT || contents.getSize() >= TARGET_BYTES) {
      submit();
    }
    if (message.checkLimits() != null) {
      // It is refused without a copy.
      sender.submit(
          source, partition, sequence, checksum, message, entryCallback, tag, /* mayBlock= */ true);
      return;
    }
    Entry entry = entries[endIndex++];
    entry.message.setToCopy(message, contents);
    entry.source = source;
    entry.callback = entryCallback;
    entry.partition = partition;
    entry.sequence = sequence;
    entry.checksum = checksum;
    entry.tag = tag;
  }

  /** These reads do not depend on each other, so their cache misses overlap. */
  private void prefetchSourcePartitions() {
    long sum = 0;
    for (int index = startIndex; index < endIndex; index++) {
      sum += entries[index].source.getSourcePartition(entries[index].partition).prefetch();
    }
    prefetchedSum = sum;
  }
}
