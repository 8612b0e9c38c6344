package dev.pawl.engine.history;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.instances.InstanceRequests;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.RequestQueue;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.RequestGuard;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.RebuildConfig;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.RebuildPage;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader's {@link Rebuild}s between their requests. A rebuild advances only while a request
 * waits for it, and is dropped once its client stops asking. Nothing of it is replicated: a request
 * for an unknown one starts it again, after the last key that the client has a result for.
 */
final class RebuildRequests {
  /** A batch, its history's buffers, and two pages. */
  static final long REBUILD_BYTES = RebuildBatch.MAX_BYTES + (4 << 20);

  static final long MAX_CALL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Creates a rebuild that continues from a token. */
  interface RebuildFactory {
    Rebuild create(ActiveStream stream, RebuildInstances request, RebuildToken token);
  }

  private record RebuildId(int streamId, long id) {}

  private static final class OpenRebuild {
    final Rebuild rebuild;
    final RequestGuard guard;
    final int tenantId;
    long lastStepNanos;

    // The last answer, which a retry of its request gets again.
    byte[] answeredToken = Bytes.EMPTY;
    RebuildPage lastPage;

    OpenRebuild(Rebuild rebuild, RequestGuard guard, int tenantId, byte[] nextToken) {
      this.guard = guard;
      this.rebuild = rebuild;
      this.tenantId = tenantId;
      lastPage = new RebuildPage(List.of(), nextToken);
    }
  }

  private final HistoryServices services;
  private final RequestQueue requestQueue;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final NodeMemory memory;
  private final InstanceRequests instanceRequests;
  private final RebuildFactory rebuildFactory;
  private final Map<RebuildId, OpenRebuild> rebuildsById = new LinkedHashMap<>();

  RebuildRequests(
      HistoryServices services,
      RequestQueue requestQueue,
      StreamDirectory directory,
      Scheduler scheduler,
      RandomGenerator random,
      NodeMemory memory,
      InstanceRequests instanceRequests,
      RebuildFactory rebuildFactory) {
    this.services = services;
    this.requestQueue = requestQueue;
    this.directory = directory;
    this.scheduler = scheduler;
    this.random = random;
    this.memory = memory;
    this.instanceRequests = instanceRequests;
    this.rebuildFactory = rebuildFactory;
  }

  void rebuildInstances(Call call, ActiveStream target, RebuildInstances request) {
    if (request.key() != null) {
      instanceRequests.encodeKey(target, request.key());
    }
    if (request.config() == RebuildConfig.RECORDED
        && !directory.getDefinitions().isEnabled(ClusterFeature.DECLARED_LAYOUTS)) {
      throw RebuildConfig.createUnsupportedError();
    }
    if (request.sinceMillis() != 0) {
      HistoryScope.checkStartTime(request.sinceMillis(), directory);
      if (request.key() == null) {
        HistoryScope.checkRestoreTime(request.sinceMillis(), target, directory);
      }
    }
    Function<ActiveStream, Task.Progress> step =
        request.pageToken().length == 0
            ? stream -> issueToken(call, stream, request)
            : new PageRequest(call, request)::runStep;
    requestQueue.submit(WaitingWork.Kind.REBUILDS, call, target, step);
  }

  /** The token pins the version, so a delayed request never rebuilds with a later one. */
  private Task.Progress issueToken(Call call, ActiveStream stream, RebuildInstances request) {
    ActiveModule module = stream.getModule(request.module(), request.moduleId());
    RebuildToken token =
        new RebuildToken(
            random.nextLong(),
            module.getId(),
            module.getCurrentVersion(),
            services.state().getPosition(),
            null,
            services.proposeAndGetLastIndex());
    call.replyAfterConfirmation(
        new RebuildPage(List.of(), token.encode(), request.config(), request.sinceMillis()));
    return Task.Progress.DONE;
  }

  void onProposed(byte[] entry, long index) {
    if (!rebuildsById.isEmpty()) {
      rebuildsById.values().forEach(open -> open.rebuild.onProposed(index, entry));
    }
  }

  void onDeadLetterRemoved(long sequence) {
    rebuildsById.values().forEach(open -> open.rebuild.onDeadLetterRemoved(sequence));
  }

  void dropIdleRebuilds() {
    if (!rebuildsById.isEmpty()) {
      long nowNanos = scheduler.getNowNanos();
      rebuildsById.entrySet().stream()
          .filter(entry -> nowNanos - entry.getValue().lastStepNanos > IDLE_TIMEOUT_NANOS)
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::dropRebuild);
    }
  }

  void close() {
    List.copyOf(rebuildsById.keySet()).forEach(this::dropRebuild);
  }

  private void dropRebuild(RebuildId id) {
    OpenRebuild open = rebuildsById.remove(id);
    if (open != null) {
      memory.getRebuildPool().release(open.tenantId, REBUILD_BYTES);
    }
  }

  /** A request that continues a rebuild. */
  private final class PageRequest {
    private final Call call;
    private final RebuildInstances request;
    private final RebuildToken token;
    private final RebuildId id;
    private long deadlineNanos = Long.MAX_VALUE;

    PageRequest(Call call, RebuildInstances request) {
      this.call = call;
      this.request = request;
      token = RecordCodec.decode(RebuildToken.class, request.pageToken());
      id = new RebuildId(request.streamId(), token.id());
    }

    Task.Progress runStep(ActiveStream stream) {
      long nowNanos = scheduler.getNowNanos();
      deadlineNanos = Math.min(deadlineNanos, nowNanos + MAX_CALL_NANOS);
      boolean isDue = nowNanos >= deadlineNanos;
      OpenRebuild open = findOrOpenRebuild(stream);
      if (open == null) {
        return isDue
            ? reply(new RebuildPage(List.of(), request.pageToken()))
            : Task.Progress.BLOCKED;
      }
      open.lastStepNanos = nowNanos;
      if (!Arrays.equals(request.pageToken(), open.lastPage.nextPageToken())) {
        call.reserveReply(Rebuild.PAGE_BYTES + 2L * Limits.MAX_STATE_BYTES);
        return reply(open.lastPage);
      }
      Task.Progress progress = advanceRebuild(open, stream);
      if (progress != Task.Progress.DONE && !isDue) {
        return progress;
      }
      open.answeredToken = request.pageToken();
      open.lastPage = open.rebuild.takePage();
      if (open.lastPage.nextPageToken().length == 0) {
        dropRebuild(id);
      }
      return reply(open.lastPage);
    }

    /** Returns null while the tenant has no room for another rebuild. */
    private @Nullable OpenRebuild findOrOpenRebuild(ActiveStream stream) {
      int tenantId = stream.tenant().getId();
      OpenRebuild open = rebuildsById.get(id);
      if (open != null && open.rebuild.isRequestedBy(request) && hasRecentToken(open)) {
        return open;
      }
      dropRebuild(id);
      Rebuild rebuild = rebuildFactory.create(stream, request, token);
      if (memory.tryAcquireRebuildBytes(tenantId, REBUILD_BYTES, scheduler.getNowNanos())) {
        rebuildsById.put(
            id, new OpenRebuild(rebuild, services.createGuard(), tenantId, request.pageToken()));
      }
      return rebuildsById.get(id);
    }

    private boolean hasRecentToken(OpenRebuild open) {
      return Arrays.equals(request.pageToken(), open.lastPage.nextPageToken())
          || Arrays.equals(request.pageToken(), open.answeredToken);
    }

    /** A page with results is answered first, so that a failure means that nothing was replaced. */
    private Task.Progress advanceRebuild(OpenRebuild open, ActiveStream stream) {
      try {
        return open.guard.runStep(() -> open.rebuild.runStep(call, stream));
      } catch (PawlException e) {
        if (open.rebuild.hasResults()) {
          return Task.Progress.DONE;
        } else if (e.getCode() != ErrorCode.UNAVAILABLE) {
          dropRebuild(id);
        }
        throw e;
      }
    }

    private Task.Progress reply(RebuildPage page) {
      call.replyAfterConfirmation(
          new RebuildPage(
              page.results(), page.nextPageToken(), request.config(), request.sinceMillis()));
      return Task.Progress.DONE;
    }
  }
}
