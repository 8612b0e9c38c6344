package dev.pawl.server.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cel.runtime.CelEvaluationException;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.QueryEvaluator.Candidate;
import dev.pawl.engine.runtime.QueryEvaluator.Verdict;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.InstanceQuery;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides one query for one instance at a time. Not thread-safe. */
final class CompiledQuery {
  private static final int MAX_REASON_LENGTH = 200;
  private static final int FUEL_PER_STATE_BYTE = 8;
  private static final int FUEL_PER_COST = 4;
  private static final int FUEL_PER_EXCEPTION = 8_000;

  private static final Verdict MATCH = new Verdict.Match(null);
  private static final Verdict MISMATCH = new Verdict.Mismatch();
  private static final Verdict NOT_JSON = new Verdict.Unreadable("the state is not JSON");
  private static final Verdict NOT_BOOLEAN =
      new Verdict.Unreadable("where is neither true nor false");
  private static final Verdict NOT_CONVERTED =
      new Verdict.Unreadable("the state is not converted to the layout that its key runs");

  private final @Nullable CelFilter filter;
  private final boolean isStateFiltered;
  private final List<String> fields;
  private long fuel;

  /** Throws a {@link PawlException} if the expression is invalid. */
  CompiledQuery(InstanceQuery query) {
    filter = query.where() == null ? null : new CelFilter(query.where());
    isStateFiltered = filter != null && filter.readsState();
    fields = query.fields();
  }

  /** Throws a {@link PawlException} if the expression exceeds its cost limit. */
  Verdict evaluate(Candidate candidate, JsonStates json) {
    Slice state = candidate.state();
    try {
      if (filter != null) {
        if (isStateFiltered && state == null) {
          return NOT_CONVERTED;
        }
        Object value =
            evaluateFilter(
                filter,
                candidate.key(),
                isStateFiltered && state != null ? json.readValue(chargeParsing(state)) : null);
        if (!Boolean.TRUE.equals(value)) {
          return value instanceof Boolean ? MISMATCH : NOT_BOOLEAN;
        }
      }
      if (fields.isEmpty()) {
        return MATCH;
      }
      return state == null
          ? NOT_CONVERTED
          : new Verdict.Match(json.selectFields(chargeParsing(state), fields));
    } catch (IOException _) {
      fuel += FUEL_PER_EXCEPTION;
      return NOT_JSON;
    } catch (CelEvaluationException e) {
      fuel += FUEL_PER_EXCEPTION;
      return new Verdict.Unreadable(describeError(e));
    }
  }

  private Object evaluateFilter(CelFilter where, Slice key, @Nullable Object state)
      throws CelEvaluationException {
    try {
      return where.evaluate(key, state);
    } finally {
      fuel += FUEL_PER_COST * where.getCost();
    }
  }

  private Slice chargeParsing(Slice state) {
    fuel += (long) FUEL_PER_STATE_BYTE * state.getLength();
    return state;
  }

  /** The message may quote a state, which can be long and have unpaired surrogates. */
  private static String describeError(CelEvaluationException error) {
    String message = String.valueOf(error.getMessage());
    return new String(
        message.substring(0, Math.min(message.length(), MAX_REASON_LENGTH)).getBytes(UTF_8), UTF_8);
  }

  /** Returns the fuel that was used since the last call. */
  long takeFuel() {
    long usedFuel = fuel;
    fuel = 0;
    return usedFuel;
  }
}
