package dev.pawl.engine.forwarding;

import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * The frames with which leaders forward messages. They have the header of client {@link Frames},
 * with the sending partition as the request id.
 *
 * <pre>
 * MESSAGES  as in a SEND frame. A message's source id is its outbox's id, its epoch is its hop
 *           count, and its checksum is {@link #IN_CYCLE} or 0
 * ANSWER    a FAILURE frame, or a SEND_RESULT frame with any number of outcomes
 * outcome:  | outbox id | destination stream | sequence | is applied u8 |
 *           | count, then the ids of the outboxes that a refused message waits for |
 * </pre>
 *
 * <p>The first outcome has the outbox id {@link #POSITION_OUTCOME}, which earlier releases skip.
 * Its sequence is the destination's position, at or after that of each applied message.
 */
public final class ForwardFrames {
  // No client frame has these types, and no replication frame starts with them.
  public static final int MESSAGES = 0x7e;
  public static final int ANSWER = 0x7f;

  /** The message's outbox waits for itself, so the message must not wait for room in an outbox. */
  public static final int IN_CYCLE = 1;

  public static final long POSITION_OUTCOME = 0;

  private ForwardFrames() {}

  public static boolean isForwardFrame(byte[] frame) {
    return frame.length >= Frames.HEADER_BYTES
        && (Frames.getType(frame) == MESSAGES || Frames.getType(frame) == ANSWER);
  }

  public static int getSendingPartition(byte[] frame) {
    return (int) Frames.getRequestId(frame);
  }

  static byte[] encodeAnswer(byte[] answer) {
    WireWriter writer = new WireWriter(Frames.HEADER_BYTES + answer.length);
    Frames.writeHeader(writer, ANSWER, Frames.getGroupId(answer), getSendingPartition(answer));
    return writer.writeRaw(answer, 0, answer.length).toByteArray();
  }

  public static byte[] decodeAnswer(byte[] frame) {
    return Arrays.copyOfRange(frame, Frames.HEADER_BYTES, frame.length);
  }
}
