package dev.pawl.engine.leader;

import static dev.pawl.engine.state.Prefetcher.MESSAGE_COUNT;

import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.Prefetcher;
import dev.pawl.protocol.Frames;
import dev.pawl.protocol.MessageCursor;
import org.jspecify.annotations.Nullable;

/**
 * Runs ahead of {@link Intake} in a SEND frame, and brings each message's stream, tenant and
 * modules into the CPU cache, besides what a {@link Prefetcher} brings. With thousands of tenants
 * most of them have left it since their last message.
 */
final class SendPrefetcher {
  private final Prefetcher prefetcher;
  private final StreamDirectory directory;
  private final MessageCursor message = new MessageCursor();
  private final Slice key = new Slice();
  private final int[] streamIds = new int[MESSAGE_COUNT];
  private final int[] keyOffsets = new int[MESSAGE_COUNT];
  private final int[] keyLengths = new int[MESSAGE_COUNT];
  private final @Nullable ActiveStream[] streams = new ActiveStream[MESSAGE_COUNT];

  /** Keeps the compiler from removing the reads. */
  @SuppressWarnings("unused")
  private long sink;

  SendPrefetcher(PartitionState state, StreamDirectory directory) {
    prefetcher = new Prefetcher(state);
    this.directory = directory;
  }

  void open(byte[] frame) {
    prefetcher.prefetchBytes(frame, frame.length);
    message.wrap(frame, Frames.HEADER_BYTES, frame.length);
  }

  /** Prefetches for the next {@link Prefetcher#MESSAGE_COUNT} messages of a well-formed frame. */
  void prefetchNext() {
    int count = 0;
    for (; count < MESSAGE_COUNT && message.advance(); count++) {
      streamIds[count] = message.getStreamId();
      keyOffsets[count] = message.getKeyOffset();
      keyLengths[count] = message.getKeyLength();
      prefetcher.addMark(message.getStreamId(), message.getSourceId());
    }
    for (int index = 0; index < count; index++) {
      streams[index] = directory.find(streamIds[index]);
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += touchStream(streams[index]);
    }
    sink = sum;
    for (int index = 0; index < count; index++) {
      addInstances(
          streams[index], key.wrap(message.getArray(), keyOffsets[index], keyLengths[index]));
    }
    prefetcher.prefetch();
  }

  private static long touchStream(@Nullable ActiveStream stream) {
    if (stream == null) {
      return 0;
    }
    long sum = stream.tenant().touch();
    for (ActiveModule module : stream.modules()) {
      sum += module.touch();
    }
    return sum;
  }

  private void addInstances(@Nullable ActiveStream stream, Slice instanceKey) {
    if (stream != null) {
      for (ActiveModule module : stream.modules()) {
        prefetcher.addInstance(module.getId(), instanceKey);
      }
    }
  }
}
