package dev.pawl.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.engine.guest.CallbackContext;
import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.Trap;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** One instance of a module, in the sandbox and on the host that a node uses. */
final class SandboxInstance {
  static final long NOW_MILLIS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

  final List<byte[]> outputs = new ArrayList<>();
  private DetachedInstance instance = new DetachedInstance(Bytes.EMPTY, Bytes.EMPTY);
  private final WasmRuntime runtime = new WasmRuntime();
  private final CallbackContext context;
  private GuestModule module;

  SandboxInstance(byte[] wasm) throws InvalidModuleException {
    module = runtime.load(wasm);
    context = new CallbackContext(runtime.createExecutor());
  }

  /** Runs {@code on_message}, and throws its trap. */
  void send(byte[] payload) {
    runCallback(new Invocation().setMessage(new Slice(), Slice.of(payload)));
  }

  void fireTimer(int id) {
    runCallback(new Invocation().setEvent(Callback.TIMER, id, new Slice()));
  }

  /** Replaces the module, and converts the state from layout 1. */
  void upgrade(byte[] wasm) throws InvalidModuleException {
    module = runtime.load(wasm);
    runCallback(new Invocation().setEvent(Callback.UPGRADE, 1, new Slice()));
  }

  /** Discards the timers and outputs, and replaces the state. */
  void reset(byte[] state) {
    instance = new DetachedInstance(state, Bytes.EMPTY);
    outputs.clear();
  }

  private void runCallback(Invocation invocation) {
    invocation.setRecordedValues(1, NOW_MILLIS, new byte[0]);
    DetachedInstance.Result result =
        instance.run(context, module, "module", invocation, CallbackContext.LogSink.DISCARD);
    if (result.trap() != null) {
      throw new Trap(result.trap());
    }
    outputs.addAll(result.outputs());
  }

  byte[] getState() {
    return instance.getState();
  }

  List<Timer> getTimers() {
    return instance.getTimers();
  }

  List<String> getTextOutputs() {
    return outputs.stream().map(output -> new String(output, UTF_8)).toList();
  }
}
