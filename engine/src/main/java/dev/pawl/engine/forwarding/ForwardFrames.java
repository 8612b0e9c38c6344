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
 * RELAYED   either of them, on its way through a third node. The header has its group, and the
 *           ids of its sending and receiving nodes in the halves of the request id
 * outcome:  | outbox id | destination stream | sequence | is applied u8 |
 *           | count, then the ids of the outboxes that a refused message waits for |
 * </pre>
 *
 * <p>The first outcome has the outbox id {@link #POSITION_OUTCOME}, which earlier releases skip.
 * Its sequence is the destination's position, at or after that of each applied message.
 */
public final class ForwardFrames {
  // No client frame has these types, and no replication frame starts with them.
  public static final int RELAYED = 0x7d;
  public static final int MESSAGES = 0x7e;
  public static final int ANSWER = 0x7f;

  /** The message's outbox waits for itself, so the message must not wait for room in an outbox. */
  public static final int IN_CYCLE = 1;

  public static final long POSITION_OUTCOME = 0;

  private ForwardFrames() {}

  public static boolean isForwardFrame(byte[] frame) {
    return frame.length >= Frames.HEADER_BYTES
        && Frames.getType(frame) >= RELAYED
        && Frames.getType(frame) <= ANSWER;
  }

  public static int getSendingPartition(byte[] frame) {
    return (int) Frames.getRequestId(frame);
  }

  static byte[] encodeAnswer(byte[] answer) {
    WireWriter writer = new WireWriter(Frames.HEADER_BYTES + answer.length);
    Frames.writeHeader(writer, ANSWER, Frames.getGroupId(answer), getSendingPartition(answer));
    return writer.writeRaw(answer, 0, answer.length).toByteArray();
  }

  public static byte[] encodeRelayed(int senderId, int receiverId, byte[] frame) {
    WireWriter writer = new WireWriter(Frames.HEADER_BYTES + frame.length);
    long nodeIds = ((long) senderId << Integer.SIZE) | receiverId;
    Frames.writeHeader(writer, RELAYED, nodeIds, Frames.getGroupId(frame));
    return writer.writeRaw(frame, 0, frame.length).toByteArray();
  }

  public static int getSenderId(byte[] relayed) {
    return (int) (Frames.getRequestId(relayed) >>> Integer.SIZE);
  }

  public static int getReceiverId(byte[] relayed) {
    return (int) Frames.getRequestId(relayed);
  }

  public static byte[] decodeRelayed(byte[] relayed) {
    return decodeAnswer(relayed);
  }

  public static byte[] decodeAnswer(byte[] frame) {
    return Arrays.copyOfRange(frame, Frames.HEADER_BYTES, frame.length);
  }
}
