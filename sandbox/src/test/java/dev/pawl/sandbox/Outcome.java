package dev.pawl.sandbox;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.Trap;
import java.nio.ByteBuffer;
import java.util.List;

/** What the engine can observe of one callback. A trap discards the outputs. */
public record Outcome(
    List<ByteBuffer> outputs, List<String> events, String trapMessage, long fuelUsed) {
  /** Runs {@code on_timer(0)} to its end, in slices. */
  public static Outcome run(
      GuestExecutor executor, GuestModule module, long fuelLimit, long sliceFuel) {
    return run(executor, module, 0, fuelLimit, sliceFuel);
  }

  public static Outcome run(
      GuestExecutor executor, GuestModule module, int timerId, long fuelLimit, long sliceFuel) {
    return run(executor, module, timerId, fuelLimit, sliceFuel, new RecordingHost());
  }

  public static Outcome run(
      GuestExecutor executor,
      GuestModule module,
      int timerId,
      long fuelLimit,
      long sliceFuel,
      RecordingHost host) {
    boolean hasEnded = executor.start(module, Callback.TIMER, timerId, fuelLimit, sliceFuel, host);
    while (!hasEnded) {
      hasEnded = executor.resume(sliceFuel);
    }
    Trap trap = executor.getTrap();
    return trap == null
        ? new Outcome(
            host.outputs.stream().map(ByteBuffer::wrap).toList(),
            host.events,
            "",
            executor.getFuelUsed())
        : new Outcome(List.of(), host.events, trap.getMessage(), executor.getFuelUsed());
  }
}
