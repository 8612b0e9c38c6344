package dev.pawl.server.core;

import dev.pawl.control.catalog.Secrets;
import dev.pawl.control.validation.TenantExecutor;
import dev.pawl.engine.directory.CandidateModules;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.CandidateCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.time.Clock;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Loads the code of backtests in the background, once for all of the node's partitions. */
final class CandidateCache implements CandidateModules {
  /** Charges a tenant until the result runs, or throws a {@link PawlException}. */
  interface MemoryAccount {
    Runnable reserveBytes(int tenantId, long sizeBytes);
  }

  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Also covers the message of a failure. */
  private static final int SLOT_BYTES = 16 << 10;

  private record SlotId(int tenantId, long codeId) {}

  private static final class Slot {
    volatile Runnable release;
    volatile long lastUseNanos;
    volatile @Nullable String sha256;
    volatile @Nullable GuestModule module;
    volatile @Nullable Failure failure;

    Slot(Runnable release, long nowNanos) {
      this.release = release;
      lastUseNanos = nowNanos;
    }
  }

  private final GuestRuntime runtime;
  private final TenantExecutor backgroundExecutor;
  private final Clock clock;
  private final MemoryAccount account;
  private final Map<SlotId, Slot> slotsById = new ConcurrentHashMap<>();

  CandidateCache(
      GuestRuntime runtime, TenantExecutor backgroundExecutor, Clock clock, MemoryAccount account) {
    this.runtime = runtime;
    this.backgroundExecutor = backgroundExecutor;
    this.clock = clock;
    this.account = account;
  }

  @Override
  public synchronized void addCode(int tenantId, long codeId, CandidateCode code) {
    code.checkSizes();
    if (!hasCode(tenantId, codeId)) {
      int sizeBytes = SLOT_BYTES + code.binary().length + code.config().length;
      Slot slot = new Slot(account.reserveBytes(tenantId, sizeBytes), clock.getMonotonicNanos());
      slotsById.put(new SlotId(tenantId, codeId), slot);
      backgroundExecutor.execute(tenantId, () -> loadModule(tenantId, code, slot));
    }
  }

  private void loadModule(int tenantId, CandidateCode code, Slot slot) {
    try {
      GuestModule module = runtime.load(code.binary(), ExecutionLevel.CURRENT, code.config());
      Runnable releaseSource = slot.release;
      slot.release = account.reserveBytes(tenantId, SLOT_BYTES + module.getLoadedBytes());
      releaseSource.run();
      String sha256 = Secrets.computeSha256(code.binary());
      runtime.activate(module, tenantId, sha256);
      slot.sha256 = sha256;
      slot.lastUseNanos = clock.getMonotonicNanos();
      slot.module = module;
    } catch (PawlException e) {
      slot.failure = e.toFailure();
    } catch (InvalidModuleException e) {
      slot.failure = Failure.of(ErrorCode.INVALID_MODULE, String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      slot.failure = Failure.of(ErrorCode.INTERNAL, "the loader failed on this module: " + e);
      throw e;
    }
  }

  @Override
  public boolean hasCode(int tenantId, long codeId) {
    return slotsById.containsKey(new SlotId(tenantId, codeId));
  }

  @Override
  public @Nullable String findSha256(int tenantId, long codeId) {
    Slot slot = slotsById.get(new SlotId(tenantId, codeId));
    return slot == null ? null : slot.sha256;
  }

  @Override
  public @Nullable GuestModule findModule(int tenantId, long codeId) {
    Slot slot = slotsById.get(new SlotId(tenantId, codeId));
    if (slot == null) {
      return null;
    }
    Failure failure = slot.failure;
    if (failure != null) {
      throw failure.toException();
    }
    slot.lastUseNanos = clock.getMonotonicNanos();
    return slot.module;
  }

  /** Only one thread may call it. */
  void dropUnusedModules() {
    slotsById.forEach(
        (id, slot) -> {
          GuestModule module = slot.module;
          if ((module != null || slot.failure != null)
              && clock.getMonotonicNanos() - slot.lastUseNanos > RETENTION_NANOS) {
            slotsById.remove(id);
            if (module != null) {
              runtime.deactivate(module);
            }
            slot.release.run();
          }
        });
  }
}
