package dev.pawl.server.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.QueryEvaluator;
import dev.pawl.engine.runtime.QueryEvaluator.Candidate;
import dev.pawl.engine.runtime.QueryEvaluator.Evaluation;
import dev.pawl.engine.runtime.QueryEvaluator.Verdict;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.InstanceQuery;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueryWorkersTest implements Clock {
  private static final String STATE =
      """
      {"speed": 91, "fuel": 0.50, "id": 9007199254740993, "driver": null, "name": "Zoë",
       "position": {"lat": 52.5}, "faults": ["P1", "P7"], "max-load": 3}""";

  private static final String LARGE_STATE =
      "{\"text\": \"%s\", \"list\": %s}"
          .formatted("1s".repeat(15_000), Collections.nCopies(1_000, 7));

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final QueryWorkers workers = new QueryWorkers(tasks::add, this);
  private final QueryEvaluator evaluator = workers.createEvaluator(Runnable::run);
  private long nowNanos;
  private long nanosPerReading;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          state.speed > 90                                 ; true
          state.speed > 91                                 ; false
          state.speed == 91 && state.speed == 91.0         ; true
          state.speed in [90, 91]                          ; true
          state.speed / 2 == 45.5 && 1 - state.fuel == 0.5 ; true
          state.speed * 2 + 0.5 == 182.5                   ; true
          int(state.speed) % 2 == 1 && 7 / 2 == 3          ; true
          state.id == 9007199254740993                     ; true
          state.id == 9007199254740992                     ; false
          state.driver == null && has(state.driver)        ; true
          has(state.absent) && state.absent > 1            ; false
          state.position.lat > 52 && state['max-load'] < 4 ; true
          state.faults.exists(code, code == 'P7')          ; true
          size(state.faults.filter(code, code > 'P1')) == 1; true
          state.name.contains('ë') && key == 'bus-4'       ; true
          state.speed * 2.0 == 182 && type(key) == string  ; true
          .state.speed > 90                                ; true
          0.0 / 0 > 90 || 90 <= 0.0 / 0 || 0.0 / 0 == 0.0 / 0; false
          [0.0 / 0].all(x, x != x && !(x in [x]))          ; true
          -0.0 >= 0 && -0.0 in [0] && [-0.0] == [0u]       ; true
          state.position == state.position && 'lat' in state.position; true
          state.position == state || state.faults == ['P1']; false
          '\\uFFFD' < '\\U0001F600' && b'a' < b'\\xff' && false < true; true
          timestamp(1) < timestamp(2) && duration('1s') < duration('1m'); true
          null == null && 'a' != 1 && b'a' == b'a' && !(1 in state); true
          key.startsWith('van')                            ; false
          """)
  void decidesCondition(String where, boolean isMatch) {
    assertThat(decide(InstanceQuery.where(where), STATE))
        .isEqualTo(isMatch ? new Verdict.Match(null) : new Verdict.Mismatch());
  }

  @ParameterizedTest
  @ValueSource(strings = {" ", "abc", "{\"speed\": 91", "{\"speed\": 91} 1", "\0\0\0[", "[1,]"})
  void stateThatIsNotJsonIsUnreadableOnlyIfTheQueryReadsIt(String state) {
    Verdict notJson = new Verdict.Unreadable("the state is not JSON");
    assertThat(decide(InstanceQuery.where("state.speed > 90"), state)).isEqualTo(notJson);
    assertThat(decide(new InstanceQuery(null, List.of("speed")), state)).isEqualTo(notJson);
    assertThat(decide(InstanceQuery.where("key == 'bus-4'"), state))
        .isInstanceOf(Verdict.Match.class);
  }

  @Test
  void overlongUtf8IsNotJson() {
    byte[] state = {'"', (byte) 0xC0, (byte) 0xB1, '"'};
    Candidate candidate = new Candidate(Slice.of(new byte[0]), Slice.of(state));

    assertThat(evaluate(InstanceQuery.where("state == '1'"), List.of(candidate)).verdicts())
        .containsExactly(new Verdict.Unreadable("the state is not JSON"));
  }

  @Test
  void emptyStateIsAnEmptyObject() {
    assertThat(decide(InstanceQuery.where("!has(state.driver)"), ""))
        .isInstanceOf(Verdict.Match.class);
    assertThat(((Verdict.Match) decide(new InstanceQuery(null, List.of("speed")), "")).fields())
        .asString(UTF_8)
        .isEqualTo("{}");
  }

  @Test
  void comparisonsOfIntegersAreExactAtTheLimitsOfEachType() {
    List<BigInteger> values =
        Stream.of(0, 53, 63, 64)
            .flatMap(
                exponent ->
                    Stream.of(-2, -1, 0, 1)
                        .map(
                            offset -> BigInteger.TWO.pow(exponent).add(BigInteger.valueOf(offset))))
            .flatMap(value -> Stream.of(value, value.negate()))
            .filter(value -> value.bitLength() <= (value.signum() < 0 ? 63 : 64))
            .toList();
    for (BigInteger left : values) {
      for (BigInteger right : values) {
        int order = left.compareTo(right);
        String literal = right + (right.signum() < 0 ? "" : "u");
        for (String operand : List.of("state.right", literal)) {
          String where =
              "[state.left < %1$s, state.left == %1$s, state.left >= %1$s] == [%2$b, %3$b, %4$b]"
                  .formatted(operand, order < 0, order == 0, order >= 0);
          String state = "{\"left\": %d, \"right\": %d}".formatted(left, right);
          assertThat(decide(InstanceQuery.where(where), state))
              .as("%s on %s", where, state)
              .isInstanceOf(Verdict.Match.class);
        }
      }
    }
  }

  @Test
  void arithmeticOnAUintIsExactOrFails() {
    String state = "18446744073709551615";

    assertThat(decide(InstanceQuery.where("state - 1 == 18446744073709551614u"), state))
        .isInstanceOf(Verdict.Match.class);
    assertThat(decide(InstanceQuery.where("state * 0.5 > 9e18"), state))
        .isInstanceOf(Verdict.Match.class);
    for (String where : List.of("state + 1 > 0", "state / 0 > 0")) {
      assertThat(decide(InstanceQuery.where(where), state)).isInstanceOf(Verdict.Unreadable.class);
    }
  }

  @Test
  void failedExpressionAndUnconvertedStateAreUnreadable() {
    assertThat(decide(InstanceQuery.where("state.absent > 1"), STATE))
        .asString()
        .contains("Unreadable", "absent");
    assertThat(decide(InstanceQuery.where("state.name > 1"), STATE))
        .isInstanceOf(Verdict.Unreadable.class);
    assertThat(decide(InstanceQuery.where("state.speed"), STATE))
        .isInstanceOf(Verdict.Unreadable.class);
    assertThat(decide(InstanceQuery.where("state > 1"), "[".repeat(60_000)))
        .isInstanceOf(Verdict.Unreadable.class);
    assertThat(decide(InstanceQuery.where("state[state.text] > 1"), LARGE_STATE).toString())
        .hasSizeLessThan(300);
    assertThat(decide(InstanceQuery.where("state.speed > 1"), null))
        .asString()
        .contains("not converted");
    assertThat(decide(new InstanceQuery(null, List.of("speed")), null))
        .asString()
        .contains("not converted");
  }

  @Test
  void fieldsKeepTheirExactValues() {
    var query =
        new InstanceQuery(
            null, List.of("id", "fuel", "absent", "position.lat", "speed.x", "driver"));

    assertThat(((Verdict.Match) decide(query, STATE)).fields())
        .asString(UTF_8)
        .isEqualTo("{\"id\":9007199254740993,\"fuel\":0.50,\"position.lat\":52.5,\"driver\":null}");
  }

  static Stream<String> listInvalidExpressions() {
    return Stream.of(
        "",
        "state.speed >",
        "speed > 90",
        "exit()",
        "key.matches('((a{1000}){1000}){1000}')",
        "matches(key, 'a')",
        "[1]" + ".map(x, {x: x})".repeat(25) + " == []",
        "(".repeat(1_000) + "true" + ")".repeat(1_000),
        "state" + ".a".repeat(1_000),
        "1" + "+1".repeat(1_000) + " > 0");
  }

  @ParameterizedTest
  @MethodSource("listInvalidExpressions")
  void refusesInvalidExpressionWithoutAnyState(String where) {
    Evaluation evaluation = evaluate(InstanceQuery.where(where), List.of());

    assertThat(evaluation.failure().code()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(evaluation.failure().message()).startsWith("where is invalid");
  }

  static Stream<String> listCostlyExpressions() {
    return Stream.of(
        "state.list.all(a, state.list.all(b, state.list.all(c, state.list.all(d, true))))",
        "state.list.all(a, state.list.all(b, true)) || true",
        "state.list.exists(a, state.list.exists(b, b.x || b.y))",
        "state.list.exists_one(a, state.list.exists(b, b.x) || true)",
        "[key]" + ".map(x, x + x + x + x)".repeat(20) + " == []",
        "[bytes(key)]" + ".map(x, x + x + x + x)".repeat(20) + " == []",
        "size([[1]]" + ".map(x, x + x + x + x)".repeat(20) + "[0]) > 0",
        "[1]" + ".map(x, [x, x, x, x])".repeat(20) + ".all(x, x == dyn([x]))",
        "state.list.all(a, state == state)",
        "state.list.all(a, state.text.contains('x') == false)",
        "state.list.all(a, state.list == state.list)",
        "state.list.all(a, size(state.text) > 0)",
        "state.text.contains(state.text + 'x')",
        "duration(state.text) > duration('1s')");
  }

  @ParameterizedTest
  @MethodSource("listCostlyExpressions")
  void refusesExpressionPastTheCostLimit(String where) {
    Evaluation evaluation =
        evaluate(InstanceQuery.where(where), List.of(createCandidate(LARGE_STATE)));

    assertThat(evaluation.failure()).asString().contains("INVALID_ARGUMENT", "cost limit");
    assertThat(evaluation.fuel()).isGreaterThan(CostMeter.MAX_COST);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "size(state.list.filter(x, x > 1 && x < size(state.list))) == 1000",
        "state.list.map(x, x + state.list[0]).all(x, x == 14)",
        "(state.list + state.list).all(x, x > 1)",
        "state.text.contains('s1s1s1s1s1')"
      })
  void linearWorkOnALargeStateIsWithinTheCostLimit(String where) {
    assertThat(decide(InstanceQuery.where(where), LARGE_STATE)).isInstanceOf(Verdict.Match.class);
  }

  @Test
  void tenantsTakeTurnsAndASliceEndsOnTime() {
    nanosPerReading = 4_000_000;
    List<String> slices = new ArrayList<>();
    for (int tenantId : new int[] {1, 1, 1, 2}) {
      evaluator
          .openSession(tenantId, InstanceQuery.where("true"))
          .evaluate(
              Collections.nCopies(100, createCandidate(STATE)),
              evaluation -> slices.add(tenantId + ":" + evaluation.verdicts().size()));
    }

    tasks.forEach(Runnable::run);

    assertThat(slices).containsExactly("1:3", "2:3", "1:3", "1:3");
  }

  @Test
  void warmUpRunsOnce() {
    workers.startWarmUp();
    workers.startWarmUp();

    assertThat(tasks).hasSize(1).allSatisfy(Runnable::run);
  }

  private Verdict decide(InstanceQuery query, String state) {
    Evaluation evaluation = evaluate(query, List.of(createCandidate(state)));
    assertThat(evaluation.failure()).isNull();
    return evaluation.verdicts().getFirst();
  }

  private Evaluation evaluate(InstanceQuery query, List<Candidate> candidates) {
    List<Evaluation> evaluations = new ArrayList<>();
    evaluator.openSession(1, query).evaluate(candidates, evaluations::add);
    tasks.remove().run();
    return evaluations.getFirst();
  }

  private static Candidate createCandidate(String state) {
    return new Candidate(
        Slice.of("bus-4".getBytes(UTF_8)), state == null ? null : Slice.of(state.getBytes(UTF_8)));
  }

  @Override
  public long getMonotonicNanos() {
    nowNanos += nanosPerReading;
    return nowNanos;
  }

  @Override
  public long getEpochMillis() {
    return 0;
  }
}
