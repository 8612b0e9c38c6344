package dev.pawl.engine.runtime;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.schedule.Task;
import dev.pawl.protocol.Failure;
import java.util.function.Function;

/** Runs the calls that need instances in their tenants' turns, like messages. */
public final class RequestQueue {
  /** Also covers what a task holds between steps, such as a page of keys. */
  private static final int TASK_BYTES = 16 << 10;

  private final WaitingWork waiting;
  private final LeaderReadiness readiness;
  private final StreamDirectory directory;

  public RequestQueue(WaitingWork waiting, LeaderReadiness readiness, StreamDirectory directory) {
    this.waiting = waiting;
    this.readiness = readiness;
    this.directory = directory;
  }

  /** Queues {@code step}, which runs until it is done. An exception fails the call. */
  public void submit(Call call, ActiveStream stream, Function<ActiveStream, Task.Progress> step) {
    submit(call, stream, 0, step);
  }

  /** {@code heldBytes} is the size of a large request, which the task holds while it waits. */
  public void submit(
      Call call, ActiveStream stream, int heldBytes, Function<ActiveStream, Task.Progress> step) {
    waiting.add(
        WaitingWork.Kind.REQUESTS, stream, new RequestTask(call, stream.id(), heldBytes, step));
  }

  /** Queues a long call of another {@code kind}, which the stream's other calls do not wait for. */
  public void submit(
      WaitingWork.Kind kind,
      Call call,
      ActiveStream stream,
      Function<ActiveStream, Task.Progress> step) {
    waiting.add(kind, stream, new RequestTask(call, stream.id(), 0, step));
  }

  private final class RequestTask implements Task {
    private final Call call;
    private final int streamId;
    private final int heldBytes;
    private final Function<ActiveStream, Progress> step;

    RequestTask(Call call, int streamId, int heldBytes, Function<ActiveStream, Progress> step) {
      this.call = call;
      this.streamId = streamId;
      this.heldBytes = heldBytes;
      this.step = step;
    }

    @Override
    public Progress run() {
      return call.runTaskStep(this::runStep);
    }

    private Progress runStep() {
      ActiveStream stream = directory.get(streamId);
      boolean canRun = !stream.holdsRequests() && readiness.isCatalogCurrent();
      return canRun ? step.apply(stream) : Progress.BLOCKED;
    }

    @Override
    public void fail(Failure failure) {
      call.fail(failure);
    }

    @Override
    public int getSizeBytes() {
      return TASK_BYTES + heldBytes;
    }
  }
}
