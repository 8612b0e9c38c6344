package dev.pawl.engine.changes;

import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.values.ChangeId;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides each administrative change to a partition once. Its result, a refusal included, is logged
 * in the same entry as its effects, and every later attempt gets that result.
 */
final class Changes {
  /** A message may quote the request, whose names have any length. */
  private static final int MAX_MESSAGE_LENGTH = 2_000;

  private static final Failure IN_PROGRESS =
      Failure.of(ErrorCode.OUTCOME_UNKNOWN, "an earlier attempt of this change is in progress");

  private final LeaderLog log;
  private final RandomGenerator random;
  private final ChangeResults results;
  private final Supplier<byte[]> successEncoder;
  private final Set<Long> runningNonces = new HashSet<>();

  Changes(
      LeaderLog log,
      RandomGenerator random,
      ChangeResults results,
      Supplier<byte[]> successEncoder) {
    this.successEncoder = successEncoder;
    this.log = log;
    this.random = random;
    this.results = results;
  }

  ChangeId issueChangeId() {
    return new ChangeId(random.nextLong(), results.getDecidedCount(), 0, 0);
  }

  /** Returns whether {@code call} is the attempt that runs the change, or else answers it. */
  boolean tryStart(Call call, ChangeId changeId) {
    byte[] result = results.findResult(changeId);
    if (result != null && ChangeResults.isSuccess(result)) {
      call.replyAfterCommit(new Done());
    } else if (result != null) {
      call.fail(RecordCodec.decode(Failure.class, result).asFinal());
    } else if (results.mayHaveForgotten(changeId)) {
      call.fail(Failure.ofExpiredChange());
    } else if (!runningNonces.add(changeId.nonce())) {
      call.fail(IN_PROGRESS);
    } else {
      call.setFinisher(failure -> finish(changeId, failure));
      return true;
    }
    return false;
  }

  /** Returns whether the answer is final. One that the client retries decides nothing. */
  private boolean finish(ChangeId changeId, @Nullable Failure failure) {
    runningNonces.remove(changeId.nonce());
    if (failure != null
        && (failure.code() == ErrorCode.UNAVAILABLE
            || failure.code() == ErrorCode.OUTCOME_UNKNOWN)) {
      return false;
    }
    byte[] result = failure == null ? successEncoder.get() : encodeFailure(failure);
    log.appendChangeResult(changeId.nonce(), result);
    return true;
  }

  private static byte[] encodeFailure(Failure failure) {
    String message = failure.message();
    return RecordCodec.encode(
        Failure.class,
        Failure.of(
            failure.code(), message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH))));
  }
}
