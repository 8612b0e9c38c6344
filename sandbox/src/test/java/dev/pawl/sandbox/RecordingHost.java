package dev.pawl.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.sandbox.api.RestartableHost;
import dev.pawl.sandbox.api.Trap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An in-memory host that records a guest's effects. */
public final class RecordingHost implements RestartableHost {
  static final long NOW_MILLIS = 1_700_000_000_000L;
  static final long RANDOM_VALUE = -2;

  public final List<byte[]> outputs = new ArrayList<>();
  final List<String> events = new ArrayList<>();
  byte[] state = new byte[0];
  byte[] input = "payload".getBytes(UTF_8);
  private final byte[] key = "bus-14".getBytes(UTF_8);

  int randomCount;
  public boolean isReplay;
  public int tenantId;

  /** It is part of the effects, like the route of a send. */
  public long revision;

  private byte[] initialState = state;
  private int initialOutputCount;
  private int initialEventCount;

  /** Sets what {@link #restartCallback} returns to. */
  public void startCallback() {
    initialState = state.clone();
    initialOutputCount = outputs.size();
    initialEventCount = events.size();
  }

  @Override
  public boolean isReplay() {
    return isReplay;
  }

  @Override
  public void restartCallback() {
    state = initialState.clone();
    outputs.subList(initialOutputCount, outputs.size()).clear();
    events.subList(initialEventCount, events.size()).clear();
  }

  @Override
  public int getTenantId() {
    return tenantId;
  }

  @Override
  public long getRevision() {
    return revision;
  }

  @Override
  public long hashEffects() {
    return Arrays.deepHashCode(new Object[] {state, outputs.toArray(), events, revision});
  }

  @Override
  public int getInputSize() {
    return input.length;
  }

  @Override
  public void readInput(byte[] memory, int destination, int offset, int length) {
    checkRange(offset, length, input.length);
    System.arraycopy(input, offset, memory, destination, length);
  }

  @Override
  public int readKey(byte[] memory, int destination, int capacity) {
    int length = Math.min(capacity, key.length);
    System.arraycopy(key, 0, memory, destination, length);
    return length;
  }

  @Override
  public int getStateSize() {
    return state.length;
  }

  @Override
  public void resizeState(int size) {
    checkRange(0, size, 65_536);
    state = Arrays.copyOf(state, size);
  }

  @Override
  public void readState(byte[] memory, int destination, int offset, int length) {
    checkRange(offset, length, state.length);
    System.arraycopy(state, offset, memory, destination, length);
  }

  @Override
  public void writeState(int offset, byte[] memory, int source, int length) {
    checkRange(offset, length, state.length);
    System.arraycopy(memory, source, state, offset, length);
  }

  @Override
  public void emit(byte[] memory, int source, int length) {
    outputs.add(Arrays.copyOfRange(memory, source, source + length));
  }

  @Override
  public void send(
      byte[] memory, int stream, int streamLength, int key, int keyLength, int source, int length) {
    events.add(
        "send %s %s %s"
            .formatted(
                new String(memory, stream, streamLength, UTF_8),
                new String(memory, key, keyLength, UTF_8),
                new String(memory, source, length, UTF_8)));
  }

  @Override
  public long getNowMillis() {
    return NOW_MILLIS;
  }

  @Override
  public long nextRandom() {
    randomCount++;
    return RANDOM_VALUE;
  }

  @Override
  public void setTimer(int id, long deadlineMillis) {
    events.add("set " + id + " " + deadlineMillis);
  }

  @Override
  public void cancelTimer(int id) {
    events.add("cancel " + id);
  }

  @Override
  public void log(byte[] memory, int source, int length) {
    events.add("log " + new String(memory, source, length, UTF_8));
  }

  private static void checkRange(int offset, int length, int size) {
    if (offset < 0 || length < 0 || length > size - offset) {
      throw new Trap("host range out of bounds");
    }
  }
}
