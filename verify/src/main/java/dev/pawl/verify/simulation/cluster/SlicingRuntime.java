package dev.pawl.verify.simulation.cluster;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestHost;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.Trap;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The real sandbox, which suspends some of the simulator's short callbacks as if they were long.
 */
record SlicingRuntime(GuestRuntime runtime, long seed) implements GuestRuntime {
  private static final int CALLBACKS_PER_SUSPENSION = 8;
  private static final int MAX_SLICE_FUEL = 100;

  @Override
  public GuestModule load(byte[] wasm, ExecutionLevel level, byte[] config)
      throws InvalidModuleException {
    return runtime.load(wasm, level, config);
  }

  @Override
  public GuestExecutor createExecutor() {
    return new SlicingExecutor(runtime.createExecutor(), new SplittableRandom(seed));
  }

  private record SlicingExecutor(GuestExecutor executor, SplittableRandom random)
      implements GuestExecutor {
    @Override
    public boolean start(
        GuestModule module,
        Callback callback,
        int argument,
        long fuelLimit,
        long sliceFuel,
        GuestHost host) {
      boolean isShortened = random.nextInt(CALLBACKS_PER_SUSPENSION) == 0;
      return executor.start(
          module, callback, argument, fuelLimit, isShortened ? drawSliceFuel() : sliceFuel, host);
    }

    @Override
    public boolean resume(long sliceFuel) {
      return executor.resume(random.nextInt(4) == 0 ? sliceFuel : drawSliceFuel());
    }

    private long drawSliceFuel() {
      return random.nextInt(2, MAX_SLICE_FUEL);
    }

    @Override
    public @Nullable Trap getTrap() {
      return executor.getTrap();
    }

    @Override
    public long getFuelUsed() {
      return executor.getFuelUsed();
    }
  }
}
