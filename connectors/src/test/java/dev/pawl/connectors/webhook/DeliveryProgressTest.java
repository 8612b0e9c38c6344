package dev.pawl.connectors.webhook;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.Output;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeliveryProgressTest {
  private final DeliveryProgress progress = new DeliveryProgress(null, null);

  @Test
  void cursorStopsBeforeARefusedOutputInItsPartitionOnly() {
    Output refused = createOutput(1, 20);
    List<Output> outputs =
        List.of(createOutput(1, 10), refused, createOutput(1, 30), createOutput(2, 40));
    outputs.stream().filter(output -> !output.equals(refused)).forEach(progress::addAccepted);

    progress.advanceCursors(outputs);

    assertThat(outputs).map(progress::isAccepted).containsExactly(true, false, true, true);
    // Only a cursor covers the sequences between two outputs.
    assertThat(progress.isAccepted(createOutput(2, 39))).isTrue();
    assertThat(progress.isAccepted(createOutput(1, 29))).isFalse();

    progress.addAccepted(refused);
    progress.advanceCursors(outputs);
    assertThat(progress.isAccepted(createOutput(1, 29))).isTrue();
  }

  private static Output createOutput(int partition, long sequence) {
    return new Output(partition, sequence, "acme", "gps", "rule", "bus", 1, 0, new byte[0]);
  }
}
