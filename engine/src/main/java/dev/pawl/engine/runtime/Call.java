package dev.pawl.engine.runtime;

import dev.pawl.engine.schedule.GuardContext;
import dev.pawl.engine.schedule.RequestGuard;
import dev.pawl.engine.schedule.Task;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A request that the leader has not answered yet. It is answered once, through the commit gate. */
public final class Call {
  /** Sees a call's outcome before it is sent. */
  public interface Finisher {
    /** Takes a null {@code failure} for success, and returns whether the outcome is final. */
    boolean finish(@Nullable Failure failure);
  }

  /** The charge for an open call covers a smaller reply. */
  private static final int MIN_RESERVED_BYTES = 256;

  private final ClientSession session;
  private final long requestId;
  private final int partitionId;
  private final LeaderLog log;
  private final Set<Call> openCalls;
  private final RequestGuard guard;
  private Finisher finisher = _ -> false;
  private boolean hasAppended;

  /** The call is unanswered for as long as it is in {@code openCalls}. */
  public Call(
      ClientSession session,
      long requestId,
      int partitionId,
      LeaderLog log,
      Set<Call> openCalls,
      GuardContext guards) {
    this.session = session;
    this.requestId = requestId;
    this.partitionId = partitionId;
    this.log = log;
    this.openCalls = openCalls;
    guard = new RequestGuard(guards, log::getAppendCount, this::fail);
  }

  public Principal getPrincipal() {
    return session.getPrincipal();
  }

  public void setFinisher(Finisher finisher) {
    this.finisher = finisher;
  }

  public boolean isUnanswered() {
    return openCalls.contains(this);
  }

  /** Charges the caller for a large reply and its encoded copy, before they exist, or throws. */
  public void reserveReply(long sizeBytes) {
    Failure refusal =
        sizeBytes < MIN_RESERVED_BYTES ? null : session.reserveReply(requestId, 2 * sizeBytes);
    if (refusal != null) {
      throw refusal.toException();
    }
  }

  /** Answers a read, once a majority confirms that this leader's state is the newest. */
  public void replyAfterConfirmation(Record result) {
    if (isUnanswered()) {
      log.releaseAfterConfirmation(finishWithResult(result));
    }
  }

  /** Answers a write, whose own commit is that confirmation, or a read that may be stale. */
  public void replyAfterCommit(Record result) {
    if (isUnanswered()) {
      log.releaseAfterCommit(finishWithResult(result));
    }
  }

  public void fail(Failure failure) {
    if (openCalls.remove(this)) {
      Failure answer = finisher.finish(failure) ? failure.asFinal() : failure;
      log.releaseAfterConfirmation(
          new Reply(session, Frames.encodeFailure(requestId, partitionId, answer)));
    }
  }

  /** Runs a step of the call, unless it is answered or its token revoked. An exception fails it. */
  public void runOrFail(Runnable step) {
    var _ =
        runTaskStep(
            () -> {
              step.run();
              return Task.Progress.DONE;
            });
  }

  /** Like {@link #runOrFail}, for a step of a task, which is done once the call is answered. */
  Task.Progress runTaskStep(Supplier<Task.Progress> step) {
    return isUnanswered()
        ? guard.tryRunStep(() -> runAuthorized(step), Task.Progress.DONE)
        : Task.Progress.DONE;
  }

  private Task.Progress runAuthorized(Supplier<Task.Progress> step) {
    Failure refusal = session.checkToken();
    if (refusal != null) {
      PawlException error = refusal.toException();
      throw hasAppended ? error.toUnknownOutcome("the request may have applied in part") : error;
    }
    long appendCount = log.getAppendCount();
    Task.Progress progress = step.get();
    hasAppended |= log.getAppendCount() != appendCount;
    return progress;
  }

  /** The call stays unanswered if {@code result} cannot be encoded. */
  private Reply finishWithResult(Record result) {
    Reply reply = new Reply(session, Frames.encodeReply(requestId, partitionId, result));
    openCalls.remove(this);
    finisher.finish(null);
    return reply;
  }
}
