package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.Replay;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what happens around a callback that takes many slices. */
@Tag("slow")
class SuspensionTest {
  private static final String BURN = "; burn 1900000";

  /** This stream and each later one has a tenant of its own. */
  private static final int FIRST_STREAM_ID = 200;

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @Test
  void otherTenantsRunMeanwhileAndLaterMessagesWait() {
    long first = fixture.submit(1, "k", "append a; log once" + BURN);
    long second = fixture.submit(1, "k", "append b");
    long other = fixture.submit(2, "k", "append c");
    fixture.runTurns(3);
    assertThat(List.of(first, second, other))
        .extracting(fixture::getOutcome)
        .containsExactly("PENDING", "PENDING", "APPLIED");

    assertThat(fixture.getOutcome(fixture.await(second))).isEqualTo("APPLIED");
    assertThat(fixture.getState("k")).isEqualTo("ab");
    assertThat(fixture.call(new PartitionRequest.ReadLogs(1)).lines()).hasSize(1);
    assertThat(fixture.call(new PartitionRequest.ReplayInstance(1, "m", "k")).isMatch()).isTrue();
  }

  @Test
  void shortCallbackRunsWhileAllSuspensionSlotsAreTaken() {
    submitLongMessages(20);
    long other = fixture.submit(1, "k", "append c");
    fixture.runTurns(3);

    assertThat(fixture.getOutcome(other)).as("a short callback").isEqualTo("APPLIED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"message", "conversion", "replay", "rebuild"})
  void longCallbackThatWaitsForASlotAppliesOnce(String kind) {
    ModuleFixture module = new ModuleFixture(fixture);
    module.deployBinary("log first", false);
    fixture.send(1, "k", "append a" + BURN);
    if (kind.equals("conversion")) {
      module.deployBinary("append b" + BURN, true);
    } else if (!kind.equals("message")) {
      fixture.send(1, "k", "append b" + BURN);
    }
    submitLongMessages(4);

    switch (kind) {
      case "message" -> assertThat(fixture.send(1, "k", "append b" + BURN)).isEqualTo("APPLIED");
      case "replay" ->
          assertThat(fixture.call(new PartitionRequest.ReplayInstance(1, "m", "k")))
              .extracting(Replay::isMatch, Replay::stepCount)
              .containsExactly(true, 2L);
      case "rebuild" -> assertThat(module.rebuildInstance("k")).isInstanceOf(Rebuilt.class);
      default -> {}
    }

    assertThat(fixture.getState("k")).isEqualTo("ab");
  }

  @Test
  void replayedCallbackThatStartsAgainKeepsItsRoutes() {
    fixture.changeCatalog(catalog -> catalog.resetModule(FakeCatalog.NEXT_STREAM_ID));
    fixture.send(1, "k", "append a; send next r log received" + BURN);
    assertThat(fixture.getState("k")).isEqualTo("a");
    submitLongMessages(4);

    assertThat(fixture.call(new PartitionRequest.ReplayInstance(1, "m", "k")).isMatch()).isTrue();
  }

  @Test
  void mediumCallbackWaitsForOneLongCallbackAndNotForAll() {
    submitLongMessages(20).forEach(fixture::await);
    fixture.send(1, "k", "append a; burn 200000");
    List<Long> longRequests = submitLongMessages(20);
    fixture.runTurns(3);

    assertThat(fixture.send(1, "k", "append b; burn 200000")).isEqualTo("APPLIED");
    assertThat(longRequests)
        .filteredOn(request -> fixture.getOutcome(request).equals("APPLIED"))
        .hasSizeLessThan(3);
  }

  @Test
  void callbackThatStartsAgainKeepsItsRandomValuesAndTime() {
    PartitionFixture alone = new PartitionFixture(1 << 20);
    alone.changeCatalog(catalog -> catalog.addModule(1, "second"));
    fixture.changeCatalog(catalog -> catalog.addModule(1, "second"));
    alone.changeCatalog(catalog -> catalog.resetModule(FIRST_STREAM_ID));
    submitLongMessages(1);

    assertThat(fixture.send(1, "k", "random" + BURN)).isEqualTo("APPLIED");
    assertThat(alone.send(1, "k", "random" + BURN)).isEqualTo("APPLIED");
    assertThat(fixture.getState("k")).isEqualTo(alone.getState("k"));
    assertThat(fixture.call(new PartitionRequest.ReplayInstance(1, "m", "k")).isMatch()).isTrue();
  }

  private List<Long> submitLongMessages(int tenantCount) {
    int endStreamId = FIRST_STREAM_ID + tenantCount;
    fixture.changeCatalog(
        catalog -> IntStream.range(FIRST_STREAM_ID, endStreamId).forEach(catalog::resetModule));
    return IntStream.range(FIRST_STREAM_ID, endStreamId)
        .mapToObj(streamId -> fixture.submit(streamId, "k", "append a" + BURN))
        .toList();
  }

  @Test
  void flushAndLostLeadershipKeepNothingOfAnyModule() {
    fixture.changeCatalog(catalog -> catalog.addModule(1, "second"));
    fixture.send(1, "k", "append a");
    long suspended = fixture.submit(1, "k", "write 0 b" + BURN);
    fixture.runTurns(20); // The first module has finished.
    fixture.flush();
    fixture.partition.onLeadershipLost();
    fixture.runTurns(20);
    assertThat(fixture.getOutcome(suspended)).startsWith("OUTCOME_UNKNOWN");

    fixture.restart();
    assertThat(fixture.getState("k")).isEqualTo("a");
    fixture.rewindSource(0);
    assertThat(fixture.send(1, "k", "write 0 b" + BURN)).isEqualTo("APPLIED");
  }

  @Test
  void instanceMayBeEvictedMeanwhile() {
    PartitionFixture small = new PartitionFixture(1);
    small.send(1, "k", "append a");
    long suspended = small.submit(1, "k", "append b" + BURN);
    small.runTurns(10);
    assertThat(small.engine.getMetrics().getInstanceMemoryBytes().get()).isZero();
    assertThat(small.getOutcome(suspended)).isEqualTo("PENDING");

    assertThat(small.getOutcome(small.await(suspended))).isEqualTo("APPLIED");
    assertThat(small.getState("k")).isEqualTo("ab");
  }

  @Test
  void sourceThatIsOpenedMeanwhileFencesTheMessage() {
    fixture.call(new PartitionRequest.OpenSource(1, 1, 1, null));
    long suspended = fixture.submit(1, 1, 1, 0, "k", "append a" + BURN);
    fixture.call(new PartitionRequest.OpenSource(1, 1, 2, null));

    assertThat(fixture.getOutcome(fixture.await(suspended))).startsWith("SOURCE_FENCED");
    assertThat(fixture.getUsage().instanceCount()).isZero();
  }

  @Test
  void runningMessageOutlivesTheTimeoutOfThoseBehindIt() {
    fixture.send(1, "k", "append a");
    long suspended = fixture.submit(1, "k", "append b" + BURN);
    fixture.runTurns(1);
    long waiting = fixture.submit(1, "k", "append c");
    fixture.runTurns(1);
    fixture.pauseMillis(6_000);

    assertThat(fixture.getOutcome(waiting)).startsWith("UNAVAILABLE");
    assertThat(fixture.getOutcome(fixture.await(suspended))).isEqualTo("APPLIED");
    assertThat(fixture.getState("k")).isEqualTo("ab");
  }

  @Test
  void deployMeanwhileAppliesTheMessageOnceToTheNewVersion() {
    fixture.send(1, "k", "append a");
    long suspended = fixture.submit(1, "k", "append b" + BURN);
    fixture.runTurns(3);
    fixture.changeCatalog(catalog -> catalog.replaceModule(1, "append U" + BURN));

    assertThat(fixture.getOutcome(fixture.await(suspended))).isEqualTo("APPLIED");
    assertThat(fixture.getState("k")).isEqualTo("aUb");
  }

  @Test
  void resubmittedDeadLetterRunsOnce() {
    fixture.send(1, "k", "burn 1900000; trap again");

    assertThat(fixture.getError(new PartitionRequest.ResubmitDeadLetter(1, 1, false)))
        .isEqualTo(ErrorCode.CALLBACK_TRAPPED);
    assertThat(fixture.listDeadLetters()).extracting(DeadLetter::sequence).containsExactly(2L);
  }
}
