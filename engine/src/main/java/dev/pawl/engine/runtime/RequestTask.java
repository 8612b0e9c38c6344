package dev.pawl.engine.runtime;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.schedule.Task;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import java.util.function.Function;

/** A call that needs instances, and so waits for its tenant's turn like a message. */
public record RequestTask(
    LeaderContext leader,
    Call call,
    int streamId,
    int heldBytes,
    Function<ActiveStream, Task.Progress> step)
    implements Task {
  /** Also covers what a task holds between steps, such as a page of keys. */
  private static final int SIZE_BYTES = 16 << 10;

  /** Queues {@code step}, which runs until it is done. A {@link PawlException} fails the call. */
  public static void submit(
      LeaderContext leader, Call call, ActiveStream stream, Function<ActiveStream, Progress> step) {
    submit(leader, call, stream, 0, step);
  }

  /** {@code heldBytes} is the size of a large request, which the task holds while it waits. */
  public static void submit(
      LeaderContext leader,
      Call call,
      ActiveStream stream,
      int heldBytes,
      Function<ActiveStream, Progress> step) {
    leader
        .waiting()
        .add(
            WaitingWork.Kind.REQUESTS,
            stream,
            new RequestTask(leader, call, stream.id(), heldBytes, step));
  }

  @Override
  public Progress run() {
    if (!call.isUnanswered()) {
      return Progress.DONE; // A suspended callback has finished it.
    }
    try {
      ActiveStream stream = leader.loop().directory().get(streamId);
      boolean canRun = !stream.holdsRequests() && leader.isCatalogCurrent();
      return canRun ? step.apply(stream) : Progress.BLOCKED;
    } catch (PawlException e) {
      fail(e.toFailure());
      return Progress.DONE;
    }
  }

  @Override
  public void fail(Failure failure) {
    call.fail(failure);
  }

  @Override
  public int getSizeBytes() {
    return SIZE_BYTES + heldBytes;
  }
}
