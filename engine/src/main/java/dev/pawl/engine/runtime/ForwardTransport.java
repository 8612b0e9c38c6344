package dev.pawl.engine.runtime;

import dev.pawl.engine.Engine;
import dev.pawl.engine.forwarding.ForwardFrames;
import dev.pawl.engine.forwarding.ForwardSession;
import java.util.List;

/** Carries {@link ForwardFrames} between the leaders of partitions. One event loop calls it. */
public interface ForwardTransport {
  /** Returns the nodes that may lead a partition, the most likely one first. */
  List<Integer> getHostIds(int partition);

  /**
   * Takes ownership of {@code frame}, and sends or drops it without blocking or calling back. The
   * node, which may be this one, passes it to {@link Engine#onClientFrame} with a {@link
   * ForwardSession}, on the loop of the frame's group.
   */
  void send(int nodeId, byte[] frame);
}
