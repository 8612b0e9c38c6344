package dev.pawl.bench.tenants;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.RestartableHost;
import dev.pawl.sandbox.api.Trap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One instance of a rule in the sandbox, with a host that only copies bytes. */
final class RuleInstance implements RestartableHost {
  private static final long FUEL_LIMIT = 100_000_000;

  private final GuestModule module;
  private final byte[] key;
  private final List<byte[]> outputs = new ArrayList<>();
  private byte[] input = new byte[0];
  private byte[] state = new byte[0];
  private int stateSize;
  private byte[] initialState = state;

  RuleInstance(GuestModule module, String key) {
    this.key = key.getBytes(US_ASCII);
    this.module = module;
  }

  /** Runs {@code on_message}, throws its trap, and returns its fuel. */
  long runCallback(GuestExecutor executor, byte[] payload) {
    input = payload;
    initialState = copyState();
    outputs.clear();
    Trap trap = executor.run(module, Callback.MESSAGE, 0, FUEL_LIMIT, this);
    if (trap != null) {
      throw trap;
    }
    return executor.getFuelUsed();
  }

  /** Returns the outputs of the last callback. */
  List<byte[]> getOutputs() {
    return outputs;
  }

  byte[] copyState() {
    return Arrays.copyOf(state, stateSize);
  }

  @Override
  public boolean isReplay() {
    return false;
  }

  @Override
  public void restartCallback() {
    state = initialState.clone();
    stateSize = state.length;
    outputs.clear();
  }

  @Override
  public long hashEffects() {
    return Arrays.deepHashCode(new Object[] {copyState(), outputs.toArray()});
  }

  @Override
  public int getInputSize() {
    return input.length;
  }

  @Override
  public void readInput(byte[] memory, int destination, int offset, int length) {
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
    return stateSize;
  }

  /** Leaves added bytes undefined, because every rule then writes its whole state. */
  @Override
  public void resizeState(int size) {
    if (size > state.length) {
      state = Arrays.copyOf(state, size);
    }
    stateSize = size;
  }

  @Override
  public void readState(byte[] memory, int destination, int offset, int length) {
    System.arraycopy(state, offset, memory, destination, length);
  }

  @Override
  public void writeState(int offset, byte[] memory, int source, int length) {
    System.arraycopy(memory, source, state, offset, length);
  }

  @Override
  public void emit(byte[] memory, int source, int length) {
    outputs.add(Arrays.copyOfRange(memory, source, source + length));
  }

  @Override
  public void send(
      byte[] memory, int stream, int streamLength, int key, int keyLength, int source, int length) {
    throw new Trap("no rule sends");
  }

  @Override
  public long getNowMillis() {
    return 0;
  }

  @Override
  public long nextRandom() {
    return 0;
  }

  @Override
  public void setTimer(int id, long deadlineMillis) {
    throw new Trap("no rule sets a timer");
  }

  @Override
  public void cancelTimer(int id) {}

  @Override
  public void log(byte[] memory, int source, int length) {}
}
