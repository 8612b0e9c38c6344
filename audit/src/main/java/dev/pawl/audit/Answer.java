package dev.pawl.audit;

import dev.pawl.audit.history.History;
import dev.pawl.audit.history.Interval;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.util.function.Supplier;

/**
 * What one request got back.
 *
 * @param result a value, an {@link ErrorCode} or a {@link Status}
 * @param detail the error's message, or empty
 */
record Answer(Interval interval, Object result, String detail) {
  enum Status {
    /** A success without a value. */
    DONE,
    /** An HTTP request timed out or lost its connection, so a node may begin it at any time. */
    NO_ANSWER
  }

  static Answer recordCall(Supplier<Object> call) {
    long startNanos = History.getTimeNanos();
    try {
      Object result = call.get();
      return new Answer(Interval.since(startNanos), result, "");
    } catch (PawlException e) {
      return new Answer(Interval.since(startNanos), e.getCode(), e.toString());
    }
  }

  boolean isUnknown() {
    return result == ErrorCode.OUTCOME_UNKNOWN || result == Status.NO_ANSWER;
  }

  /** Returns whether the request succeeded, or failed for another reason than a fault. */
  boolean isDefinite() {
    return !isUnknown() && !(result instanceof ErrorCode code && Workload.isTemporary(code.name()));
  }

  /** Returns the latest time at which the request can have resolved the names of its targets. */
  long getResolvedByNanos() {
    return result == Status.NO_ANSWER ? Interval.NEVER : interval.endNanos();
  }

  @Override
  public String toString() {
    return "%s from %d to %d ns %s"
        .formatted(result, interval.startNanos(), interval.endNanos(), detail);
  }
}
