package dev.pawl.client.internal.transport;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Which failures are retried, and after what delay. */
public final class Retries {
  public static final Failure REVOKED =
      Failure.of(ErrorCode.UNAUTHENTICATED, "the token was revoked");

  private static final int MAX_FAILOVER_DELAY_MILLIS = 40;
  private static final int MAX_OUTAGE_DELAY_MILLIS = 250;

  /** About 3 s of attempts, which is longer than a failover takes. */
  private static final int FAILOVER_ATTEMPT_COUNT = 100;

  private Retries() {}

  public static boolean isRetriable(ErrorCode code) {
    return switch (code) {
      case NOT_LEADER, OUTCOME_UNKNOWN, UNAVAILABLE, NOT_INITIALIZED -> true;
      default -> false;
    };
  }

  /** Returns whether a request that failed with {@code code} may still have taken effect. */
  public static boolean isIndefinite(ErrorCode code) {
    return code == ErrorCode.OUTCOME_UNKNOWN || code == ErrorCode.INTERNAL;
  }

  /** Returns the failure of a message that was never transmitted, whatever the cause's outcome. */
  public static Failure describeUnsent(PawlException cause) {
    if (cause.getCause() instanceof PawlException refusal) {
      return describeUnsent(refusal);
    }
    ErrorCode code = isIndefinite(cause.getCode()) ? ErrorCode.UNAVAILABLE : cause.getCode();
    return Failure.of(code, cause.toFailure().message());
  }

  /** Returns a jittered exponential delay, which is 0 after the first failure. */
  public static int getDelayMillis(int failureCount) {
    return getDelayMillis(failureCount, ThreadLocalRandom.current());
  }

  static int getDelayMillis(int failureCount, RandomGenerator random) {
    if (failureCount <= 1) {
      return 0;
    }
    int ceilingMillis =
        failureCount > FAILOVER_ATTEMPT_COUNT
            ? MAX_OUTAGE_DELAY_MILLIS
            : Math.min(MAX_FAILOVER_DELAY_MILLIS, 1 << Math.min(failureCount - 1, Byte.SIZE));
    return random.nextInt(ceilingMillis / 2, ceilingMillis + 1);
  }

  /** Returns the failure of an operation that was retried until its deadline. */
  public static Failure createTimeoutFailure(Duration timeout, @Nullable Failure lastFailure) {
    String message = "timed out after " + timeout.toMillis() + " ms";
    if (lastFailure == null) {
      return Failure.of(ErrorCode.UNAVAILABLE, message);
    }
    ErrorCode code =
        switch (lastFailure.code()) {
          case QUOTA_EXCEEDED, NOT_INITIALIZED -> lastFailure.code();
          default -> ErrorCode.UNAVAILABLE;
        };
    return Failure.of(code, message + "; last error: " + lastFailure.message());
  }
}
