package dev.pawl.storage.wal.writer;

import dev.pawl.protocol.time.Clock;
import dev.pawl.storage.disk.BackgroundTasks;
import dev.pawl.storage.disk.DiskContention;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.StorageContext;
import dev.pawl.storage.disk.Threads;
import dev.pawl.storage.wal.segments.FrameBuffer;
import dev.pawl.storage.wal.segments.WalDirectory;
import dev.pawl.storage.wal.segments.WalMetrics;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Writes and syncs several frames at a time, and confirms them in order. Only the writer thread
 * calls it. A callback runs on any of the WAL's threads, and must not block.
 */
final class FramePipeline implements AutoCloseable {
  /** Bounds the memory too: there is one buffer per frame in flight, and one being filled. */
  private static final int MAX_IN_FLIGHT_COUNT = 8;

  /** The finished {@code blocks} of {@code buffer}, and their destination. */
  record Frame(FrameBuffer buffer, ByteBuffer blocks, Path path, int offset) {}

  private static final class Write {
    final long startNanos;
    final FrameBuffer buffer;
    final List<Runnable> callbacks = new ArrayList<>();
    boolean isSynced;

    Write(long startNanos, FrameBuffer buffer) {
      this.startNanos = startNanos;
      this.buffer = buffer;
    }
  }

  private final WalDirectory directory;
  private final ActiveSegmentFile activeFile;
  private final WalMetrics metrics;
  private final Clock clock;
  private final DiskContention contention;
  private final BackgroundTasks tasks;
  private final Threads.Pool threads;
  private final Threads.Signal confirmations;

  // Guarded by this.
  private final Deque<Write> unconfirmedWrites = new ArrayDeque<>();
  private final Deque<FrameBuffer> freeBuffers = new ArrayDeque<>();

  FramePipeline(
      WalDirectory directory,
      ActiveSegmentFile activeFile,
      WalMetrics metrics,
      StorageContext context) {
    this.activeFile = activeFile;
    this.directory = directory;
    this.metrics = metrics;
    clock = context.clock();
    contention = context.contention();
    tasks = context.tasks();
    threads = context.threads().createPool("wal-syncer", MAX_IN_FLIGHT_COUNT);
    confirmations = context.threads().createSignal();
  }

  /** Returns an empty buffer, which {@link #submit} takes back. */
  synchronized FrameBuffer acquireBuffer() {
    return freeBuffers.isEmpty()
        ? new FrameBuffer(directory.files()::allocateBuffer)
        : freeBuffers.removeLast();
  }

  /**
   * Starts to write {@code frame}, once there is room in the pipeline. The calling thread writes a
   * small frame itself, which saves a wake-up and lets the next frame grow meanwhile. So writes
   * overlap only while the disk's bandwidth is the limit.
   */
  void submit(Frame frame) throws IOException {
    // A saturated disk divides its bandwidth in proportion to the bytes in flight.
    awaitInFlightCount(contention.isFlushOverdue() ? 0 : MAX_IN_FLIGHT_COUNT - 1);
    Write write = new Write(clock.getMonotonicNanos(), frame.buffer);
    synchronized (this) {
      unconfirmedWrites.add(write);
      metrics.setPendingSince(unconfirmedWrites.getFirst().startNanos);
    }
    if (frame.blocks.limit() < directory.files().getLargeWriteBytes()) {
      writeAndSync(frame, write);
    } else {
      threads.execute(() -> tasks.run(() -> writeAndSync(frame, write)));
    }
  }

  /** Runs {@code callback}, in call order, once all frames submitted so far are durable. */
  synchronized void runWhenDurable(Runnable callback) {
    if (unconfirmedWrites.isEmpty()) {
      callback.run();
    } else {
      unconfirmedWrites.getLast().callbacks.add(callback);
    }
  }

  synchronized int getInFlightCount() {
    return unconfirmedWrites.size();
  }

  /** Waits until at most {@code maxCount} frames are unconfirmed. */
  void awaitInFlightCount(int maxCount) throws IOException {
    tasks.waitUntil(() -> getInFlightCount() <= maxCount, confirmations);
  }

  @Override
  public void close() {
    threads.close();
  }

  /**
   * Linux reports a failed write-back once per open file. With a shared handle, one frame's sync
   * could consume the error of another's pages, whose own sync would then succeed.
   */
  private void writeAndSync(Frame frame, Write write) throws IOException {
    try (FileHandle file = activeFile.openFile(frame.path)) {
      file.write(frame.blocks, frame.offset);
      file.sync();
    }
    metrics.addWrittenBytes(frame.blocks.limit());
    onSynced(write);
  }

  private synchronized void onSynced(Write write) {
    write.isSynced = true;
    while (!unconfirmedWrites.isEmpty() && unconfirmedWrites.getFirst().isSynced) {
      Write confirmed = unconfirmedWrites.removeFirst();
      freeBuffers.add(confirmed.buffer);
      long latencyNanos = clock.getMonotonicNanos() - confirmed.startNanos;
      metrics.recordCommit(latencyNanos);
      contention.recordCommit(latencyNanos);
      confirmed.callbacks.forEach(Runnable::run);
    }
    if (unconfirmedWrites.isEmpty()) {
      metrics.clearPending();
    } else {
      metrics.setPendingSince(unconfirmedWrites.getFirst().startNanos);
    }
    confirmations.raise();
  }
}
