package dev.pawl.sandbox.tier;

import static java.util.Objects.requireNonNull;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestHost;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.RestartableHost;
import dev.pawl.sandbox.api.Trap;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.interpreter.Interpreter;
import dev.pawl.sandbox.interpreter.ProfileRecorder;
import dev.pawl.sandbox.runner.ImageCache;
import dev.pawl.sandbox.runner.NativeCode;
import dev.pawl.sandbox.runner.NativeRunner;
import java.lang.foreign.Arena;
import java.lang.ref.Reference;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs each callback of one thread as machine code if it can, and otherwise on the interpreter. */
final class TieredExecutor implements GuestExecutor {
  private static final System.Logger LOGGER = System.getLogger(TieredExecutor.class.getName());

  /** The mean number of callbacks from one that runs on both tiers to the next. */
  static final int CALLBACKS_PER_COMPARISON = 4096;

  private static final int CALLBACKS_PER_EARLY_SAMPLE = 16;

  /** The interpreter's usual speed. */
  private static final double NANOS_PER_FUEL = 1.6;

  /**
   * A native slice lasts this many times as long as a usual interpreted one, which is less than the
   * slowest. A suspension stops its tenant for a turn, so a realistic script must not need one even
   * on a busy machine.
   */
  private static final int NATIVE_SLICE_FACTOR = 3;

  private enum Mode {
    /** There is no machine code to run. */
    COLD,
    DEMOTED,
    NATIVE,
    FALLBACK,
    /** The machine code has returned, and the interpreter checks it. */
    COMPARISON
  }

  private final TierServices services;
  private final Interpreter interpreter = new Interpreter(Arena.ofAuto());
  private final RunnerHolder runners;
  private final SplittableRandom random = new SplittableRandom();
  private int callbacksUntilComparison = random.nextInt(CALLBACKS_PER_COMPARISON);

  // The current callback. Those for a second run are set only if it starts as machine code.
  private Mode mode = Mode.COLD;
  private @Nullable TieredModule module;
  private @Nullable ActiveModule active;
  private @Nullable TenantAccount debtor;
  private @Nullable RestartableHost host;
  private @Nullable ProfileRecorder recorder;
  private Callback callback = Callback.MESSAGE;
  private int argument;
  private long fuelLimit;
  private boolean isCompared;
  private boolean hasDiffered;
  private long hostRevision;
  private long nativeEffectsHash;
  private long nativeFuel;

  /** What earlier slices have reported, so that the fuel of a second run is not billed again. */
  private long fuelUsed;

  /** The {@link #getElapsedFuel} of all but the interpreter's current run. */
  private long earlierElapsedFuel;

  TieredExecutor(TierServices services) {
    this.services = services;
    runners = new RunnerHolder(services, interpreter.getMachine(), this);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Storing a reference costs a write barrier.
  public boolean start(
      GuestModule guest,
      Callback callback,
      int argument,
      long fuelLimit,
      long sliceFuel,
      GuestHost host) {
    TieredModule module = (TieredModule) guest;
    ActiveModule active = module.active;
    RestartableHost restartable = host instanceof RestartableHost it && !it.isReplay() ? it : null;
    fuelUsed = 0;
    earlierElapsedFuel = 0;
    if (restartable == null || !module.hasCallback(callback)) {
      active = null;
    }
    if (this.active != active) {
      this.active = active;
    }
    boolean hasCode = active != null && active.unit.getCode() != null;
    TenantAccount debtor =
        active == null || !hasCode ? null : active.findDebtor(requireNonNull(restartable));
    if (this.debtor != debtor) {
      this.debtor = debtor;
    }
    if (active == null || !hasCode || (debtor != null && debtor.isDemoted())) {
      setMode(
          hasCode ? Mode.DEMOTED : Mode.COLD,
          active == null || hasCode ? null : active.unit.createColdRecorder());
      return endInterpretedSlice(
          interpreter.start(module.compiled, callback, argument, fuelLimit, sliceFuel, host),
          sliceFuel);
    }

    this.module = module;
    if (this.host != restartable || this.callback != callback) {
      this.host = restartable;
      this.callback = callback;
    }
    this.argument = argument;
    this.fuelLimit = fuelLimit;
    hasDiffered = false;
    callbacksUntilComparison -=
        active.unit.needsSamples() ? CALLBACKS_PER_COMPARISON / CALLBACKS_PER_EARLY_SAMPLE : 1;
    isCompared = callbacksUntilComparison < 0;
    if (isCompared) {
      callbacksUntilComparison = random.nextInt(2 * CALLBACKS_PER_COMPARISON);
      hostRevision = requireNonNull(restartable).getRevision();
    }
    return startNative(active, sliceFuel);
  }

  @Override
  public boolean resume(long sliceFuel) {
    return mode == Mode.NATIVE
        ? runNativeSlice(sliceFuel)
        : endInterpretedSlice(interpreter.resume(sliceFuel), sliceFuel);
  }

  @Override
  public @Nullable Trap getTrap() {
    return mode == Mode.NATIVE ? null : interpreter.getTrap();
  }

  @Override
  public long getFuelUsed() {
    return fuelUsed;
  }

  @Override
  public long getElapsedFuel() {
    return earlierElapsedFuel + (mode == Mode.NATIVE ? 0 : interpreter.getFuelUsed());
  }

  @Override
  public long getMemoryBytes() {
    return interpreter.getMemoryBytes();
  }

  private void setMode(Mode next, @Nullable ProfileRecorder nextRecorder) {
    if (mode != next || recorder != nextRecorder) {
      mode = next;
      recorder = nextRecorder;
      interpreter.setRecorder(nextRecorder);
    }
  }

  private boolean startNative(ActiveModule current, long sliceFuel) {
    current.markUsed();
    CompiledModule compiled = requireNonNull(module).compiled;
    NativeCode code = current.unit.getCode();
    ImageCache image = current.getImage();
    NativeRunner runner = code == null ? null : runners.acquire(compiled, code, image);
    if (code == null || runner == null) {
      return startInterpreter(Mode.COLD, null, sliceFuel);
    }
    long entry = code.findEntry(callback);
    if (entry == 0) {
      return fallBack(current, sliceFuel);
    }
    setMode(Mode.NATIVE, null);
    runner.prepareCall(compiled, code, image, entry, fuelLimit, host);
    runner.setArgument(0, argument);
    runner.setModuleId(current.moduleId);
    return runNativeSlice(sliceFuel);
  }

  private boolean runNativeSlice(long sliceFuel) {
    ActiveModule current = requireNonNull(active);
    NativeRunner runner = runners.get();
    NativeRunner.Status status = runForSliceTime(runner, sliceFuel);
    if (status == NativeRunner.Status.FELL_BACK) {
      return fallBack(current, sliceFuel);
    }
    if (status == NativeRunner.Status.SUSPENDED) {
      fuelUsed = Math.max(fuelUsed, runner.getFuelUsed());
      return false;
    }
    if (!runner.getUncachedBlocks().isEmpty()) {
      current.addMisses(runner.getUncachedBlocks());
    }
    nativeFuel = runner.getFuelUsed();
    if (isCompared) {
      nativeEffectsHash = requireNonNull(host).hashEffects();
      return startInterpreter(Mode.COMPARISON, current.unit.createSampleRecorder(), sliceFuel);
    }
    fuelUsed = nativeFuel;
    if (debtor != null) {
      debtor.onNativeCallback(nativeFuel);
    }
    services.count(TierEvent.CALLBACKS);
    return true;
  }

  /** Most code is ten times faster than on the interpreter, but some is not faster at all. */
  private NativeRunner.Status runForSliceTime(NativeRunner runner, long sliceFuel) {
    LongSupplier clock = services.config.nanoClock();
    long startNanos = clock.getAsLong();
    long startFuel = runner.getFuelUsed();
    try {
      NativeRunner.Status status;
      long elapsedFuel;
      do {
        status = runner.runSlice(sliceFuel);
        elapsedFuel = (long) ((clock.getAsLong() - startNanos) / NANOS_PER_FUEL);
      } while (status == NativeRunner.Status.SUSPENDED
          && elapsedFuel / NATIVE_SLICE_FACTOR < sliceFuel);
      // A thread that was preempted must not cost the tenant its share.
      earlierElapsedFuel += Math.min(elapsedFuel, runner.getFuelUsed() - startFuel);
      return status;
    } finally {
      Reference.reachabilityFence(this); // Its cleaner unmaps the guest's memory.
    }
  }

  private boolean fallBack(ActiveModule current, long sliceFuel) {
    services.count(TierEvent.FALLBACKS);
    return startInterpreter(Mode.FALLBACK, current.unit.createFallbackRecorder(), sliceFuel);
  }

  private boolean startInterpreter(
      Mode next, @Nullable ProfileRecorder nextRecorder, long sliceFuel) {
    setMode(next, nextRecorder);
    requireNonNull(host).restartCallback();
    return endInterpretedSlice(
        interpreter.start(
            requireNonNull(module).compiled, callback, argument, fuelLimit, sliceFuel, host),
        sliceFuel);
  }

  private boolean endInterpretedSlice(boolean hasEnded, long sliceFuel) {
    long fuel = interpreter.getFuelUsed();
    fuelUsed = hasEnded ? fuel : Math.max(fuelUsed, fuel);
    ActiveModule current = active;
    if (!hasEnded || current == null) {
      return hasEnded;
    }
    current.markUsed();
    current.unit.onInterpreted(fuel, recorder);
    if (mode == Mode.FALLBACK) {
      current.onFallback(requireNonNull(host).getTenantId(), fuel);
    } else if (mode == Mode.DEMOTED) {
      requireNonNull(debtor).onDemotedCallback(fuel);
      services.count(TierEvent.DEMOTED_CALLBACKS);
    }
    return mode != Mode.COMPARISON || endComparison(current, sliceFuel);
  }

  /** The callback keeps the interpreter's result in any case. */
  private boolean endComparison(ActiveModule current, long sliceFuel) {
    services.count(TierEvent.COMPARISONS);
    if (interpreter.getTrap() == null
        && interpreter.getFuelUsed() == nativeFuel
        && requireNonNull(host).hashEffects() == nativeEffectsHash) {
      return true;
    }
    if (requireNonNull(host).getRevision() != hostRevision) {
      // The runs may have had different answers, as when the stream of a send was removed.
      return true;
    }
    if (!hasDiffered) {
      // A false alarm would retire a script engine for all tenants, so a second run must confirm
      // it.
      hasDiffered = true;
      earlierElapsedFuel = getElapsedFuel();
      requireNonNull(host).restartCallback();
      return startNative(current, sliceFuel);
    }
    services.count(TierEvent.DIFFERENCES);
    current.unit.disable();
    LOGGER.log(
        System.Logger.Level.ERROR,
        ("The machine code of module %016x of tenant %d differs from the interpreter, with fuel %d against %d,"
                + " and is retired. Replay its instances to check their states")
            .formatted(
                current.moduleId, current.account.tenantId, nativeFuel, interpreter.getFuelUsed()));
    return true;
  }
}
