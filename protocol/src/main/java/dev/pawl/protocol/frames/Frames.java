package dev.pawl.protocol.frames;

import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.Operation;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The frames of a client connection. On the socket, each follows its length as a little-endian u32.
 *
 * <pre>
 * | type u8 | request id u64 | group id i32 | body |
 *
 * SEND         messages until the end of the frame; see {@link MessageCursor}
 * SEND_RESULT  outcomes of some of those messages; see {@link SendResults}
 * CALL         a {@link Request}
 * CHANGE       a request that is a {@linkplain Operation.Effect#CHANGE change}, and its {@link ChangeId}
 * REPLY        the request's result
 * FAILURE      a {@link Failure} that answers a request, or all unanswered messages of a SEND
 * DELEGATE     the ids of the tokens for which an operator's connection sends its next frame
 * </pre>
 *
 * <p>The first frame is a CALL of {@link NodeRequest.Hello}, which carries the protocol version.
 */
public final class Frames {
  public static final int PROTOCOL_VERSION = 2;

  public static final int SEND = 1;
  public static final int SEND_RESULT = 2;
  public static final int CALL = 3;
  public static final int REPLY = 4;
  public static final int FAILURE = 5;
  public static final int CHANGE = 6;
  public static final int DELEGATE = 7;

  /** The group id of a {@link NodeRequest}. */
  public static final int NO_GROUP = -1;

  public static final int HEADER_BYTES = 13;

  private static final int REQUEST_ID_OFFSET = 1;
  private static final int GROUP_ID_OFFSET = 9;

  private static final ClassValue<Class<?>> RESULT_TYPES =
      new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> requestType) {
          Type family = requestType.getGenericInterfaces()[0];
          return (Class<?>) ((ParameterizedType) family).getActualTypeArguments()[0];
        }
      };

  /** The body of a CALL or CHANGE frame. Only a change has a {@code changeId}. */
  public record Call(Request<?> request, @Nullable ChangeId changeId) {}

  private Frames() {}

  public static WireWriter writeHeader(WireWriter writer, int type, long requestId, int groupId) {
    return writer.writeByte(type).writeLong(requestId).writeInt(groupId);
  }

  public static int getType(byte[] frame) {
    return frame[0];
  }

  public static long getRequestId(byte[] frame) {
    return Bytes.getLong(frame, REQUEST_ID_OFFSET);
  }

  public static int getGroupId(byte[] frame) {
    return Bytes.getInt(frame, GROUP_ID_OFFSET);
  }

  public static WireReader readBody(byte[] frame) {
    return new WireReader(frame, HEADER_BYTES, frame.length);
  }

  public static byte[] encodeCall(long requestId, int groupId, Request<?> request) {
    return encode(CALL, requestId, groupId, Request.class, request);
  }

  public static byte[] encodeChange(
      long requestId, int groupId, Request<?> request, ChangeId changeId) {
    WireWriter writer = writeHeader(new WireWriter(), CHANGE, requestId, groupId);
    RecordCodec.write(writer, Request.class, request);
    RecordCodec.write(writer, ChangeId.class, changeId);
    return writer.toByteArray();
  }

  /** Returns the simple name of the request of a CALL or CHANGE frame. */
  public static String getRequestName(byte[] frame) {
    return RecordCodec.readTypeName(readBody(frame));
  }

  public static Request<?> decodeCall(byte[] frame) {
    return RecordCodec.read(readBody(frame), Request.class);
  }

  /**
   * Decodes a CALL or CHANGE frame if {@code principal} may send its kind of request, and checks
   * that its type is the one that the request needs.
   */
  public static Call decodeRequest(byte[] frame, Principal principal) {
    WireReader reader = readBody(frame);
    int maxElementCount =
        principal.equals(Principal.OPERATOR)
            ? Limits.MAX_OPERATOR_REQUEST_ELEMENTS
            : Limits.MAX_REQUEST_ELEMENTS;
    Request<?> request =
        RecordCodec.read(
            reader,
            Request.class,
            maxElementCount,
            type -> {
              Operation operation = type.getAnnotation(Operation.class);
              if (operation != null) {
                Request.authorizeOperation(operation, principal);
              }
            });
    if (getType(frame) != (request.isChange() ? CHANGE : CALL)) {
      throw new MalformedDataException(
          "a frame of type %d cannot carry %s"
              .formatted(getType(frame), request.getClass().getSimpleName()));
    }
    return new Call(request, request.isChange() ? RecordCodec.read(reader, ChangeId.class) : null);
  }

  public static byte[] encodeDelegation(Collection<String> tokenIds) {
    WireWriter writer = writeHeader(new WireWriter(), DELEGATE, 0, NO_GROUP);
    writer.writeVarint(tokenIds.size());
    tokenIds.forEach(writer::writeString);
    return writer.toByteArray();
  }

  public static List<String> decodeDelegation(byte[] frame) {
    return readBody(frame).readList(WireReader::readString);
  }

  public static byte[] encodeReply(long requestId, int groupId, Record result) {
    return encode(REPLY, requestId, groupId, result.getClass(), result);
  }

  @SuppressWarnings("unchecked")
  public static <R extends Record> R decodeReply(byte[] frame, Request<R> request) {
    return (R) RecordCodec.read(readBody(frame), RESULT_TYPES.get(request.getClass()));
  }

  public static byte[] encodeFailure(long requestId, int groupId, Failure failure) {
    return encode(FAILURE, requestId, groupId, Failure.class, failure);
  }

  public static Failure decodeFailure(byte[] frame) {
    return RecordCodec.read(readBody(frame), Failure.class);
  }

  private static byte[] encode(int type, long requestId, int groupId, Class<?> as, Object body) {
    WireWriter writer = writeHeader(new WireWriter(), type, requestId, groupId);
    RecordCodec.write(writer, as, body);
    return writer.toByteArray();
  }
}
