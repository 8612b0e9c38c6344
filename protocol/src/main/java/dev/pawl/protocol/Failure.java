package dev.pawl.protocol;

/**
 * An error as it is sent to a client.
 *
 * @param leaderId with {@link ErrorCode#NOT_LEADER}, the node to try next, or 0 if none is known
 */
public record Failure(ErrorCode code, String message, int leaderId) {
  public static Failure of(ErrorCode code, String message) {
    return new Failure(code, message, 0);
  }

  public PawlException toException() {
    return new PawlException(code, message);
  }
}
