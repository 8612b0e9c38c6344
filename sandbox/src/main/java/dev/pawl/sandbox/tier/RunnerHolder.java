package dev.pawl.sandbox.tier;

import static dev.pawl.sandbox.machine.LinearMemory.PAGE_BYTES;
import static java.util.Objects.requireNonNull;

import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.machine.Machine;
import dev.pawl.sandbox.runner.ImageCache;
import dev.pawl.sandbox.runner.NativeCode;
import dev.pawl.sandbox.runner.NativeRunner;
import dev.pawl.sandbox.runner.VirtualMemory;
import java.lang.ref.Cleaner;
import org.jspecify.annotations.Nullable;

/** One executor's {@link NativeRunner}, which exists from its first native callback. */
final class RunnerHolder {
  private static final Cleaner CLEANER = Cleaner.create();

  /** A runner that has grown is replaced after this many callbacks, which returns its memory. */
  private static final int CALLBACKS_PER_LARGE_RUNNER = 1 << 16;

  /** After a refusal of memory, this many callbacks do not ask for as much again. */
  private static final int RETRY_CALLBACK_COUNT = 1024;

  /** What must be released, without a reference to the executor. */
  private static final class Resources implements Runnable {
    final TierServices services;
    final TierMemory.Lease lease;
    volatile @Nullable NativeRunner runner;
    boolean isLarge;
    long refusedBytes = Long.MAX_VALUE;

    Resources(TierServices services) {
      this.services = services;
      lease = services.memory.openLease();
    }

    boolean tryResize(long sizeBytes) {
      if (sizeBytes < refusedBytes && services.memory.tryResizeRunner(lease, sizeBytes)) {
        isLarge = sizeBytes > NativeRunner.getResidentBytes(1);
        return true;
      }
      refusedBytes = Math.min(refusedBytes, sizeBytes);
      services.onMemoryRefused();
      return false;
    }

    void closeRunner() {
      NativeRunner previous = runner;
      runner = null;
      if (previous != null) {
        previous.close();
      }
      tryResize(0);
    }

    @Override
    public void run() {
      closeRunner();
      services.memory.closeLease(lease);
    }
  }

  private final Resources resources;
  private final Machine machine;
  private int callbackCount;

  /** The runner is closed when {@code owner} becomes unreachable. */
  RunnerHolder(TierServices services, Machine machine, Object owner) {
    this.machine = machine;
    resources = new Resources(services);
    var _ = CLEANER.register(owner, resources);
  }

  /**
   * Returns the runner for a new callback, or null if it cannot have one or its code is retired.
   */
  @Nullable NativeRunner acquire(CompiledModule module, NativeCode code, ImageCache image) {
    if (++callbackCount % RETRY_CALLBACK_COUNT == 0) {
      resources.refusedBytes = Long.MAX_VALUE;
      if (resources.isLarge && callbackCount % CALLBACKS_PER_LARGE_RUNNER == 0) {
        resources.closeRunner();
      }
    }
    if (resources.refusedBytes != Long.MAX_VALUE
        && NativeRunner.getResidentBytes((long) module.initialPages() * PAGE_BYTES)
            >= resources.refusedBytes) {
      return null;
    }
    if (resources.runner == null) {
      try {
        resources.runner = new NativeRunner(machine, resources::tryResize);
      } catch (VirtualMemory.UnavailableException _) {
        resources.refusedBytes = 1;
        resources.services.onMemoryRefused();
      }
    }
    return resources.lease.tryPin(code, image) ? resources.runner : null;
  }

  /** Returns the runner of the current callback. */
  NativeRunner get() {
    return requireNonNull(resources.runner);
  }
}
