package dev.pawl.engine.runtime;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.replication.GatedAction;

/** A frame that waits at the commit gate. */
public class Reply implements GatedAction {
  public static final Failure OUTCOME_UNKNOWN =
      Failure.of(
          ErrorCode.OUTCOME_UNKNOWN, "the partition's leader changed before the commit; retry");

  private final ClientSession session;
  private final byte[] frame;

  public Reply(ClientSession session, byte[] frame) {
    this.session = session;
    this.frame = frame;
  }

  @Override
  public void onCommitted() {
    session.send(frame);
  }

  @Override
  public void onOutcomeUnknown() {
    session.send(
        Frames.encodeFailure(
            Frames.getRequestId(frame), Frames.getGroupId(frame), OUTCOME_UNKNOWN));
  }
}
