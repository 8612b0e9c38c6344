package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.engine.runtime.QueryEvaluator.Evaluation;
import dev.pawl.engine.runtime.QueryEvaluator.Verdict;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.BacktestModule;
import dev.pawl.protocol.PartitionRequest.BacktestPage;
import dev.pawl.protocol.PartitionRequest.CandidateCode;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.GetTotals;
import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.ListDeadLetters;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import dev.pawl.protocol.PartitionRequest.MeasureLag;
import dev.pawl.protocol.PartitionRequest.PauseForwarding;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.PartitionRequest.QueryInstances;
import dev.pawl.protocol.PartitionRequest.ReadCut;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.RebuildPage;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.TakeCut;
import dev.pawl.protocol.PartitionRequest.WatchOutputs;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.InstanceQuery;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.api.StateVersions;
import dev.pawl.storage.GroupLog;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Throws at each step of each kind of read. Only that request may fail, and it frees its memory.
 */
@Tag("slow")
class RequestErrorsTest {
  /** A callback of three slices. */
  private static final String LONG_SCRIPT = "burn 600000";

  /** A partition whose rows are in the store, and whose instances all need a conversion. */
  static final class FaultyPartition {
    final PartitionFixture fixture = new PartitionFixture(64 << 20);
    final List<RuntimeException> errors = new ArrayList<>();
    final long sinceMillis;
    final long outputSequence;
    int remainingStepCount = -1;

    FaultyPartition() {
      ModuleFixture module = new ModuleFixture(fixture);
      module.deployDeclared("log first", false, null);
      fixture.replica.lacksInputs = index -> index % 2 == 0;
      fixture.advanceMillis(10);
      sinceMillis = fixture.epochMillis;
      for (String key : List.of("a", "b")) {
        fixture.send(1, key, "append x; emit one");
        fixture.send(1, key, "trap dead");
        fixture.send(1, key, "append y; emit two; " + LONG_SCRIPT);
      }
      outputSequence = fixture.call(createOutputRead()).outputs().getLast().sequence();
      module.deployDeclared("append z; " + LONG_SCRIPT, true, new StateVersions(2, 1));
      fixture.flush();
      fixture.restart();
      fixture.requestErrorListener = errors::add;
      fixture.queryEvaluator =
          (_, _) ->
              (candidates, callback) -> {
                throwIfDue();
                List<Verdict> verdicts =
                    candidates.stream().<Verdict>map(_ -> new Verdict.Match(null)).toList();
                callback.accept(new Evaluation(verdicts, 1, null));
              };
      fixture.sliceListener = this::throwIfDue;
      fixture.sessionListener = this::throwIfDue;
      fixture.replica.readListener = this::throwIfDue;
      fixture.replica.payloadFilter = payload -> remainingStepCount-- == 0 ? null : payload;
    }

    /** A replica that cannot load its instances or queues cannot apply its log either. */
    private static boolean isSharedLoad() {
      return isInMethod("readUpToLimit", "readRows");
    }

    private void throwIfDue() {
      if (remainingStepCount >= 0 && !isSharedLoad() && remainingStepCount-- == 0) {
        throw new IllegalStateException("injected");
      }
    }

    /** Lets time pass, since the fakes may complete a read before its task has blocked. */
    <R extends Record> R call(PartitionRequest<R> request) {
      long requestId = fixture.submitCall(request);
      for (int count = 0; count < 1_000 && !fixture.isAnswered(requestId); count++) {
        fixture.pauseMillis(5);
      }
      return fixture.getReply(requestId, request);
    }

    void runBacktest() {
      CandidateCode code = new CandidateCode("log".getBytes(UTF_8), new byte[] {1, 1});
      BacktestModule request =
          new BacktestModule(1, "m", PartitionRequest.UNCHECKED, sinceMillis, 1, null, Bytes.EMPTY);
      for (BacktestPage page = call(request);
          page.nextPageToken().length > 0;
          page = call(request)) {
        request = request.createNext(page, code);
      }
    }

    void runDryRebuild() {
      RebuildInstances request = new RebuildInstances(1, "m", null, /* isDryRun= */ true);
      RebuildPage page = call(request);
      while (page.nextPageToken().length > 0) {
        page = call(request.withPageToken(page.nextPageToken()));
      }
    }

    /** The flush of the cut is no part of a read, and neither is the replica's own dispatch. */
    void readCut() {
      int stepCount = remainingStepCount;
      remainingStepCount = -1;
      fixture.sessionListener = () -> {};
      fixture.call(new TakeCut(7, fixture.call(new PauseForwarding(7))));
      remainingStepCount = stepCount;
      fixture.call(new ReadCut(7, Bytes.EMPTY));
    }
  }

  private static ReadOutputs createOutputRead() {
    return new ReadOutputs(1, null, PartitionRequest.STORED_CURSOR, 0);
  }

  private static Named<Consumer<FaultyPartition>> createCase(PartitionRequest<?> request) {
    return Named.of(request.getClass().getSimpleName(), it -> it.call(request));
  }

  static Stream<Named<Consumer<FaultyPartition>>> listReads() {
    return Stream.of(
        createCase(new GetInstance(1, "m", "a")),
        createCase(new ListInstances(1, "m", Bytes.EMPTY)),
        createCase(new QueryInstances(1, "m", InstanceQuery.where("true"), false, Bytes.EMPTY)),
        createCase(new ReplayInstance(1, "m", "a", 1, /* isVerbose= */ true, 0)),
        createCase(createOutputRead()),
        createCase(new WatchOutputs(0, 0, List.of())),
        createCase(new MeasureLag(1, "default", 0)),
        createCase(new ListDeadLetters(1, 0)),
        createCase(new GetUsage(1)),
        createCase(new GetTotals(1, /* includesHistory= */ true)),
        Named.of(
            "replay by output id",
            it -> it.call(new ReplayInstance(1, "m", "", 1, true, it.outputSequence))),
        Named.of("long poll", it -> it.call(new ReadOutputs(1, null, it.outputSequence, 100))),
        Named.of("backtest", FaultyPartition::runBacktest),
        Named.of("dry rebuild", FaultyPartition::runDryRebuild),
        Named.of("backup", FaultyPartition::readCut));
  }

  @ParameterizedTest
  @MethodSource("listReads")
  void exceptionAtAnyStepFailsOnlyItsRequest(Consumer<FaultyPartition> read) {
    for (int stepIndex = 0; ; stepIndex++) {
      FaultyPartition partition = new FaultyPartition();
      partition.remainingStepCount = stepIndex;
      ErrorCode code = null;
      try {
        read.accept(partition);
      } catch (PawlException e) {
        code = e.getCode();
      }
      if (partition.remainingStepCount >= 0) {
        assertThat(code).isNull();
        assertThat(stepIndex).isPositive();
        return;
      }
      assertThat(code).as("step %d", stepIndex).isEqualTo(ErrorCode.INTERNAL);
      assertThat(partition.errors).hasSize(1);
      assertRecovered(partition, read);
    }
  }

  private static void assertRecovered(FaultyPartition partition, Consumer<FaultyPartition> read) {
    PartitionFixture fixture = partition.fixture;
    NodeMemory memory = fixture.engine.getMemory();
    assertThat(memory.getRebuildPool().getUsedAmount()).isZero();
    assertThat(memory.getPausedReplayPool().getUsedAmount()).isZero();
    assertThat(fixture.engine.getMetrics().getQueuedBytes().get()).isZero();
    read.accept(partition);
    assertThat(fixture.send(1, "a", "append !; " + LONG_SCRIPT)).isEqualTo("APPLIED");
    fixture.restart();
    assertThat(List.of("a", "b")).map(fixture::getState).containsExactly("xyz!", "xyz");
  }

  @Test
  void exceptionWhileAChangeIsAppendedStopsTheNode() {
    FaultyPartition partition = new FaultyPartition();
    PartitionFixture fixture = partition.fixture;
    List<InstanceState> states = List.of(new InstanceState("c", new byte[1]));
    fixture.replica.clockCheck =
        () -> {
          if (isInMethod("appendPut")) {
            throw new IllegalStateException("injected");
          }
          return true;
        };

    assertThatThrownBy(() -> fixture.call(new PutInstances(1, "m", states, null)))
        .isInstanceOf(IllegalStateException.class)
        .hasMessage("injected");
    assertThat(partition.errors).isEmpty();
  }

  private static boolean isInMethod(String... names) {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> List.of(names).contains(frame.getMethodName())));
  }

  @Test
  void guardedVisitorForwardsEveryMethod() {
    assertThat(GuardedVisitor.class.getDeclaredMethods())
        .extracting(Method::getName)
        .containsAll(
            Stream.of(GroupLog.HistoryVisitor.class.getMethods()).map(Method::getName).toList());
  }
}
