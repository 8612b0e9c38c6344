package dev.pawl.engine.query;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.execution.Callbacks;
import dev.pawl.engine.instances.InstanceScan;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.QueryEvaluator;
import dev.pawl.engine.runtime.QueryEvaluator.Candidate;
import dev.pawl.engine.runtime.QueryEvaluator.Evaluation;
import dev.pawl.engine.runtime.QueryEvaluator.Verdict;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.protocol.PartitionRequest.QueryInstances;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds one page of a query. The event loop only copies instances, while the {@link
 * QueryEvaluator} works on the earlier copies. The token is that of an {@link InstanceScan}.
 */
final class QueryScan {
  private static final int MAX_COPIED_BYTES = 256 << 10;
  private static final int MAX_BATCH_BYTES = 128 << 10;

  /** An HTTP request holds up to 16 pages within its reservation. */
  private static final int MAX_PAGE_BYTES = 128 << 10;

  private static final int COPY_OVERHEAD_BYTES = 128;

  /**
   * The copies, the fields of one batch and the page, each with one more of the largest instance.
   */
  private static final int RESERVED_BYTES = 1536 << 10;

  /** Well below the time after which a client looks for another leader. */
  private static final long MAX_PAGE_NANOS = 500_000_000;

  private static final int FUEL_PER_INSTANCE = 200;

  private record Copy(byte[] instance, Candidate candidate) {
    int getSizeBytes() {
      return instance.length + COPY_OVERHEAD_BYTES;
    }
  }

  private final Call call;
  private final QueryInstances request;
  private final InstanceScan scan;
  private final QueryEvaluator.Session session;
  private final QueryResults results;
  private final Callbacks callbacks;
  private final Scheduler scheduler;
  private final WaitingWork waiting;
  private final NodeMemory memory;

  /** The instances that have no verdict in {@link #results} yet, in key order. */
  private final Deque<Copy> copies = new ArrayDeque<>();

  private int copiedBytes;
  private boolean hasMemory;
  private long deadlineNanos;
  private boolean isEvaluating;
  private boolean isQueryChecked;
  private @Nullable Evaluation evaluation;
  private @Nullable Slice lastResultKey;

  QueryScan(
      Call call,
      QueryInstances request,
      InstanceScan scan,
      QueryEvaluator.Session session,
      QueryResults results,
      Callbacks callbacks,
      Scheduler scheduler,
      WaitingWork waiting,
      NodeMemory memory) {
    this.call = call;
    this.request = request;
    this.scan = scan;
    this.session = session;
    this.results = results;
    this.callbacks = callbacks;
    this.scheduler = scheduler;
    this.waiting = waiting;
    this.memory = memory;
  }

  Task.Progress runStep(ActiveStream stream) {
    ActiveModule module = stream.getModule(request.module());
    if (!hasMemory && !tryAcquireMemory(stream.tenant().getId())) {
      return Task.Progress.BLOCKED;
    }
    if (evaluation != null) {
      addVerdicts(evaluation);
      evaluation = null;
    }
    if (!isEvaluating && isQueryChecked && isPageComplete()) {
      call.reserveReply(results.getSizeBytes());
      call.replyAfterConfirmation(
          results.createPage(
              copies.isEmpty()
                  ? scan.createToken()
                  : scan.createTokenAfter(requireNonNull(lastResultKey).toByteArray())));
      return Task.Progress.DONE;
    }
    boolean isCopying =
        copiedBytes < MAX_COPIED_BYTES
            && scan.runStep(module.getId(), key -> copyInstance(stream, module, key))
                == Task.Progress.YIELDED;
    boolean isBatchDue =
        !isCopying || copiedBytes >= MAX_BATCH_BYTES || scheduler.getNowNanos() >= deadlineNanos;
    if (!isEvaluating && (!isQueryChecked || (isBatchDue && !copies.isEmpty()))) {
      startEvaluation(stream);
    }
    boolean isFinished = !isEvaluating && scan.isFinished();
    return isCopying || isFinished ? Task.Progress.YIELDED : Task.Progress.BLOCKED;
  }

  private boolean tryAcquireMemory(int tenantId) {
    hasMemory = memory.tryAcquireRebuildBytes(tenantId, RESERVED_BYTES, scheduler.getNowNanos());
    if (hasMemory) {
      deadlineNanos = scheduler.getNowNanos() + MAX_PAGE_NANOS;
      call.setFinisher(
          _ -> {
            memory.getRebuildPool().release(tenantId, RESERVED_BYTES);
            return false;
          });
    }
    return hasMemory;
  }

  /** A page has at least one verdict, unless it is the last, so that every call advances. */
  private boolean isPageComplete() {
    return (copies.isEmpty() && scan.isFinished())
        || results.getSizeBytes() >= MAX_PAGE_BYTES
        || (lastResultKey != null && scheduler.getNowNanos() >= deadlineNanos);
  }

  /** Converts the instance like any read, but leaves it as it is if a quota pauses conversions. */
  private Task.Progress copyInstance(ActiveStream stream, ActiveModule module, Slice key) {
    Task.Progress progress = callbacks.prepare(stream, module, key);
    if (progress != Task.Progress.DONE) {
      return progress;
    }
    byte[] instance = callbacks.getPrepared(module, key).clone();
    if (Instances.exists(instance)) {
      Candidate candidate =
          new Candidate(
              Instances.viewKey(instance, new Slice()),
              callbacks.hasTargetLayout(module, key, instance)
                  ? Instances.viewState(instance, new Slice())
                  : null);
      Copy copy = new Copy(instance, candidate);
      copies.add(copy);
      copiedBytes += copy.getSizeBytes();
    }
    scheduler.chargeFuel(stream.tenant(), FUEL_PER_INSTANCE + instance.length / Long.BYTES);
    return Task.Progress.DONE;
  }

  /** The first batch may be empty, so that an invalid query is refused before any scan. */
  private void startEvaluation(ActiveStream stream) {
    List<Candidate> batch = new ArrayList<>();
    Iterator<Copy> iterator = copies.iterator();
    for (int batchBytes = 0; batchBytes < MAX_BATCH_BYTES && iterator.hasNext(); ) {
      Copy copy = iterator.next();
      batch.add(copy.candidate());
      batchBytes += copy.getSizeBytes();
    }
    isEvaluating = true;
    session.evaluate(
        batch,
        result -> {
          scheduler.readClock();
          scheduler.chargeFuel(stream.tenant(), result.fuel());
          // The work was not the loop's, so it counts only toward the quota.
          scheduler.correctShare(stream.tenant(), -result.fuel());
          evaluation = result;
          waiting.wakeBlockedQueues();
        });
  }

  private void addVerdicts(Evaluation result) {
    if (result.failure() != null) {
      throw result.failure().toException();
    }
    isEvaluating = false;
    isQueryChecked = true;
    for (Verdict verdict : result.verdicts()) {
      Copy copy = copies.remove();
      copiedBytes -= copy.getSizeBytes();
      lastResultKey = copy.candidate().key();
      results.add(lastResultKey, copy.instance(), verdict);
    }
  }
}
