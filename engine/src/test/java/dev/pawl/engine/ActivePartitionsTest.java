package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.replication.Replica;
import dev.pawl.replication.StateMachine;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Partition 1 has traffic, beside idle leaders and followers. */
class ActivePartitionsTest {
  private static final int IDLE_COUNT = 200;

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);
  private final int[] callCounts = new int[IDLE_COUNT];

  @BeforeEach
  void addIdlePartitions() {
    for (int index = 0; index < IDLE_COUNT; index++) {
      FakeReplica replica = new FakeReplica();
      StateMachine partition = fixture.engine.create(2 + index, countCalls(replica, index));
      replica.runStoreCallbacks();
      if (index % 2 == 0) {
        partition.onLeadershipGained();
      }
    }
    fixture.advanceMillis(2_000);
    Arrays.fill(callCounts, 0);
  }

  private Replica countCalls(FakeReplica replica, int index) {
    return (Replica)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Replica.class},
            (_, method, arguments) -> {
              callCounts[index]++;
              return method.invoke(replica, arguments);
            });
  }

  @Test
  void turnsOfOnePartitionVisitNoOther() {
    for (int count = 0; count < 20; count++) {
      assertThat(fixture.send(1, "k", "append x")).isEqualTo("APPLIED");
      fixture.engine.getNextDeadlineNanos();
    }

    assertThat(callCounts).containsOnly(0);
  }

  @Test
  void busyLoopSpreadsItsPollsOverTheInterval() {
    long intervalMillis = Duration.ofNanos(TurnSchedule.POLL_INTERVAL_NANOS).toMillis();
    for (int millis = 0; millis < intervalMillis / 2; millis++) {
      fixture.pauseMillis(1);
    }
    assertThat(Arrays.stream(callCounts).filter(count -> count > 0).count())
        .isBetween(IDLE_COUNT / 2 - 2L, IDLE_COUNT / 2 + 2L);

    fixture.pauseMillis(intervalMillis / 2);
    assertThat(callCounts).doesNotContain(0);
  }

  @Test
  void inactivePartitionHasATurnAtItsDeadline() {
    fixture.send(1, "k", "timer 1 7");
    fixture.runTurns(2);

    assertThat(fixture.engine.getNextDeadlineNanos() - fixture.getMonotonicNanos())
        .isEqualTo(TimeUnit.MILLISECONDS.toNanos(7));
    int entryCount = fixture.replica.log.size();
    fixture.pauseMillis(7);
    assertThat(fixture.replica.log).hasSize(entryCount + 1);
    assertThat(fixture.readOutputs()).containsExactly("timer1");
  }

  @Test
  void answeredRequestLeavesNoDeadline() {
    fixture.send(1, "k", "append x");
    fixture.call(new GetInstance(1, "m", "k"));
    fixture.runTurns(2);

    assertThat(fixture.engine.getNextDeadlineNanos()).isEqualTo(Long.MAX_VALUE);
  }

  /** An inherited default method would hide the answer of the real replica. */
  @Test
  void activatingReplicaOverridesEveryMethod() {
    assertThat(ActivatingReplica.class.getMethods()).noneMatch(method -> method.isDefault());
  }
}
