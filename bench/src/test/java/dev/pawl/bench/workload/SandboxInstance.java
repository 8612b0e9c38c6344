package dev.pawl.bench.workload;

import dev.pawl.sandbox.Callback;
import dev.pawl.sandbox.GuestExecutor;
import dev.pawl.sandbox.GuestHost;
import dev.pawl.sandbox.GuestModule;
import dev.pawl.sandbox.InvalidModuleException;
import dev.pawl.sandbox.Trap;
import dev.pawl.sandbox.WasmRuntime;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One instance of a module in the real sandbox, with an in-memory host. */
final class SandboxInstance implements GuestHost {
  static final long NOW_MILLIS = 1_000_000;

  final Map<Integer, Long> timers = new HashMap<>();
  final List<byte[]> outputs = new ArrayList<>();
  byte[] state = {};

  private final GuestModule module;
  private final GuestExecutor executor;
  private byte[] input = {};

  SandboxInstance(byte[] wasm) throws InvalidModuleException {
    var runtime = new WasmRuntime();
    module = runtime.load(wasm);
    executor = runtime.createExecutor();
  }

  /** Runs {@code on_message}, and throws its trap. */
  void send(byte[] payload) {
    input = payload;
    runCallback(Callback.MESSAGE, 0);
  }

  void runCallback(Callback callback, int argument) {
    Trap trap = executor.run(module, callback, argument, GuestExecutor.DEFAULT_FUEL_LIMIT, this);
    if (trap != null) {
      throw trap;
    }
  }

  List<String> getTextOutputs() {
    return outputs.stream().map(output -> new String(output, StandardCharsets.UTF_8)).toList();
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
    return 0;
  }

  @Override
  public int getStateSize() {
    return state.length;
  }

  @Override
  public void resizeState(int size) {
    state = Arrays.copyOf(state, size);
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
  public long getNowMillis() {
    return NOW_MILLIS;
  }

  @Override
  public long nextRandom() {
    return 1;
  }

  @Override
  public void setTimer(int id, long deadlineMillis) {
    timers.put(id, deadlineMillis);
  }

  @Override
  public void cancelTimer(int id) {
    timers.remove(id);
  }

  @Override
  public void log(byte[] memory, int source, int length) {}
}
