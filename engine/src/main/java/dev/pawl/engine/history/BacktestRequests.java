package dev.pawl.engine.history;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.RequestQueue;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.RequestGuard;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.BacktestCounts;
import dev.pawl.protocol.PartitionRequest.BacktestModule;
import dev.pawl.protocol.PartitionRequest.BacktestPage;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.sandbox.api.GuestModule;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader's {@link Backtest}s between their requests. A backtest advances only while a
 * request waits for it, and is dropped once its client stops asking. A request with another token
 * than that of the last page starts it again from that token.
 */
final class BacktestRequests {
  /** A backtest pauses while a message of its stream has waited this long. */
  private static final long MAX_MESSAGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** An interrupted backtest delays the tenant's next one by this, on a node with little memory. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  private record BacktestId(HistoryScope scope, long codeId, long id) {}

  private static final class OpenBacktest {
    final Backtest backtest;
    final RequestGuard guard;
    byte[] expectedToken;
    Call lastCall;
    long lastStepNanos;

    OpenBacktest(Backtest backtest, RequestGuard guard, byte[] expectedToken, Call call) {
      lastCall = call;
      this.guard = guard;
      this.backtest = backtest;
      this.expectedToken = expectedToken;
    }
  }

  private final HistoryServices services;
  private final RequestQueue requestQueue;
  private final StreamDirectory directory;
  private final RandomGenerator random;
  private final NodeMemory memory;
  private final Map<BacktestId, OpenBacktest> backtestsById = new LinkedHashMap<>();
  private long nextIdleCheckNanos = Long.MIN_VALUE;

  BacktestRequests(
      HistoryServices services,
      RequestQueue requestQueue,
      StreamDirectory directory,
      RandomGenerator random,
      NodeMemory memory) {
    this.services = services;
    this.requestQueue = requestQueue;
    this.directory = directory;
    this.random = random;
    this.memory = memory;
  }

  void backtestModule(Call call, ActiveStream target, BacktestModule request) {
    HistoryScope.checkStartTime(request.sinceMillis(), directory);
    HistoryScope.checkRestoreTime(request.sinceMillis(), target, directory);
    ActiveModule module = target.getModule(request.module(), request.moduleId());
    if (request.code() != null) {
      directory.getCandidates().addCode(target.tenant().getId(), request.codeId(), request.code());
    }
    if (request.pageToken().length == 0) {
      replyEmptyPage(call, target, request.codeId(), createToken(target, module).encode());
      return;
    }
    HistoryScope scope =
        new HistoryScope(services.partitionId(), target, module.getId(), request.sinceMillis());
    PageRequest page = new PageRequest(call, request, scope);
    requestQueue.submit(WaitingWork.Kind.BACKTESTS, call, target, page::runStep);
  }

  private BacktestToken createToken(ActiveStream stream, ActiveModule module) {
    return new BacktestToken(
        random.nextLong(),
        services.proposeAndGetLastIndex(),
        services.log().readTimerHorizonMillis(stream.id()),
        getInheritedLayout(module.getDefinition()),
        null,
        null,
        0);
  }

  /** The layout that a running rollout introduces is not the module's until it is promoted. */
  private static int getInheritedLayout(ModuleDefinition module) {
    Rollout rollout = module.findRunningRollout();
    return (rollout == null
            ? module.getCurrentVersion()
            : module.getVersion(rollout.previousVersion()))
        .layout();
  }

  private void replyEmptyPage(Call call, ActiveStream stream, long codeId, byte[] pageToken) {
    boolean needsCode = !directory.getCandidates().hasCode(stream.tenant().getId(), codeId);
    call.replyAfterConfirmation(
        new BacktestPage(List.of(), BacktestCounts.ZERO, needsCode, pageToken));
  }

  void dropIdleBacktests() {
    long nowNanos = services.scheduler().getNowNanos();
    if (nowNanos >= getNextDeadlineNanos()) {
      nextIdleCheckNanos = nowNanos + IDLE_TIMEOUT_NANOS / 4;
      dropBacktests(
          entry ->
              !entry.getValue().lastCall.isUnanswered()
                  && nowNanos - entry.getValue().lastStepNanos > IDLE_TIMEOUT_NANOS);
    }
  }

  /** Returns when a backtest may next become idle. */
  long getNextDeadlineNanos() {
    return backtestsById.isEmpty() ? Long.MAX_VALUE : nextIdleCheckNanos;
  }

  /** Makes the backtests that hold the key start again from their tokens, and so without it. */
  void eraseKey(int streamId, String key) {
    dropBacktests(
        entry ->
            entry.getKey().scope().streamId() == streamId && entry.getValue().backtest.hasKey(key));
  }

  void close() {
    dropBacktests(_ -> true);
  }

  private void dropBacktests(Predicate<Map.Entry<BacktestId, OpenBacktest>> filter) {
    backtestsById.entrySet().stream()
        .filter(filter)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::dropBacktest);
  }

  private void dropBacktest(BacktestId id) {
    if (backtestsById.remove(id) != null) {
      memory.getRebuildPool().release(id.scope().tenantId(), RebuildRequests.REBUILD_BYTES);
    }
  }

  /** A request that continues a backtest. */
  private final class PageRequest {
    private final Call call;
    private final String moduleName;
    private final byte[] pageToken;
    private final BacktestToken token;
    private final BacktestId id;
    private final long deadlineNanos;

    /** It does not keep {@code request}, whose code is not charged to the queue. */
    PageRequest(Call call, BacktestModule request, HistoryScope scope) {
      this.call = call;
      moduleName = request.module();
      pageToken = request.pageToken();
      token = RecordCodec.decode(BacktestToken.class, pageToken);
      id = new BacktestId(scope, request.codeId(), token.id());
      deadlineNanos = services.scheduler().getNowNanos() + RebuildRequests.MAX_CALL_NANOS;
    }

    Task.Progress runStep(ActiveStream stream) {
      try {
        return advanceBacktest(stream, services.scheduler().getNowNanos());
      } catch (RuntimeException e) {
        dropBacktest(id);
        throw e;
      }
    }

    private Task.Progress advanceBacktest(ActiveStream stream, long nowNanos) {
      ActiveModule module = stream.getModule(moduleName, id.scope().moduleId());
      GuestModule code = directory.getCandidates().findModule(stream.tenant().getId(), id.codeId());
      OpenBacktest open = code == null ? null : findOrOpenBacktest(module, nowNanos);
      if (code == null || open == null) {
        if (nowNanos < deadlineNanos) {
          return Task.Progress.BLOCKED;
        }
        replyEmptyPage(call, stream, id.codeId(), pageToken);
        return Task.Progress.DONE;
      }
      open.lastCall = call;
      open.lastStepNanos = nowNanos;
      Task.Progress progress =
          services.waiting().hasMessageFrom(stream.id(), nowNanos - MAX_MESSAGE_DELAY_NANOS)
              ? Task.Progress.BLOCKED
              : open.guard.runStep(() -> open.backtest.runStep(stream, module, code));
      if (progress != Task.Progress.DONE && nowNanos < deadlineNanos) {
        return progress;
      }
      call.reserveReply(open.backtest.getPageBytes());
      BacktestPage page = open.backtest.takePage();
      open.expectedToken = page.nextPageToken();
      if (page.nextPageToken().length == 0) {
        dropBacktest(id);
      }
      call.replyAfterConfirmation(page);
      return Task.Progress.DONE;
    }

    /** A binary that has been deployed keeps the layout that it had, as in a rollback. */
    private int getUndeclaredLayout(ActiveModule module) {
      String sha256 = directory.getCandidates().findSha256(id.scope().tenantId(), id.codeId());
      return module.getDefinition().versions().reversed().stream()
          .filter(version -> version.sha256().equals(sha256))
          .findFirst()
          .map(ModuleDefinition.Version::layout)
          .orElse(token.layout());
    }

    /** Returns null while the tenant has no room for another backtest. */
    private @Nullable OpenBacktest findOrOpenBacktest(ActiveModule module, long nowNanos) {
      OpenBacktest open = backtestsById.get(id);
      if (open != null && Arrays.equals(open.expectedToken, pageToken)) {
        return open;
      }
      dropBacktest(id);
      HistoryScope scope = id.scope();
      Backtest backtest =
          new Backtest(
              token.withLayout(getUndeclaredLayout(module)),
              next -> new BacktestBatch(services, directory, scope, next));
      if (memory.tryAcquireRebuildBytes(
          scope.tenantId(), RebuildRequests.REBUILD_BYTES, nowNanos)) {
        backtestsById.put(id, new OpenBacktest(backtest, services.createGuard(), pageToken, call));
      }
      return backtestsById.get(id);
    }
  }
}
