package dev.pawl.verify.simulation.model;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.verify.simulation.cluster.GuestOutput;
import dev.pawl.verify.simulation.cluster.Invariant;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One instance of {@code guest.wat}, in Java, sharing no code with the sandbox or the engine.
 *
 * <p>Each callback hashes the whole state with its inputs, and writes that digest at offset 0 and
 * at a second offset that it selects. So a state determines the order of all inputs before it.
 * Timer 0 only does that, timer 1 may set itself again, timer 2 expires the instance, and timer 3
 * traps. The last leaves no output, so the model does not track it.
 */
public final class GuestModel {
  static final int MIN_STATE_BYTES = 16;
  static final int TIMER_COUNT = 4;
  static final int TRAPPING_TIMER = 3;
  private static final int REPEATING_TIMER = 1;
  private static final int EXPIRING_TIMER = 2;
  private static final int WINDOW_WORD_COUNT = 80;
  private static final int REPEAT_DELAY_MILLIS = 50;

  private final String key;
  private final Map<Integer, Long> deadlinesByTimer = new TreeMap<>();
  private byte[] state = Bytes.EMPTY;

  public GuestModel(String key) {
    this.key = key;
  }

  public static long hashState(byte[] state) {
    return hash(0, state);
  }

  public long getStateHash() {
    return hashState(state);
  }

  public Map<Integer, Long> copyTimers() {
    return new TreeMap<>(deadlinesByTimer);
  }

  /**
   * Repeats the callback that {@code recorded} reports, with its time and randomness.
   *
   * @param input null in a timer or an upgrade
   * @return the expected outputs; none if the callback must have had no effect
   */
  public List<GuestOutput> apply(GuestOutput recorded, @Nullable GuestInput input) {
    long stateHash = getStateHash();
    long digest = hash(0, recorded.withResult(stateHash, 0, 0).encode());
    digest = hash(digest, key.getBytes(StandardCharsets.UTF_8));
    digest = hash(digest, input == null ? Bytes.EMPTY : input.encode());
    state = Arrays.copyOf(state, Math.max(state.length, MIN_STATE_BYTES));
    Bytes.putLong(state, 0, digest);
    int offsetCount = state.length - MIN_STATE_BYTES + 1;
    Bytes.putLong(state, Long.BYTES + Integer.remainderUnsigned((int) digest, offsetCount), digest);

    int outputCount =
        input != null
            ? applyAction(recorded, input, digest)
            : recorded.kind() == GuestOutput.Kind.TIMER ? applyTimer(recorded) : 1;
    List<GuestOutput> outputs = new ArrayList<>();
    for (int ordinal = 0; ordinal < outputCount; ordinal++) {
      outputs.add(recorded.withResult(stateHash, digest, ordinal));
    }
    return outputs;
  }

  public void clear() {
    state = Bytes.EMPTY;
    deadlinesByTimer.clear();
  }

  private int applyAction(GuestOutput recorded, GuestInput input, long digest) {
    switch (input.action()) {
      case RESIZE -> state = Arrays.copyOf(state, input.argument());
      case TRUNCATE_AND_RESIZE ->
          state = Arrays.copyOf(Arrays.copyOf(state, Long.BYTES), input.argument());
      case FILL -> fillState(digest);
      case SET_TIMER ->
          deadlinesByTimer.put(input.argument(), recorded.timeMillis() + input.delayMillis());
      case CANCEL_TIMER -> deadlinesByTimer.remove(input.argument());
      case EXPIRE -> clear();
      default -> {}
    }
    deadlinesByTimer.remove(TRAPPING_TIMER);
    return switch (input.action()) {
      case IGNORE, TRAP, EXHAUST_FUEL -> 0;
      case TRAP_IF_RANDOM_IS_ODD -> isOdd(recorded.random()) ? 0 : 1;
      case EMIT_THREE -> 3;
      default -> 1;
    };
  }

  private void fillState(long digest) {
    Arrays.fill(state, Long.BYTES, state.length, (byte) digest);
    byte[] window = new byte[WINDOW_WORD_COUNT * Long.BYTES];
    for (int index = 0; index < WINDOW_WORD_COUNT; index++) {
      Bytes.putLong(window, index * Long.BYTES, mix(index + (digest & 7), -1));
    }
    System.arraycopy(
        window, 0, state, Long.BYTES, Math.min(window.length, state.length - Long.BYTES));
  }

  private int applyTimer(GuestOutput recorded) {
    int id = recorded.argument();
    Long deadlineMillis = deadlinesByTimer.remove(id);
    Invariant.TIMERS_FIRE_ONCE.require(
        deadlineMillis != null && deadlineMillis <= recorded.timeMillis(),
        "timer %d fired at %d, but its deadline is %s",
        id,
        recorded.timeMillis(),
        deadlineMillis == null ? "not set" : deadlineMillis);
    if (id == REPEATING_TIMER && isOdd(recorded.random())) {
      deadlinesByTimer.put(id, recorded.timeMillis() + REPEAT_DELAY_MILLIS);
    } else if (id == EXPIRING_TIMER) {
      clear();
    }
    return 1;
  }

  private static boolean isOdd(long value) {
    return (value & 1) == 1;
  }

  private static long hash(long seed, byte[] data) {
    long hash = mix(seed, data.length);
    byte[] padded = Arrays.copyOf(data, data.length + Long.BYTES);
    for (int offset = 0; offset < data.length; offset += Long.BYTES) {
      hash = mix(hash, Bytes.getLong(padded, offset));
    }
    return hash;
  }

  private static long mix(long hash, long word) {
    return Long.rotateLeft((hash ^ word) * 0x9e3779b97f4a7c15L, 29);
  }
}
