package dev.pawl.server.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.QueryEvaluator;
import dev.pawl.engine.runtime.QueryEvaluator.Candidate;
import dev.pawl.engine.runtime.QueryEvaluator.Evaluation;
import dev.pawl.engine.runtime.QueryEvaluator.Verdict;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.InstanceQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares an executor among the tenants that have queries, by round robin on time slices.
 * Thread-safe. The engine charges the memory of each waiting evaluation.
 */
public final class QueryWorkers {
  private static final Logger LOG = LoggerFactory.getLogger(QueryWorkers.class);
  private static final long SLICE_NANOS = 10_000_000;
  private static final int FUEL_PER_COMPILATION = 200_000;
  private static final int WARM_UP_STATE_COUNT = 200;
  private static final int WARM_UP_QUERY_COUNT = 200;

  private final Executor executor;
  private final Clock clock;
  private final SequencedMap<Integer, Queue<Runnable>> tasksByTenantId = new LinkedHashMap<>();
  private final AtomicBoolean isWarmUpStarted = new AtomicBoolean();

  public QueryWorkers(Executor executor, Clock clock) {
    this.executor = executor;
    this.clock = clock;
  }

  /** Returns the evaluator whose callbacks run on {@code loop}. */
  public QueryEvaluator createEvaluator(Executor loop) {
    return (tenantId, query) -> new Session(tenantId, query, loop);
  }

  /**
   * Loads and compiles the evaluator's code, once, so that the first query does not wait for it.
   */
  public void startWarmUp() {
    if (!isWarmUpStarted.getAndSet(true)) {
      executor.execute(this::warmUp);
    }
  }

  /** It ends when a query waits, which continues its work. */
  private void warmUp() {
    List<Candidate> candidates = new ArrayList<>();
    for (int index = 0; index < WARM_UP_STATE_COUNT; index++) {
      String state =
          "{\"speed\":%s,\"position\":{\"lat\":52.5},\"faults\":[\"P%d\"],\"isMoving\":true,\"time\":1800000000000}"
              .formatted(
                  index % 2 == 0 ? Integer.toString(index) : Double.toString(index / 7.0), index);
      candidates.add(new Candidate(Slice.of(new byte[] {'k'}), Slice.of(state.getBytes(UTF_8))));
    }
    InstanceQuery query =
        InstanceQuery.where("state.speed > 90 && state.position.lat < 53.0 || key == ''");
    for (int index = 0; index < WARM_UP_QUERY_COUNT && !hasTasks(); index++) {
      var _ = new Session(0, query, Runnable::run).runSlice(candidates);
    }
  }

  private void submit(int tenantId, Runnable task) {
    synchronized (this) {
      tasksByTenantId.computeIfAbsent(tenantId, _ -> new ArrayDeque<>()).add(task);
    }
    executor.execute(() -> takeNextTask().run());
  }

  private synchronized boolean hasTasks() {
    return !tasksByTenantId.isEmpty();
  }

  private synchronized Runnable takeNextTask() {
    Map.Entry<Integer, Queue<Runnable>> next = requireNonNull(tasksByTenantId.pollFirstEntry());
    Runnable task = next.getValue().remove();
    if (!next.getValue().isEmpty()) {
      tasksByTenantId.putLast(next.getKey(), next.getValue());
    }
    return task;
  }

  private final class Session implements QueryEvaluator.Session {
    private final int tenantId;
    private final InstanceQuery query;
    private final Executor loop;
    private @Nullable CompiledQuery compiled;

    Session(int tenantId, InstanceQuery query, Executor loop) {
      this.tenantId = tenantId;
      this.query = query;
      this.loop = loop;
    }

    @Override
    public void evaluate(List<Candidate> candidates, Consumer<Evaluation> callback) {
      submit(
          tenantId,
          () -> {
            Evaluation evaluation = runSlice(candidates);
            loop.execute(() -> callback.accept(evaluation));
          });
    }

    private Evaluation runSlice(List<Candidate> candidates) {
      long deadlineNanos = clock.getMonotonicNanos() + SLICE_NANOS;
      long fuel = compiled == null ? FUEL_PER_COMPILATION : 0;
      List<Verdict> verdicts = new ArrayList<>(candidates.size());
      Failure failure = null;
      try {
        if (compiled == null) {
          compiled = new CompiledQuery(query);
        }
        JsonStates json = new JsonStates();
        for (Candidate candidate : candidates) {
          verdicts.add(compiled.evaluate(candidate, json));
          if (clock.getMonotonicNanos() >= deadlineNanos) {
            break;
          }
        }
      } catch (PawlException e) {
        failure = e.toFailure();
      } catch (RuntimeException | StackOverflowError | AssertionError | LinkageError e) {
        // The evaluator is a library, and an evaluation changes nothing that others share.
        LOG.error("A query of tenant {} failed unexpectedly", tenantId, e);
        failure = Failure.of(ErrorCode.INTERNAL, "the query failed; the node's log has the cause");
      }
      return new Evaluation(verdicts, fuel + (compiled == null ? 0 : compiled.takeFuel()), failure);
    }
  }
}
