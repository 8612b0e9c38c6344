package dev.pawl.protocol;

/**
 * An error as it is sent to a client.
 *
 * @param leaderId with {@link ErrorCode#NOT_LEADER}, the node to try next, or 0 if none is known
 * @param isFinal whether this is the remembered result of a change, and so the result of its
 *     unanswered attempts too
 * @param movedStreamId with {@link ErrorCode#MOVED}, the stream whose slices the caller must fetch
 */
public record Failure(
    ErrorCode code, String message, int leaderId, boolean isFinal, int movedStreamId) {
  public Failure(ErrorCode code, String message, int leaderId) {
    this(code, message, leaderId, false, 0);
  }

  public static Failure of(ErrorCode code, String message) {
    return new Failure(code, message, 0);
  }

  public Failure asFinal() {
    return new Failure(code, message, leaderId, true, movedStreamId);
  }

  public static Failure ofMoved(int streamId, String message) {
    return new Failure(ErrorCode.MOVED, message, 0, false, streamId);
  }

  public PawlException toException() {
    return new PawlException(code, message, movedStreamId);
  }

  /** Returns the refusal of a change whose first result the group may have forgotten. */
  public static Failure ofExpiredChange() {
    return of(
        ErrorCode.CHANGE_EXPIRED, "the change began before the oldest result that is remembered");
  }
}
