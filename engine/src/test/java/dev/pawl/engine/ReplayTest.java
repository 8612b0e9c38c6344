package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.runtime.EngineConfig;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.Quotas;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks that a replay changes nothing, blocks nothing, and has bounded memory. */
@Tag("slow")
class ReplayTest {
  private PartitionFixture fixture = new PartitionFixture(64 << 20);

  /** Has the pool for rebuilds and replays of a node with {@code memory-mib=1024}. */
  private static EngineConfig createSmallPoolConfig() {
    var capacities =
        new NodeMemory.Capacities(Long.MAX_VALUE, 1L << 30, 1L << 30, 1L << 30, 40 << 20, 1);
    return new EngineConfig(64 << 20, 16 << 20, 1, new NodeMemory(capacities, () -> 0));
  }

  /** Lets time pass until one request is answered. */
  private Replay readPage(ReplayInstance request) {
    long requestId = fixture.submitCall(request);
    for (int index = 0; index < 50 && !fixture.isAnswered(requestId); index++) {
      fixture.pauseMillis(100);
    }
    assertThat(fixture.isAnswered(requestId)).isTrue();
    return fixture.getReply(requestId, request);
  }

  private Replay readLastPage(ReplayInstance request) {
    return Stream.generate(() -> readPage(request))
        .limit(1_000)
        .filter(page -> !page.isUnfinished())
        .findFirst()
        .orElseThrow();
  }

  private void setFuelPerSecond(long fuel) {
    Quotas.Limit limit = new Quotas.Limit(Quotas.Kind.FUEL_PER_SECOND, fuel);
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(limit))));
  }

  /** Gives key {@code k} a history of about 2 MB, whose replay then takes about a minute. */
  private void createLongHistory() {
    setFuelPerSecond(1L << 40);
    for (int index = 0; index < 60; index++) {
      assertThat(fixture.send(1, "k", "append a; burn 1000000 " + "x".repeat(32_000)))
          .isEqualTo("APPLIED");
      fixture.advanceMillis(400);
    }
    setFuelPerSecond(1_000_000);
  }

  @Test
  void convertsNoInstance() {
    ModuleFixture module = new ModuleFixture(fixture);
    module.deployBinary("append a", false);
    fixture.send(1, "k", "$version");
    module.deployBinary("append U; emit converted", true);

    assertThat(fixture.call(new ReplayInstance(1, "m", "k")).isMatch()).isTrue();
    module.restoreVersion(1, false);

    assertThat(fixture.getState("k")).isEqualTo("a");
    assertThat(fixture.readOutputs()).isEmpty();
  }

  @Test
  void outlastsTheTimeoutOfARequest() {
    createLongHistory();
    long startMillis = fixture.epochMillis;

    assertThat(readLastPage(new ReplayInstance(1, "m", "k", 1)))
        .extracting(Replay::isMatch, Replay::isFromCreation, Replay::stepCount)
        .containsExactly(true, true, 60L);
    assertThat(fixture.epochMillis - startMillis).isGreaterThan(30_000);
  }

  @Test
  void startsAgainOnANewLeader() {
    createLongHistory();
    ReplayInstance request = new ReplayInstance(1, "m", "k", 1);
    assertThat(readPage(request).isUnfinished()).isTrue();

    fixture.restart();
    assertThat(fixture.send(1, "k", "append b")).isEqualTo("APPLIED");

    assertThat(readLastPage(request))
        .extracting(Replay::isMatch, Replay::isFromCreation, Replay::stepCount)
        .containsExactly(true, true, 61L);
  }

  @Test
  void blocksNoRead() {
    fixture.send(1, "other", "append a");
    createLongHistory();
    long replayId = fixture.submitCall(new ReplayInstance(1, "m", "k"));
    fixture.advanceMillis(1_000);

    long readId = fixture.submitCall(new GetInstance(1, "m", "other"));
    fixture.advanceMillis(10_000);

    assertThat(List.of(readId, replayId)).map(fixture::isAnswered).containsExactly(true, false);
  }

  @Test
  void tenantsConcurrentReadsOfHistoryStayWithinItsShareOfMemory() {
    List.of(1, 2).forEach(streamId -> fixture.send(streamId, "k", "append a"));
    fixture.replica.isHistoryPaused = true;
    for (int replayId = 1; replayId <= 60; replayId++) {
      assertThat(readPage(new ReplayInstance(1, "m", "k", replayId)).isUnfinished()).isTrue();
    }

    assertThat(fixture.awaitFailure(fixture.submitCall(new ReplayInstance(1, "m", "k"))).message())
        .contains("hold the memory");
    long otherTenantsId = fixture.submitCall(new ReplayInstance(2, "m", "k"));
    fixture.runTurns(5);
    fixture.replica.isHistoryPaused = false;
    assertThat(fixture.awaitFailure(otherTenantsId)).isNull();
  }

  @Test
  void abandonedReplaysReleaseTheirMemory() {
    createLongHistory();
    for (int replayId = 1; replayId <= 8; replayId++) {
      assertThat(readPage(new ReplayInstance(1, "m", "k", replayId)).isUnfinished()).isTrue();
    }

    assertThat(readLastPage(new ReplayInstance(1, "m", "k", -1)).isMatch()).isTrue();
  }

  @Test
  void throttledReplayBlocksNoReplayOfAnotherTenant() {
    fixture = new PartitionFixture(ReplayTest::createSmallPoolConfig);
    for (int index = 0; index < 60; index++) {
      assertThat(fixture.send(2, "k", "append a; burn 1 " + "x".repeat(32_000)))
          .isEqualTo("APPLIED");
      fixture.advanceMillis(400);
    }
    IntStream.range(0, 5).forEach(_ -> createLongHistory());
    IntPredicate isFinished =
        replayId ->
            IntStream.range(0, 25)
                .anyMatch(_ -> !readPage(new ReplayInstance(2, "m", "k", replayId)).isUnfinished());
    assertThat(isFinished.test(1)).isTrue();

    fixture.submitCall(new ReplayInstance(1, "m", "k"));
    fixture.pauseMillis(1_000);
    fixture.runFor(5_000);

    assertThat(isFinished.test(2)).as("replay beside the throttled one").isTrue();
  }

  @Test
  void throttledReplayThatFillsThePoolPausesForOtherTenantsAndKeepsItsPosition() {
    fixture = new PartitionFixture(ReplayTest::createSmallPoolConfig);
    for (int index = 0; index < 60; index++) {
      fixture.send(2, "k", "append a; burn 1 " + "x".repeat(32_000));
      fixture.advanceMillis(400);
    }
    IntStream.range(0, 18).forEach(_ -> createLongHistory());
    setFuelPerSecond(1L << 40);
    Replay expected = readLastPage(new ReplayInstance(1, "m", "k", -1));
    assertThat(expected.isFromCreation()).isFalse();
    setFuelPerSecond(10_000_000);

    int otherReplayId = 1;
    Replay throttled;
    int pageCount = 0;
    do {
      assertThat(++pageCount).isLessThan(2_000);
      throttled = readPage(new ReplayInstance(1, "m", "k", 1));
      otherReplayId +=
          readPage(new ReplayInstance(2, "m", "k", otherReplayId)).isUnfinished() ? 0 : 1;
    } while (throttled.isUnfinished());

    assertThat(otherReplayId).as("replays beside the throttled one").isGreaterThan(10);
    assertThat(throttled)
        .extracting(Replay::isMatch, Replay::stepCount)
        .containsExactly(true, expected.stepCount());
  }

  @Test
  void showsNothingOfAKeyThatWasErasedMeanwhile() {
    createLongHistory();
    ReplayInstance request = new ReplayInstance(1, "m", "k", 1);
    IntStream.range(0, 5).forEach(_ -> assertThat(readPage(request).isUnfinished()).isTrue());
    setFuelPerSecond(1L << 40);
    fixture.advanceMillis(2_000);

    fixture.call(new EraseKey(1, "k"));

    assertThat(fixture.getError(request)).isEqualTo(ErrorCode.NOT_FOUND);
  }
}
