package dev.pawl.engine.runtime;

import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.values.InstanceQuery;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Evaluates one event loop's queries on other threads. No method blocks. */
public interface QueryEvaluator {
  /** A copy of an instance, which nothing changes. {@code state} is null if it is not converted. */
  record Candidate(Slice key, @Nullable Slice state) {}

  /** What a query says about one candidate. */
  sealed interface Verdict {
    /** {@code fields} is the JSON object of the query's fields, or null if it has none. */
    record Match(byte @Nullable [] fields) implements Verdict {}

    record Mismatch() implements Verdict {}

    record Unreadable(String reason) implements Verdict {}
  }

  /**
   * The result of one time slice.
   *
   * @param verdicts for the first candidates: at least one, if there is any and no failure
   * @param failure why the whole query is refused, or null
   */
  record Evaluation(List<Verdict> verdicts, long fuel, @Nullable Failure failure) {}

  /** One query, which has at most one evaluation in progress. */
  interface Session {
    /** Passes the result to {@code callback} on the event loop, and never inside this call. */
    void evaluate(List<Candidate> candidates, Consumer<Evaluation> callback);
  }

  Session openSession(int tenantId, InstanceQuery query);
}
