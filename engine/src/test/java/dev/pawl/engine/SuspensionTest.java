package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks what happens around a callback that takes many slices. */
class SuspensionTest {
  private static final String BURN = "; burn 1900000";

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
