package dev.pawl.engine.intake;

import static dev.pawl.engine.state.Prefetcher.MESSAGE_COUNT;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.Prefetcher;
import dev.pawl.engine.state.instances.InstanceCache;
import dev.pawl.protocol.frames.MessageCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Messages that have arrived and will run together, so that their cache misses overlap. A chunk
 * spans frames, because a producer that sends to every partition has few messages for each.
 *
 * <p>Besides what a {@link Prefetcher} reads, it reads each message's stream, tenant and modules.
 * With thousands of tenants, most of those have left the CPU cache since their last message.
 */
final class MessageChunk {
  /** Larger messages gain nothing from waiting for others. */
  private static final int FULL_BYTES = 64 << 10;

  private final Prefetcher prefetcher;
  private final InstanceCache instances;
  private final StreamDirectory directory;
  private final Slice key = new Slice();
  private final List<SendBatch> batches = new ArrayList<>();
  private final List<byte[]> frames = new ArrayList<>();
  private final int[] frameIndexes = new int[MESSAGE_COUNT];
  private final int[] ordinals = new int[MESSAGE_COUNT];
  private final int[] offsets = new int[MESSAGE_COUNT];
  private final int[] streamIds = new int[MESSAGE_COUNT];
  private final long[] keyHashes = new long[MESSAGE_COUNT];
  private final boolean[] successorFlags = new boolean[MESSAGE_COUNT];
  private int count;
  private int sizeBytes;
  private long lastSourceId;

  /** Keeps the compiler from removing the reads. */
  @SuppressWarnings("unused")
  private long sink;

  MessageChunk(Prefetcher prefetcher, InstanceCache instances, StreamDirectory directory) {
    this.prefetcher = prefetcher;
    this.instances = instances;
    this.directory = directory;
  }

  /** Adds the message with {@code ordinal} in the frame of {@code batch}. */
  void add(SendBatch batch, int ordinal, MessageCursor message, Deduplicator deduplicator) {
    if (ordinal == 0 || count == 0) {
      batches.add(batch);
      frames.add(message.getArray());
    }
    frameIndexes[count] = frames.size() - 1;
    ordinals[count] = ordinal;
    offsets[count] = message.getStart();
    streamIds[count] = message.getStreamId();
    key.wrap(message.getArray(), message.getKeyOffset(), message.getKeyLength());
    keyHashes[count] = instances.computeKeyHash(key);
    successorFlags[count] =
        ordinal > 0
            && count > 0
            && message.isNextOfSource(offsets[count - 1])
            && MessageLimits.check(message, key) == null;
    if (!successorFlags[count]
        && (message.isSequenced()
            || startsStream(count)
            || message.getSourceId() != lastSourceId)) {
      lastSourceId = message.getSourceId();
      deduplicator.prefetch(prefetcher, message);
    }
    sizeBytes += message.getEnd() - message.getStart();
    count++;
  }

  /**
   * Returns whether there is a valid message at {@code index} that follows the one before it both
   * in their frame and in their source. If that one was applied, so may this one be.
   */
  boolean isSuccessor(int index) {
    return index < count && successorFlags[index];
  }

  private boolean startsStream(int index) {
    return index == 0 || streamIds[index] != streamIds[index - 1];
  }

  boolean isFull() {
    return count == MESSAGE_COUNT || sizeBytes >= FULL_BYTES;
  }

  int getCount() {
    return count;
  }

  /** Returns each message's stream, or null if there is none, after prefetching for all. */
  @Nullable ActiveStream[] resolveStreams() {
    // A new array takes references without a fence.
    @Nullable ActiveStream[] streams = new ActiveStream[count];
    for (int index = 0; index < count; index++) {
      streams[index] = startsStream(index) ? directory.find(streamIds[index]) : streams[index - 1];
    }
    long sum = 0;
    for (int depth = 0; depth < ActiveStream.TOUCH_DEPTH; depth++) {
      for (int index = 0; index < count; index++) {
        ActiveStream stream = streams[index];
        sum += stream == null || !startsStream(index) ? 0 : stream.touch(depth);
      }
    }
    sink = sum;
    for (int index = 0; index < count; index++) {
      addInstances(streams[index], keyHashes[index]);
    }
    prefetcher.prefetch();
    return streams;
  }

  private void addInstances(@Nullable ActiveStream stream, long keyHash) {
    if (stream != null) {
      for (ActiveModule module : stream.modules()) {
        prefetcher.addInstance(keyHash, module.getId());
      }
    }
  }

  /** Positions {@code message} before the message at {@code index}. */
  void openMessage(int index, MessageCursor message) {
    byte[] frame = frames.get(frameIndexes[index]);
    message.wrap(frame, offsets[index], frame.length);
  }

  SendBatch getBatch(int index) {
    return batches.get(frameIndexes[index]);
  }

  int getOrdinal(int index) {
    return ordinals[index];
  }

  long getKeyHash(int index) {
    return keyHashes[index];
  }

  void clear() {
    batches.clear();
    frames.clear();
    key.clear();
    count = 0;
    sizeBytes = 0;
  }
}
