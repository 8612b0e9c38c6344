package dev.pawl.replication.transport;

import dev.pawl.protocol.time.Clock;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The frames that wait for a loop's next turn instead of causing one, because they hold only
 * keep-alives. Any thread adds them, and the loop takes them.
 */
public final class DeferredFrames {
  public interface Handler {
    void onFrame(int senderId, FrameReader.Frame frame, long ageNanos);
  }

  private record Arrival(int senderId, FrameReader.Frame frame, long monotonicNanos) {}

  private final Clock clock;
  private final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();

  public DeferredFrames(Clock clock) {
    this.clock = clock;
  }

  public void add(int senderId, FrameReader.Frame frame) {
    arrivals.add(new Arrival(senderId, frame, clock.getMonotonicNanos()));
  }

  public void drainTo(Handler handler) {
    for (Arrival arrival = arrivals.poll(); arrival != null; arrival = arrivals.poll()) {
      long ageNanos = clock.getMonotonicNanos() - arrival.monotonicNanos();
      handler.onFrame(arrival.senderId(), arrival.frame(), ageNanos);
    }
  }
}
