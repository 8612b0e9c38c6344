package dev.pawl.engine.state.instances;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.values.Limits;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InstancesTest {
  private static final byte[] KEY = new byte[Limits.MAX_KEY_BYTES];

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 2_000, Limits.MAX_STATE_BYTES - 40})
  void resizeInPlaceKeepsPrefixesAndPadsWithZeros(int minStateSize) {
    SplittableRandom random = new SplittableRandom(minStateSize);
    byte[] instance = Instances.createAbsent(7, Slice.of(KEY));
    byte[] state = {};
    byte[] timers = {};
    for (int step = 0; step < 500; step++) {
      int stateSize = random.nextInt(50) == 0 ? 1 : minStateSize + random.nextInt(40);
      state = Arrays.copyOf(state, stateSize);
      timers = Arrays.copyOf(timers, 12 * random.nextInt(3));

      instance = Instances.resizeInPlace(instance, state.length, timers.length);

      assertThat(Instances.viewKey(instance, new Slice()).toByteArray()).isEqualTo(KEY);
      assertThat(Instances.viewState(instance, new Slice()).toByteArray()).isEqualTo(state);
      assertThat(Instances.viewTimers(instance, new Slice()).toByteArray()).isEqualTo(timers);
      assertThat(Instances.isEmpty(instance)).isEqualTo(state.length + timers.length == 0);
      byte[] spare =
          Arrays.copyOfRange(instance, Instances.getEndOffset(instance), instance.length);
      assertThat(spare).isEqualTo(new byte[spare.length]);
      assertThat(spare.length).isLessThanOrEqualTo(Math.max(48, stateSize * 3 / 16));

      random.nextBytes(state);
      random.nextBytes(timers);
      Instances.setState(instance, Slice.of(state));
      System.arraycopy(timers, 0, instance, Instances.getTimersOffset(instance), timers.length);
    }
  }

  @Test
  void onlyStateThatChangesItsSizeHasSpareBytesAndThenKeepsItsArray() {
    byte[] created = Instances.resizeInPlace(Instances.createAbsent(7, Slice.of(KEY)), 1_600, 0);
    assertThat(Instances.getEndOffset(created)).isEqualTo(created.length);

    byte[] grown = Instances.resizeInPlace(created, 1_601, 0);

    for (int stateSize : new int[] {1_700, 1_500, 1_601}) {
      assertThat(Instances.resizeInPlace(grown, stateSize, 0)).isSameAs(grown);
    }
  }
}
