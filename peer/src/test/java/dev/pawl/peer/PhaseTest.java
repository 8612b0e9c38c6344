package dev.pawl.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.bench.measurement.Latencies;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PhaseTest {
  private static UsageSample createSample(long seconds, long sentCount, long committedCount) {
    return new UsageSample(
        seconds * 1_000_000_000, sentCount, committedCount, 0, 0, 0, 0, Map.of());
  }

  private static double getMessagesPerSecond(UsageSample start, UsageSample end) {
    return new Phase(List.of(start, end), new Latencies()).getMessagesPerSecond();
  }

  @Test
  void excludesInputThatIsNotCommitted() {
    assertThat(getMessagesPerSecond(createSample(1, 100, 100), createSample(3, 900, 300)))
        .isEqualTo(100);
  }

  @Test
  void excludesBacklogThatIsDrained() {
    assertThat(getMessagesPerSecond(createSample(1, 700, 100), createSample(3, 900, 900)))
        .isEqualTo(100);
  }
}
