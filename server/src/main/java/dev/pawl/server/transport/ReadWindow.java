package dev.pawl.server.transport;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the bytes of one connection that wait in the queues of the event loops. After each segment
 * of input it sends a barrier task through every loop; when all loops have run it, they have also
 * taken every frame of that segment. The connection's I/O thread calls it.
 */
final class ReadWindow {
  private static final int SEGMENT_BYTES = 1 << 20;

  /** What a queued frame costs besides its bytes, so that small frames are bounded too. */
  private static final int FRAME_OVERHEAD_BYTES = 256;

  private final int maxSegmentCount;
  private final List<? extends Executor> loops;
  private final Executor ioThread;
  private final Runnable onChange;
  private int segmentBytes;
  private int pendingSegmentCount;

  /**
   * Creates a window of {@code maxBytes} that runs {@code onChange} whenever {@link #isOpen} may
   * have changed.
   */
  ReadWindow(long maxBytes, List<? extends Executor> loops, Executor ioThread, Runnable onChange) {
    maxSegmentCount = Math.toIntExact(maxBytes / SEGMENT_BYTES);
    this.loops = loops;
    this.ioThread = ioThread;
    this.onChange = onChange;
  }

  boolean isOpen() {
    return pendingSegmentCount < maxSegmentCount;
  }

  void onFrameSubmitted(int frameBytes) {
    segmentBytes += frameBytes + FRAME_OVERHEAD_BYTES;
    int segmentCount = segmentBytes / SEGMENT_BYTES;
    if (segmentCount == 0) {
      return;
    }
    segmentBytes %= SEGMENT_BYTES;
    addPendingSegments(segmentCount);
    AtomicInteger remainingLoopCount = new AtomicInteger(loops.size());
    Runnable barrier =
        () -> {
          if (remainingLoopCount.decrementAndGet() == 0) {
            ioThread.execute(() -> addPendingSegments(-segmentCount));
          }
        };
    loops.forEach(loop -> loop.execute(barrier));
  }

  private void addPendingSegments(int count) {
    pendingSegmentCount += count;
    onChange.run();
  }
}
