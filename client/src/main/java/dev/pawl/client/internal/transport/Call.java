package dev.pawl.client.internal.transport;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Operation.Effect;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.WireWriter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One request, attempted until it has a final answer or its deadline passes. Thread-safe.
 *
 * <p>A change first obtains a {@link ChangeId} from its group, and every attempt carries it. The
 * call reports that it had no effect only if every attempt was refused, or the refusal is final.
 */
public final class Call<R extends Record> {
  /** The frame's header, and a change id. */
  private static final int MAX_OVERHEAD_BYTES = 64;

  private static final int EXTENSION_MILLIS = 1_000;
  private static final int MAX_EXTENSION_COUNT = 600;

  private final CallEnvironment environment;
  private final Request<R> request;
  private final WireWriter body = new WireWriter();
  private final CompletableFuture<R> result = new CompletableFuture<>();

  private int failureCount;
  private int extensionCount;
  private boolean isAttemptInFlight;
  private @Nullable Failure lastFailure;
  private @Nullable ChangeId changeId;

  /** The id that resolved the change's names. A change that begins again keeps its targets. */
  private @Nullable ChangeId firstChangeId;

  /** Whether other calls may have used {@link #changeId}, so that it must not be replaced. */
  private boolean isChangeIdShared;

  private boolean isEffectInFlight;

  /** Why an attempt may have taken effect, if one may have. */
  private @Nullable Failure indefiniteFailure;

  private boolean isEnded;

  public Call(CallEnvironment environment, Request<R> request) {
    this.environment = environment;
    this.request = request;
  }

  /** Makes this change use an id that was issued earlier. It must precede {@link #start}. */
  public synchronized void setChangeId(ChangeId issued, boolean isShared) {
    changeId = issued;
    firstChangeId = issued;
    isChangeIdShared = isShared;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  public CompletableFuture<R> start(Duration timeout) {
    try {
      RecordCodec.write(body, Request.class, request);
    } catch (PawlException e) {
      return CompletableFuture.failedFuture(e);
    }
    if (body.getSize() > Limits.MAX_CLIENT_FRAME_BYTES - MAX_OVERHEAD_BYTES) {
      String message =
          "request has %d bytes, but the limit is %d"
              .formatted(body.getSize(), Limits.MAX_CLIENT_FRAME_BYTES);
      return CompletableFuture.failedFuture(new PawlException(ErrorCode.TOO_LARGE, message));
    }
    Runnable cancelTimer = environment.schedule(() -> expire(timeout), timeout.toMillis());
    result.whenComplete((value, error) -> cancelTimer.run());
    attempt();
    return result;
  }

  /** Ends this call without an answer. */
  public synchronized void abort(Failure cause) {
    fail(
        isEffectInFlight || indefiniteFailure != null
            ? new PawlException(ErrorCode.OUTCOME_UNKNOWN, cause.message())
            : cause.toException());
  }

  /**
   * A call whose reply may be waiting for a slow link times out once that stops progressing. A read
   * of outputs has no other limit, because its repeat would only queue behind its reply.
   */
  private synchronized void expire(Duration timeout) {
    if (isAttemptInFlight
        && !result.isDone()
        && environment.isTransferSlow()
        && (request instanceof ReadOutputs || extensionCount++ < MAX_EXTENSION_COUNT)) {
      environment.schedule(() -> expire(timeout), EXTENSION_MILLIS);
      return;
    }
    abort(
        Retries.createTimeoutFailure(
            timeout, indefiniteFailure == null ? lastFailure : indefiniteFailure));
  }

  private void attempt() {
    // Routing may start another call, so it runs outside this call's monitor.
    if (!result.isDone()) {
      transmit(environment.selectLink());
    }
  }

  private synchronized void transmit(CallEnvironment.Link link) {
    if (isEnded) {
      return;
    }
    boolean isBegin = request.isChange() && changeId == null;
    int frameType = changeId == null ? Frames.CALL : Frames.CHANGE;
    Failure failure = link.send(frameType, encodeBody(isBegin), new Attempt(isBegin));
    if (failure == null) {
      isAttemptInFlight = true;
      isEffectInFlight = !isBegin && request.getOperation().effect() != Effect.NONE;
    } else {
      retryOrFail(failure);
    }
  }

  private WireWriter encodeBody(boolean isBegin) {
    if (!request.isChange()) {
      return body;
    }
    WireWriter writer = new WireWriter();
    RecordCodec.write(writer, Request.class, isBegin ? request.createBeginRequest() : request);
    if (changeId != null) {
      RecordCodec.write(writer, ChangeId.class, changeId);
    }
    return writer;
  }

  private synchronized void onBegun(ChangeId issued) {
    if (firstChangeId == null) {
      firstChangeId = issued;
    }
    // A partition's generator is not cryptographic, and all tenants' results share one key space.
    changeId =
        issued
            .withTargetsOf(firstChangeId)
            .withNonce(issued.nonce() ^ environment.getRandom().nextLong());
    environment.schedule(this::attempt, 0);
  }

  private synchronized void onAttemptFailed(Failure failure) {
    if (failure.isFinal()) {
      indefiniteFailure = null;
    } else if (isEffectInFlight && failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
      indefiniteFailure = failure;
    }
    isEffectInFlight = false;
    isAttemptInFlight = false;
    retryOrFail(failure);
  }

  private void retryOrFail(Failure failure) {
    lastFailure = failure;
    if (failure.code() == ErrorCode.CHANGE_EXPIRED
        && indefiniteFailure == null
        && !isChangeIdShared) {
      changeId = null;
    } else if (failure.isFinal() || !Retries.isRetriable(failure.code())) {
      // Every attempt with this change id would get a remembered failure again.
      fail(createFinalException(failure));
      return;
    }
    environment.schedule(
        this::attempt, Retries.getDelayMillis(++failureCount, environment.getRandom()));
  }

  private PawlException createFinalException(Failure failure) {
    if (indefiniteFailure == null) {
      return failure.toException();
    }
    PawlException exception =
        new PawlException(
            ErrorCode.OUTCOME_UNKNOWN,
            "an earlier attempt may take effect (%s); the retry failed: %s"
                .formatted(indefiniteFailure.message(), failure.message()));
    exception.initCause(failure.toException());
    return exception;
  }

  private void fail(PawlException exception) {
    if (!isEnded) {
      isEnded = true;
      environment.executeCallback(() -> result.completeExceptionally(exception));
    }
  }

  private final class Attempt implements CallEnvironment.AnswerHandler {
    private final boolean isBegin;

    Attempt(boolean isBegin) {
      this.isBegin = isBegin;
    }

    @Override
    public void onReply(byte[] frame) {
      if (isBegin) {
        onBegun(Frames.decodeReply(frame, request.createBeginRequest()));
      } else {
        R reply = Frames.decodeReply(frame, request);
        environment.executeCallback(() -> result.complete(reply));
      }
    }

    @Override
    public void onFailure(Failure failure) {
      onAttemptFailed(failure);
    }
  }
}
