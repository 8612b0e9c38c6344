package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.NodeRequest.RefusalScope;
import dev.pawl.protocol.PartitionRequest.NotRebuilt;
import dev.pawl.protocol.PartitionRequest.OutputDifference;
import dev.pawl.protocol.Quotas;
import dev.pawl.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks when a rebuild and a backtest fire timers that the history lacks. 100 appends a T. */
class RebuildTimersTest {
  private final PartitionFixture fixture = new PartitionFixture(64 << 20);
  private final ModuleFixture module = new ModuleFixture(fixture);
  private final long sinceMillis = fixture.epochMillis;

  private void deployVersion(String script) {
    module.deployDeclared(script, false, null);
  }

  private String rebuildWith(String script) {
    deployVersion(script);
    module.rebuildInstance("k");
    return fixture.getState("k");
  }

  private void holdTimers() {
    fixture.engine.holdTimers(new HoldTimers(List.of(new RefusalScope(1, 1))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"pause", "restart", "stall", "refusals"})
  void firesNoTimerInAnOutageOfAPartitionWithoutTimers(String outage) {
    deployVersion("log no-timers");
    fixture.runFor(2_000);
    fixture.send(1, "k", "append a; $version");
    switch (outage) {
      case "pause" -> fixture.pauseMillis(15_000);
      case "restart" -> {
        fixture.epochMillis += 15_000;
        fixture.restart();
      }
      case "stall" -> {
        fixture.replica.isStalled = true;
        fixture.runFor(15_000);
        fixture.replica.isStalled = false;
      }
      default -> {
        for (int count = 0; count < 5; count++) {
          holdTimers();
          fixture.runFor(3_000);
        }
      }
    }
    fixture.runFor(4_000);
    fixture.send(1, "k", "append b; $version");
    fixture.runFor(10_000);
    fixture.send(1, "k", "append c; $version");

    assertThat(module.backtestScript("timer 100 2000", sinceMillis)).hasSize(1);
    assertThat(rebuildWith("timer 100 2000")).isEqualTo("abTc");
  }

  @Test
  @ExpectedFailure(value = "unrecorded-hold", message = "the time of the firing")
  void firesNoTimerInAHoldWithoutACallback() {
    deployVersion("log no-timers");
    fixture.runFor(2_000);
    fixture.send(1, "k", "append a; $version");
    fixture.pauseMillis(8_000);
    long outageEndMillis = fixture.epochMillis;
    fixture.runFor(15_000);
    fixture.send(1, "k", "append b");

    OutputDifference firing =
        (OutputDifference) module.backtestScript("timer 100 2000", sinceMillis).getFirst();

    assertThat(firing.timeMillis()).as("the time of the firing").isGreaterThan(outageEndMillis);
  }

  @Test
  void overdueRecordedTimerShowsAHoldThatTheHistoryLacks() {
    fixture.changeCatalog(catalog -> catalog.setClusterVersion(5));
    deployVersion("timer 100 4000");
    fixture.send(1, "k", "append a; $version");
    fixture.pauseMillis(8_000);
    fixture.send(1, "k", "append b; $version");

    assertThat(module.backtestScript("timer 100 5000", sinceMillis)).isEmpty();
    assertThat(rebuildWith("timer 100 5000")).isEqualTo("ab");
  }

  /** Timer 10000 clears the state, so the T stays only if timer 100 fires last. */
  @ParameterizedTest
  @ValueSource(ints = {2_500, 3_300})
  void firesInDeadlineOrderAfterAHold(int delayMillis) {
    deployVersion("timer 10000 3000");
    fixture.send(1, "k", "append a; timer 1 900000; $version");
    fixture.pauseMillis(4_000);
    fixture.send(1, "k", "append b");
    fixture.runFor(6_000);

    assertThat(rebuildWith("timer 10000 3000; timer 100 " + delayMillis))
        .isEqualTo(delayMillis < 3_000 ? "" : "T");
  }

  @Test
  void leavesATimerThatIsHeldNowToFireLive() {
    deployVersion("timer 100 60000");
    fixture.runFor(2_000);
    fixture.send(1, "k", "append a; $version");
    holdTimers();
    fixture.runFor(3_000);

    assertThat(module.backtestScript("timer 100 1000", sinceMillis)).isEmpty();
    assertThat(rebuildWith("timer 100 1000")).isEqualTo("a");
    fixture.runFor(10_000);

    assertThat(fixture.readOutputs()).containsExactly("T");
  }

  /** The recorded instance has a message, or a timer with a past deadline, in each millisecond. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void firesOnTimeInABusyInstance(boolean hasMessages) {
    deployVersion(hasMessages ? "log none" : "timer 101 -1000");
    fixture.runFor(2_000);
    fixture.send(1, "k", "append a; $version");
    for (int count = 0; count < 20; count++) {
      fixture.pauseMillis(1);
      if (hasMessages) {
        fixture.send(1, "k", "log busy");
      }
    }
    fixture.send(1, "k", "append b");

    assertThat(rebuildWith("timer 100 5")).isEqualTo("aTb");
  }

  @Test
  void addsNoTimerAtTheQuota() {
    deployVersion("log none");
    fixture.send(1, "k", "append a; timer 1 60000; $version");
    Quotas.Limit limit = new Quotas.Limit(Quotas.Kind.TIMER_COUNT, 1);
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(limit))));
    deployVersion("timer 2 60000");

    assertThat(((NotRebuilt) module.rebuildInstance("k")).failure().code())
        .isEqualTo(ErrorCode.QUOTA_EXCEEDED);
    assertThat(fixture.getUsage().timerCount()).isOne();
  }
}
