package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimerTickTest {
  private static final int DURATION_MILLIS = 500;
  private static final int FIRST_DELAY_MILLIS = 20_000;

  private final PartitionFixture fixture = new PartitionFixture(64 << 20);

  @ParameterizedTest
  @CsvSource({"1, 0, 500", "4, 19, 80"})
  void onlyManyTimersFireTogetherAndNoneFiresEarly(
      int countPerMillisecond, int maxLateMillis, int maxEntryCount) {
    long firstDeadlineMillis = fixture.epochMillis + FIRST_DELAY_MILLIS;
    for (int offset = 0; offset < DURATION_MILLIS; offset++) {
      for (int index = 0; index < countPerMillisecond; index++) {
        fixture.submit(1, offset + "-" + index, "timer 1 " + FIRST_DELAY_MILLIS);
      }
      fixture.runTurns(2);
      fixture.pauseMillis(1);
    }
    fixture.advanceMillis(firstDeadlineMillis - 1 - fixture.epochMillis);
    int initialEntryCount = fixture.replica.log.size();
    for (int offset = 0; offset < DURATION_MILLIS + 20; offset++) {
      fixture.pauseMillis(1);
    }

    assertThat(fixture.replica.log.size() - initialEntryCount).isLessThanOrEqualTo(maxEntryCount);
    List<Output> outputs =
        fixture.call(new ReadOutputs(1, null, PartitionRequest.STORED_CURSOR, 0)).outputs();
    assertThat(outputs).hasSize(countPerMillisecond * DURATION_MILLIS);
    for (Output output : outputs) {
      long deadlineMillis = firstDeadlineMillis + Integer.parseInt(output.key().split("-", -1)[0]);
      assertThat(output.timeMillis()).isBetween(deadlineMillis, deadlineMillis + maxLateMillis);
    }
  }
}
