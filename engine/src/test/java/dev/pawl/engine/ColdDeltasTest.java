package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.WriteBatch;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** With no memory budget, a restart applies the log as a follower whose instances are all cold. */
class ColdDeltasTest {
  private static final int STATE_BYTES = 2_500;

  @Example
  void followerAppliesWritesOutputsAndLaterDeadlinesWithoutLoading() {
    PartitionFixture fixture = createColdInstance("append ab; timer 1 1000");
    fixture.send(1, "k", "write 0 x; emit first; timer 1 5000");
    fixture.send(1, "k", "write 1 y");

    fixture.restart();

    assertThat(fixture.applyWaitCount).isZero();
    fixture.flush();
    fixture.restart();
    assertThat(fixture.getState("k")).isEqualTo("xy");
    fixture.advanceMillis(4_000);
    assertThat(fixture.readOutputs()).containsExactly("first");
    fixture.advanceMillis(2_000);
    assertThat(fixture.readOutputs()).containsExactly("first", "timer1");
  }

  @Example
  void followerLoadsAnInstanceWhoseDeadlineAdvances() {
    PartitionFixture fixture = createColdInstance("append ab; timer 1 60000");
    fixture.send(1, "k", "timer 1 1000");

    fixture.restart();
    fixture.advanceMillis(2_000);

    assertThat(fixture.readOutputs()).containsExactly("timer1");
  }

  @Example
  void followerLoadsABusyInstance() {
    PartitionFixture fixture = createColdInstance("size 100");
    for (int index = 0; index < 30; index++) {
      fixture.send(1, "k", "write 0 " + "ab".substring(index % 2, index % 2 + 1).repeat(100));
    }

    fixture.restart();

    assertThat(fixture.applyWaitCount).isEqualTo(1);
    assertThat(fixture.getState("k")).isEqualTo("b".repeat(100));
  }

  /** Instances are loaded before, during and after the flush that holds their deltas. */
  @Property(tries = 40, seed = "1")
  void eachDeltaIsAppliedOnce(@ForAll long seed) {
    Random random = new Random(seed);
    PartitionFixture fixture = new PartitionFixture(0);
    Map<String, StringBuilder> expected = new HashMap<>();
    for (int index = 0; index < 8; index++) {
      fixture.send(1, "key" + index, "append " + "-".repeat(STATE_BYTES));
      expected.put("key" + index, new StringBuilder("-".repeat(STATE_BYTES)));
    }
    fixture.isFlushEnabled = false;
    WriteBatch batch = null;
    for (int step = 0; step < 200; step++) {
      String key = "key" + random.nextInt(expected.size());
      int action = random.nextInt(6);
      if (action == 0 && batch == null) {
        fixture.restart();
      } else if (action == 1 && batch == null) {
        batch = fixture.beginFlush();
      } else if (action == 1) {
        fixture.finishFlush(batch);
        batch = null;
      } else if (action == 2) {
        assertThat(fixture.getState(key)).isEqualTo(expected.get(key).toString());
      } else {
        String text = Long.toString(random.nextLong());
        int offset = random.nextInt(STATE_BYTES - text.length());
        assertThat(fixture.send(1, key, "write " + offset + " " + text)).isEqualTo("APPLIED");
        expected.get(key).replace(offset, offset + text.length(), text);
      }
    }
    expected.forEach((key, state) -> assertThat(fixture.getState(key)).isEqualTo(state.toString()));
  }

  @Example
  void deltasLeaveMemoryWithTheirFlush() {
    PartitionFixture fixture = createColdInstance("append ab");
    fixture.send(1, "k", "write 0 x");
    fixture.restart();
    assertThat(fixture.engine.getMetrics().getInstanceMemoryBytes().get()).isPositive();

    fixture.flush();
    fixture.runTurns(1);

    assertThat(fixture.engine.getMetrics().getInstanceMemoryBytes().get()).isZero();
  }

  private static PartitionFixture createColdInstance(String script) {
    PartitionFixture fixture = new PartitionFixture(0);
    fixture.send(1, "k", script);
    fixture.flush();
    fixture.isFlushEnabled = false;
    return fixture;
  }
}
