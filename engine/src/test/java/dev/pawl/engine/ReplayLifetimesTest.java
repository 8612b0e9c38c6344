package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A replay has a step for each retained message of its key, whatever has replaced the state. */
class ReplayLifetimesTest {
  private static final ReplayInstance REQUEST = new ReplayInstance(1, "m", "k");

  /** A message, its entry, and the size of the state that it left. */
  private record Step(long entryIndex, String input, int stateSize) {}

  private final PartitionFixture fixture = new PartitionFixture(64 << 20);
  private final ModuleFixture module = new ModuleFixture(fixture);
  private final List<Step> steps = new ArrayList<>();
  private int stateSize;

  @BeforeEach
  void deployModule() {
    module.deployDeclared("log deployed", false, null);
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void listsEveryRetainedMessage(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int round = 0; round < 40; round++) {
      sendMessage("append " + round, stateSize + Integer.toString(round).length());
      replaceState(random.nextInt(8));
      // The history may start inside any lifetime.
      long startIndex = steps.get(random.nextInt(steps.size())).entryIndex();
      fixture.replica.historyStartIndex = startIndex;

      Replay replay = fixture.call(REQUEST);

      assertThat(replay.isMatch()).isTrue();
      assertThat(replay.steps())
          .map(step -> new String(step.input(), UTF_8) + "/" + step.stateSize())
          .isEqualTo(
              steps.stream()
                  .filter(step -> step.entryIndex() >= startIndex)
                  .map(step -> step.input() + "/" + step.stateSize())
                  .toList());
      fixture.replica.historyStartIndex = 1;
    }
  }

  @Test
  void showsNothingOfAnErasedOrUnknownKey() {
    assertThat(fixture.getError(REQUEST)).isEqualTo(ErrorCode.NOT_FOUND);
    sendMessage("append secret", 6);
    sendMessage("size 0", 0);
    fixture.call(new EraseKey(1, "k"));
    assertThat(fixture.getError(REQUEST)).isEqualTo(ErrorCode.NOT_FOUND);

    sendMessage("append a", 1);

    assertThat(fixture.call(REQUEST).stepCount()).isOne();
  }

  private void sendMessage(String script, int newStateSize) {
    assertThat(fixture.send(1, "k", script)).isEqualTo("APPLIED");
    stateSize = newStateSize;
    steps.add(new Step(fixture.replica.log.size(), script, stateSize));
  }

  private void replaceState(int choice) {
    switch (choice) {
      case 0 -> sendMessage("size 0", 0);
      case 1, 2 -> {
        fixture.call(
            new ChangeInstance(1, "m", "k", choice == 1 ? Change.DELETE : Change.RESET, null));
        stateSize = 0;
      }
      case 3 -> {
        fixture.call(new PutInstances(1, "m", List.of(new InstanceState("k", new byte[3])), null));
        stateSize = 3;
      }
      case 4 -> module.rebuildInstance("k");
      default -> fixture.advanceMillis(1);
    }
  }
}
