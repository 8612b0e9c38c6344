package dev.pawl.client.internal.transport;

import dev.pawl.protocol.Failure;
import dev.pawl.protocol.wire.WireWriter;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** All that a {@link Call} uses of the network and of time, so that the simulator can run it. */
public interface CallEnvironment {
  /** The way to the node that should get one attempt. */
  interface Link {
    /** Sends a frame and returns null, or returns why nothing was sent. It calls no handler. */
    @Nullable Failure send(int frameType, WireWriter body, AnswerHandler handler);
  }

  /** Receives the one answer to an attempt. */
  interface AnswerHandler {
    void onReply(byte[] frame);

    /** A lost connection is {@link dev.pawl.protocol.ErrorCode#OUTCOME_UNKNOWN}. */
    void onFailure(Failure failure);
  }

  /** This may start another call, so the caller must hold no lock. */
  Link selectLink();

  /** Runs {@code task} after a delay, and returns an action that cancels it. */
  Runnable schedule(Runnable task, long delayMillis);

  /** Runs the code that waits for a call's result. */
  void executeCallback(Runnable task);

  RandomGenerator getRandom();

  /** Returns whether replies are arriving, but may wait behind others for a slow link. */
  default boolean isTransferSlow() {
    return false;
  }
}
