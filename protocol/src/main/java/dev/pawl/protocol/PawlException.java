package dev.pawl.protocol;

/** A failed request, with a stable code and a message that says what to do. */
public final class PawlException extends RuntimeException {
  private final ErrorCode code;
  private final int movedStreamId;

  public PawlException(ErrorCode code, String message) {
    this(code, message, 0);
  }

  PawlException(ErrorCode code, String message, int movedStreamId) {
    super(message);
    this.code = code;
    this.movedStreamId = movedStreamId;
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns the error of a command that this error stopped after {@code partialEffect}. */
  public PawlException toUnknownOutcome(String partialEffect) {
    PawlException unknown =
        new PawlException(
            ErrorCode.OUTCOME_UNKNOWN, partialEffect + "; " + code + ": " + getMessage());
    unknown.initCause(this);
    return unknown;
  }

  public Failure toFailure() {
    return new Failure(code, String.valueOf(getMessage()), 0, false, movedStreamId);
  }
}
