package dev.pawl.engine.history;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.instances.InstanceRequests;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.RequestQueue;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.RequestGuard;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.api.Callback;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/**
 * Keeps a leader's {@link ReplayTask}s between their requests. A replay advances only while a
 * request waits for it, and is dropped once its client stops asking. A request for an unknown one
 * starts it.
 */
public final class ReplayRequests {
  private static final Replay UNFINISHED =
      new Replay(false, 0, List.of(), Bytes.EMPTY, Bytes.EMPTY, false, 0, /* isUnfinished= */ true);

  /** One replay, across its requests. */
  interface ReplayTask {
    /** Returns whether the replay has the memory that {@link #runStep} needs. */
    boolean tryAcquireMemory();

    /** Takes a step. The last one answers {@code call}, and returns {@code DONE}. */
    Task.Progress runStep(Call call, ActiveStream stream);

    /** Returns whether a new replay would have to repeat some work of this one. */
    boolean hasStarted();

    /** Gives up the memory for a time, if the replay has had it for long and others need it. */
    default void pauseForOtherTenants() {}

    void releaseMemory();
  }

  private static final class OpenReplay {
    final ReplayTask run;
    final RequestGuard guard;
    Call lastCall;
    long lastStepNanos;

    OpenReplay(ReplayTask run, RequestGuard guard, Call call) {
      this.guard = guard;
      this.run = run;
      lastCall = call;
    }
  }

  private final RequestQueue requestQueue;
  private final Scheduler scheduler;
  private final InstanceRequests instanceRequests;
  private final Supplier<RequestGuard> guardFactory;
  private final BiFunction<ReplayInstance, Integer, ReplayTask> runFactory;
  private final Map<ReplayInstance, OpenReplay> replaysByRequest = new LinkedHashMap<>();

  /** {@code runFactory} takes a request and its tenant id. */
  ReplayRequests(
      RequestQueue requestQueue,
      Scheduler scheduler,
      InstanceRequests instanceRequests,
      Supplier<RequestGuard> guardFactory,
      BiFunction<ReplayInstance, Integer, ReplayTask> runFactory) {
    this.guardFactory = guardFactory;
    this.runFactory = runFactory;
    this.requestQueue = requestQueue;
    this.scheduler = scheduler;
    this.instanceRequests = instanceRequests;
  }

  public void replayInstance(Call call, ActiveStream target, ReplayInstance request) {
    if (request.outputSequence() == 0) {
      instanceRequests.encodeKey(target, request.key());
    }
    PageRequest page = new PageRequest(call, request);
    requestQueue.submit(WaitingWork.Kind.REPLAYS, call, target, page::runStep);
  }

  /** Also pauses replays, since those of a throttled tenant take no step in which to do so. */
  public void dropIdleReplays() {
    if (!replaysByRequest.isEmpty()) {
      long nowNanos = scheduler.getNowNanos();
      dropReplays(
          (request, open) ->
              !open.lastCall.isUnanswered()
                  && (!isPaged(request)
                      || nowNanos - open.lastStepNanos > RebuildRequests.IDLE_TIMEOUT_NANOS));
      replaysByRequest.values().forEach(open -> open.run.pauseForOtherTenants());
    }
  }

  /** Makes the replays of a key start again, so that none shows its history after an erasure. */
  public void eraseKey(int streamId, String key) {
    dropReplays(
        (request, _) ->
            request.streamId() == streamId
                && (request.outputSequence() != 0 || request.key().equals(key)));
  }

  public void close() {
    dropReplays((_, _) -> true);
  }

  private void dropReplays(BiPredicate<ReplayInstance, OpenReplay> filter) {
    replaysByRequest.entrySet().stream()
        .filter(entry -> filter.test(entry.getKey(), entry.getValue()))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::dropReplay);
  }

  private void dropReplay(ReplayInstance request) {
    OpenReplay open = replaysByRequest.remove(request);
    if (open != null) {
      open.run.releaseMemory();
    }
  }

  private static boolean isPaged(ReplayInstance request) {
    return request.replayId() != 0;
  }

  /** A request that starts or continues a replay. */
  private final class PageRequest {
    private final Call call;
    private final ReplayInstance request;
    private final long arrivalNanos = scheduler.getNowNanos();
    private long deadlineNanos = Long.MAX_VALUE;

    PageRequest(Call call, ReplayInstance request) {
      this.call = call;
      this.request = request;
    }

    Task.Progress runStep(ActiveStream stream) {
      long nowNanos = scheduler.getNowNanos();
      OpenReplay open = findOrOpenReplay(stream.tenant().getId());
      open.lastCall = call;
      open.lastStepNanos = nowNanos;
      try {
        if (!open.run.tryAcquireMemory()) {
          return awaitMemory(open.run, nowNanos);
        }
        deadlineNanos = Math.min(deadlineNanos, nowNanos + RebuildRequests.MAX_CALL_NANOS);
        Task.Progress progress = open.guard.runStep(() -> open.run.runStep(call, stream));
        if (progress == Task.Progress.DONE) {
          dropReplay(request);
        } else if (isPaged(request) && nowNanos >= deadlineNanos) {
          return replyUnfinished(open.run);
        }
        return progress;
      } catch (PawlException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE) {
          dropReplay(request);
        }
        throw e;
      }
    }

    /** Without an id, an earlier call's replay is another one, and would give a stale answer. */
    private OpenReplay findOrOpenReplay(int tenantId) {
      OpenReplay open = replaysByRequest.get(request);
      if (open != null && !isPaged(request) && open.lastCall != call) {
        dropReplay(request);
      }
      return replaysByRequest.computeIfAbsent(
          request,
          _ -> new OpenReplay(runFactory.apply(request, tenantId), guardFactory.get(), call));
    }

    /**
     * The replay that holds the memory may be behind this one in the queue. The wait counts from
     * the request's arrival, so that the waits of many requests do not add up.
     */
    private Task.Progress awaitMemory(ReplayTask run, long nowNanos) {
      if (!isPaged(request)) {
        throw new PawlException(
            ErrorCode.UNAVAILABLE,
            "other replays and rebuilds hold the memory that this replay needs");
      }
      return nowNanos - arrivalNanos < RebuildRequests.MAX_CALL_NANOS
          ? Task.Progress.BLOCKED
          : replyUnfinished(run);
    }

    private Task.Progress replyUnfinished(ReplayTask run) {
      if (!run.hasStarted()) {
        dropReplay(request);
      }
      call.replyAfterConfirmation(UNFINISHED);
      return Task.Progress.DONE;
    }
  }

  public static String describeCallback(Callback callback) {
    return callback.name().toLowerCase(Locale.ROOT);
  }
}
