package dev.pawl.sandbox;

import java.lang.ref.Cleaner;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Admits the first modules that run many callbacks to translation. Thread-safe. */
final class CompiledTier {
  private static final int MIN_CALLBACK_COUNT = 1024;
  private static final Cleaner CLEANER = Cleaner.create();

  private final Semaphore freeSlots;
  private final Executor translationExecutor;
  private final LongSupplier nanoClock;

  CompiledTier(int maxModuleCount, Executor translationExecutor, LongSupplier nanoClock) {
    freeSlots = new Semaphore(maxModuleCount);
    this.translationExecutor = translationExecutor;
    this.nanoClock = nanoClock;
  }

  long getNowNanos() {
    return nanoClock.getAsLong();
  }

  /** Counts a callback of {@code module}, and returns null unless the module is admitted. */
  @Nullable TieredCode findCode(CompiledModule module) {
    CodePrefetcher.Profile profile = module.profile();
    if (profile.tieredCode == null && ++profile.callbackCount >= MIN_CALLBACK_COUNT) {
      synchronized (this) {
        profile.callbackCount = 0;
        if (profile.tieredCode == null && freeSlots.tryAcquire()) {
          profile.tieredCode = new TieredCode(module.code().length, translationExecutor);
          CLEANER.register(profile, freeSlots::release);
        }
      }
    }
    return profile.tieredCode;
  }
}
