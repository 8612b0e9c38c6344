package dev.pawl.sandbox.wasi;

import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestHost;
import dev.pawl.sandbox.api.Trap;
import dev.pawl.sandbox.decode.WarmUpMessage;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;

/**
 * The host of warm-up messages, and the source of WASI's values during initialization. Every node
 * gets the same values from it. States last until the image is taken, and other effects are
 * dropped.
 */
public final class InitializationHost implements GuestHost {
  /** Not zero, which Go's runtime refuses, and before the time of any callback. */
  private static final long NOW_MILLIS = 1_000;

  /** Unlike that of its successors, this class's sequence is specified. */
  private final Random random = new Random(1);

  private final Map<String, byte[]> statesByKey = new HashMap<>();
  private WarmUpMessage message = new WarmUpMessage("", new byte[0]);
  private boolean hasDrawnSeed;
  private boolean hasDrawnValue;

  /** Returns whether the guest has drawn what an image of {@code level} may not contain. */
  public boolean hasDrawnForbiddenValue(ExecutionLevel level) {
    return level.isAtLeast(ExecutionLevel.THIRD_SCRIPT_ENGINE)
        ? hasDrawnValue
        : hasDrawnSeed && level == ExecutionLevel.SECOND_SCRIPT_ENGINE;
  }

  public void setMessage(WarmUpMessage next) {
    message = next;
  }

  private byte[] getState() {
    return statesByKey.getOrDefault(message.key(), new byte[0]);
  }

  @Override
  public int getInputSize() {
    return message.payload().length;
  }

  @Override
  public void readInput(byte[] memory, int destination, int offset, int length) {
    Trap.checkRange("input_read", offset, length, getInputSize());
    System.arraycopy(message.payload(), offset, memory, destination, length);
  }

  @Override
  public int readKey(byte[] memory, int destination, int capacity) {
    byte[] key = message.key().getBytes(StandardCharsets.UTF_8);
    int length = Math.min(capacity, key.length);
    System.arraycopy(key, 0, memory, destination, length);
    return length;
  }

  @Override
  public int getStateSize() {
    return getState().length;
  }

  @Override
  public void resizeState(int size) {
    Trap.checkRange("state_resize", 0, size, MAX_STATE_BYTES);
    statesByKey.put(message.key(), Arrays.copyOf(getState(), size));
  }

  @Override
  public void readState(byte[] memory, int destination, int offset, int length) {
    Trap.checkRange("state_read", offset, length, getStateSize());
    System.arraycopy(getState(), offset, memory, destination, length);
  }

  @Override
  public void writeState(int offset, byte[] memory, int source, int length) {
    Trap.checkRange("state_write", offset, length, getStateSize());
    System.arraycopy(memory, source, getState(), offset, length);
  }

  @Override
  public long getNowMillis() {
    return NOW_MILLIS;
  }

  @Override
  public long nextRandom() {
    hasDrawnValue = true;
    return random.nextLong();
  }

  @Override
  public long drawSeed() {
    hasDrawnSeed = true;
    return nextRandom();
  }

  @Override
  public void emit(byte[] memory, int source, int length) {}

  @Override
  public void send(
      byte[] memory,
      int stream,
      int streamLength,
      int key,
      int keyLength,
      int source,
      int length) {}

  @Override
  public void setTimer(int id, long deadlineMillis) {}

  @Override
  public void cancelTimer(int id) {}

  @Override
  public void log(byte[] memory, int source, int length) {}
}
