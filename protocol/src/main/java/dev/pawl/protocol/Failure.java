package dev.pawl.protocol;

/**
 * An error as it is sent to a client.
 *
 * @param leaderId with {@link ErrorCode#NOT_LEADER}, the node to try next, or 0 if none is known
 * @param isFinal whether this is the remembered result of a change, and so the result of its
 *     unanswered attempts too
 */
public record Failure(ErrorCode code, String message, int leaderId, boolean isFinal) {
  public Failure(ErrorCode code, String message, int leaderId) {
    this(code, message, leaderId, false);
  }

  public static Failure of(ErrorCode code, String message) {
    return new Failure(code, message, 0);
  }

  public Failure asFinal() {
    return new Failure(code, message, leaderId, true);
  }

  public PawlException toException() {
    return new PawlException(code, message);
  }

  /** Returns the refusal of a change whose first result the group may have forgotten. */
  public static Failure ofExpiredChange() {
    return of(
        ErrorCode.CHANGE_EXPIRED, "the change began before the oldest result that is remembered");
  }
}
