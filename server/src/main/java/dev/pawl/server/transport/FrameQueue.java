package dev.pawl.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jctools.queues.MpscLinkedQueue;

/**
 * The frames that wait for one connection, in the layout of {@link FrameReader}. Any thread adds
 * frames; the connection's I/O thread packs all that are waiting into large buffers, so frames from
 * many loops share a system call and a TLS record.
 */
final class FrameQueue {
  private static final int NO_LOOP_INDEX = -1;
  private static final int MAX_BUFFER_BYTES = 256 << 10;
  private static final int MAX_HEADER_BYTES = FrameReader.PEER_HEADER_BYTES;

  private record QueuedFrame(int loopIndex, long clusterId, byte[] frame) {}

  private final Queue<QueuedFrame> frames = new MpscLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean isNotificationPending = new AtomicBoolean();
  private final Executor ioThread;
  private final Runnable notification;

  /** Creates a queue that runs {@code onFramesAdded} on {@code ioThread}, once per burst. */
  FrameQueue(Executor ioThread, Runnable onFramesAdded) {
    this.ioThread = ioThread;
    notification =
        () -> {
          isNotificationPending.set(false);
          onFramesAdded.run();
        };
  }

  void addClientFrame(byte[] frame) {
    addPeerFrame(NO_LOOP_INDEX, 0, frame);
  }

  void addPeerFrame(int loopIndex, long clusterId, byte[] frame) {
    queuedBytes.addAndGet(MAX_HEADER_BYTES + frame.length);
    frames.add(new QueuedFrame(loopIndex, clusterId, frame));
    if (!isNotificationPending.getAndSet(true)) {
      ioThread.execute(notification);
    }
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  /** Moves frames to {@code channel} while it is writable. */
  void writeTo(Channel channel) {
    while (channel.isWritable() && frames.peek() != null) {
      var _ = channel.write(packBuffer(channel), channel.voidPromise());
    }
    channel.flush();
  }

  void clear() {
    while (frames.peek() != null) {
      removeFirst();
    }
  }

  private ByteBuf packBuffer(Channel channel) {
    QueuedFrame next = frames.element();
    int capacity =
        Math.max(
            MAX_HEADER_BYTES + next.frame.length,
            (int) Math.min(queuedBytes.get(), MAX_BUFFER_BYTES));
    ByteBuf buffer = channel.alloc().ioBuffer(capacity);
    while (next != null && MAX_HEADER_BYTES + next.frame.length <= buffer.writableBytes()) {
      buffer.writeIntLE(next.frame.length);
      if (next.loopIndex != NO_LOOP_INDEX) {
        buffer.writeByte(next.loopIndex).writeLongLE(next.clusterId);
      }
      buffer.writeBytes(next.frame);
      removeFirst();
      next = frames.peek();
    }
    return buffer;
  }

  private void removeFirst() {
    queuedBytes.addAndGet(-(MAX_HEADER_BYTES + frames.remove().frame.length));
  }
}
