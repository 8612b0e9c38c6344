package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.runtime.QueryEvaluator.Candidate;
import dev.pawl.engine.runtime.QueryEvaluator.Evaluation;
import dev.pawl.engine.runtime.QueryEvaluator.Verdict;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.QueryInstances;
import dev.pawl.protocol.PartitionRequest.QueryPage;
import dev.pawl.protocol.values.InstanceQuery;
import dev.pawl.protocol.values.InstanceQuery.Summary;
import dev.pawl.protocol.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The evaluator here matches the states that start with "y", in slices of random length. */
class QueryTest {
  private final Random random = new Random(1);
  private final Queue<Runnable> evaluations = new ArrayDeque<>();
  private PartitionFixture fixture;
  private Failure refusal;

  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 30})
  void pagesHaveEachMatchOnceAcrossRestarts(long memoryBudgetBytes) {
    createFixture(memoryBudgetBytes);
    TreeSet<String> expectedKeys = new TreeSet<>();
    for (int index = 0; index < 600; index++) {
      boolean isMatch = random.nextBoolean();
      fixture.send(
          1,
          "key" + index,
          "size %d;write 0 %s".formatted(1 + random.nextInt(9_000), isMatch ? "y" : "n"));
      if (isMatch) {
        expectedKeys.add("key" + index);
      }
    }

    // Pages end at their size, and then at their deadline.
    for (long millisPerSlice : new long[] {0, 200}) {
      List<Instance> matches = new ArrayList<>();
      Summary summary = Summary.EMPTY;
      int pageCount = 0;
      byte[] token = Bytes.EMPTY;
      do {
        QueryPage page = readPage(createRequest(false, token), millisPerSlice);
        matches.addAll(page.instances());
        summary = summary.add(page.summary());
        token = page.nextPageToken();
        pageCount++;
        assertThat(getChargedBytes()).isZero();
        fixture.restart();
      } while (token.length > 0);

      assertThat(pageCount).isGreaterThan(millisPerSlice == 0 ? 2 : 11);
      assertThat(matches).extracting(Instance::key).containsExactlyElementsOf(expectedKeys);
      assertThat(summary).isEqualTo(new Summary(expectedKeys.size(), 0, List.of()));
    }
    QueryPage counts = readPage(createRequest(true, Bytes.EMPTY), 0);
    assertThat(counts.summary().count()).isEqualTo(expectedKeys.size());
    assertThat(counts.instances()).isEmpty();
  }

  @Test
  void convertsIdleInstancesAndReportsThoseThatAFailedUpgradeLeftBehind() {
    createFixture(1 << 30);
    fixture.send(1, "k", "append n");
    fixture.changeCatalog(catalog -> catalog.replaceModule(1, "write 0 y"));
    assertThat(readPage(createRequest(true, Bytes.EMPTY), 0).summary().count()).isOne();

    fixture.changeCatalog(catalog -> catalog.replaceModule(1, "trap upgrade"));

    assertThat(readPage(createRequest(true, Bytes.EMPTY), 0).summary())
        .isEqualTo(new Summary(0, 1, List.of(new InstanceQuery.Unreadable("k", "unconverted"))));
  }

  @Test
  void erasedKeyIsNotFound() {
    createFixture(1 << 30);
    fixture.send(1, "erased", "append y");
    fixture.send(1, "kept", "append y");
    fixture.flush();
    fixture.call(new EraseKey(1, "erased"));

    assertThat(readPage(createRequest(false, Bytes.EMPTY), 0).instances())
        .extracting(Instance::key)
        .containsExactly("kept");
  }

  @Test
  void waitingQueryHoldsMemoryButDelaysNoMessageOrRead() {
    createFixture(1 << 30);
    long requestId = fixture.submitCall(createRequest(true, Bytes.EMPTY));
    fixture.runTurns(3);

    assertThat(fixture.send(1, "k", "append y")).isEqualTo("APPLIED");
    assertThat(fixture.getState("k")).isEqualTo("y");
    assertThat(fixture.isAnswered(requestId)).isFalse();
    assertThat(getChargedBytes()).isPositive();

    fixture.partition.onLeadershipLost();
    evaluations.remove().run();
    assertThat(getChargedBytes()).isZero();
  }

  @Test
  void refusalReachesTheCallerOfAnEmptyModule() {
    createFixture(1 << 30);
    refusal = Failure.of(ErrorCode.INVALID_ARGUMENT, "where is invalid");

    assertThat(fixture.getOutcome(runUntilAnswered(createRequest(true, Bytes.EMPTY), 0)))
        .contains("where is invalid");
    assertThat(getChargedBytes()).isZero();
  }

  private void createFixture(long memoryBudgetBytes) {
    fixture = new PartitionFixture(memoryBudgetBytes);
    fixture.queryEvaluator =
        (_, _) ->
            (candidates, callback) -> evaluations.add(() -> callback.accept(evaluate(candidates)));
  }

  private Evaluation evaluate(List<Candidate> candidates) {
    return new Evaluation(
        candidates.stream().limit(1 + random.nextInt(30)).map(QueryTest::decide).toList(),
        1_000,
        refusal);
  }

  private static Verdict decide(Candidate candidate) {
    if (candidate.state() == null) {
      return new Verdict.Unreadable("unconverted");
    }
    return candidate.state().decodeText().startsWith("y")
        ? new Verdict.Match(null)
        : new Verdict.Mismatch();
  }

  private static QueryInstances createRequest(boolean isCountOnly, byte[] token) {
    return new QueryInstances(1, "m", InstanceQuery.where("unused"), isCountOnly, token);
  }

  private QueryPage readPage(QueryInstances request, long millisPerSlice) {
    return fixture.getReply(runUntilAnswered(request, millisPerSlice), request);
  }

  private long runUntilAnswered(QueryInstances request, long millisPerSlice) {
    long requestId = fixture.submitCall(request);
    for (int turn = 0; turn < 100_000 && !fixture.isAnswered(requestId); turn++) {
      fixture.runTurns(1);
      if (!evaluations.isEmpty() && random.nextBoolean()) {
        fixture.pauseMillis(millisPerSlice);
        evaluations.remove().run();
      }
    }
    return requestId;
  }

  private long getChargedBytes() {
    return fixture.engine.getMemory().getRebuildPool().getUsedAmount();
  }
}
