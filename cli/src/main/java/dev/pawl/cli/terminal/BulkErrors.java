package dev.pawl.cli.terminal;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.util.SequencedCollection;

/** Reports the failures of a command that acts on many objects, and goes on after a failure. */
public final class BulkErrors {
  private BulkErrors() {}

  /**
   * Returns an error with the first of {@code codes}, unless that would deny the command's effect.
   *
   * @param hasSuccess whether the command changed an object without a failure
   */
  public static PawlException createError(
      SequencedCollection<ErrorCode> codes, boolean hasSuccess, String message) {
    PawlException error = new PawlException(codes.getFirst(), message);
    boolean deniesEffect =
        error.getCode() != ErrorCode.CALLBACK_TRAPPED
            && (hasSuccess || codes.contains(ErrorCode.CALLBACK_TRAPPED));
    return deniesEffect || codes.contains(ErrorCode.OUTCOME_UNKNOWN)
        ? error.toUnknownOutcome("the command may have taken effect in part")
        : error;
  }
}
