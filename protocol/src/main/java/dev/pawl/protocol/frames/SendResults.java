package dev.pawl.protocol.frames;

import dev.pawl.protocol.Failure;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The body of a SEND_RESULT frame: runs of messages, by their ordinals in the SEND frame, that
 * share an outcome.
 *
 * <pre>
 * | first ordinal varint | count varint | outcome u8 | a {@link Failure}, if rejected |
 * </pre>
 *
 * <p>One SEND may get several SEND_RESULT frames, so that one tenant's wait delays no other. Every
 * message is answered once, unless a FAILURE frame answers the rest first or the connection closes.
 */
public final class SendResults {
  /** How a message ended. */
  public enum Outcome {
    APPLIED,
    DUPLICATE,
    /** This attempt was not applied. */
    REJECTED
  }

  /** Receives the runs of a frame. */
  public interface Visitor {
    void visit(int firstOrdinal, int count, Outcome outcome, @Nullable Failure rejection);
  }

  private static final Outcome[] OUTCOMES = Outcome.values();

  private SendResults() {}

  public static void writeRun(
      WireWriter writer,
      int firstOrdinal,
      int count,
      Outcome outcome,
      @Nullable Failure rejection) {
    writer.writeVarint(firstOrdinal).writeVarint(count).writeByte(outcome.ordinal());
    if (rejection != null) {
      RecordCodec.write(writer, Failure.class, rejection);
    }
  }

  public static void read(byte[] frame, Visitor visitor) {
    WireReader reader = Frames.readBody(frame);
    while (reader.hasRemaining()) {
      int firstOrdinal = reader.readCount();
      int count = reader.readCount();
      Outcome outcome = reader.readEnum(OUTCOMES);
      Failure rejection =
          outcome == Outcome.REJECTED ? RecordCodec.read(reader, Failure.class) : null;
      visitor.visit(firstOrdinal, count, outcome, rejection);
    }
  }
}
