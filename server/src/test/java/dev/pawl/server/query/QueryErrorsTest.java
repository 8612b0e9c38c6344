package dev.pawl.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.runtime.QueryEvaluator.Candidate;
import dev.pawl.engine.runtime.QueryEvaluator.Evaluation;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.values.InstanceQuery;
import dev.pawl.server.SystemClock;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class QueryErrorsTest {
  static Stream<Error> listErrors() {
    return Stream.of(new AssertionError(), new NoSuchMethodError(), new StackOverflowError());
  }

  @ParameterizedTest
  @MethodSource("listErrors")
  void errorInAnEvaluationFailsOnlyItsQuery(Error error) {
    List<Candidate> failingCandidates =
        new AbstractList<>() {
          @Override
          public Candidate get(int index) {
            throw error;
          }

          @Override
          public int size() {
            return 1;
          }
        };
    List<Evaluation> evaluations = new ArrayList<>();

    new QueryWorkers(Runnable::run, new SystemClock())
        .createEvaluator(Runnable::run)
        .openSession(1, InstanceQuery.where("true"))
        .evaluate(failingCandidates, evaluations::add);

    assertThat(evaluations).map(it -> it.failure().code()).containsExactly(ErrorCode.INTERNAL);
  }
}
