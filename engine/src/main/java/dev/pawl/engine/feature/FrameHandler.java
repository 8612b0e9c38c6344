package dev.pawl.engine.feature;

import dev.pawl.protocol.frames.ClientSession;
import java.util.List;

/** Takes some of a partition's frames. If it throws, the frame has had no effect. */
public interface FrameHandler {
  /** Returns whether it has handled {@code frame}. */
  boolean tryHandle(ClientSession session, byte[] frame);

  /** Offers a frame to {@code handlers} in order, and returns whether one has handled it. */
  static boolean tryAll(List<FrameHandler> handlers, ClientSession session, byte[] frame) {
    for (FrameHandler handler : handlers) {
      if (handler.tryHandle(session, frame)) {
        return true;
      }
    }
    return false;
  }
}
