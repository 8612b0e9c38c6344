package dev.pawl.sandbox.tier;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.runner.ImageCache;
import dev.pawl.sandbox.runner.VirtualMemory;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Runs the modules of an interpreting runtime as machine code, from their activation. No result,
 * trap or amount of fuel changes. Requires {@link NativePlatform}. Thread-safe.
 */
public final class TieredRuntime implements GuestRuntime {
  /** What all scripts of one engine share. */
  private record Engine(CodeUnit unit, ImageCache baseCache) {}

  private final GuestRuntime loader;
  private final TierServices services;

  /** By the identity of their register code. */
  private final IdentityHashMap<long[], Engine> enginesByCode = new IdentityHashMap<>();

  public TieredRuntime(GuestRuntime loader, TierConfig config) {
    this.loader = loader;
    services = new TierServices(config);
  }

  /** Returns what {@link CrashReports} finds for the module with {@code name}. */
  public static long computeModuleId(String name) {
    return UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getMostSignificantBits();
  }

  @Override
  public GuestModule load(byte[] wasm, ExecutionLevel level, byte[] config)
      throws InvalidModuleException {
    return load(wasm, level, config, Long.MAX_VALUE);
  }

  @Override
  public GuestModule load(byte[] wasm, ExecutionLevel level, byte[] config, long maxCompiledBytes)
      throws InvalidModuleException {
    return new TieredModule((CompiledModule) loader.load(wasm, level, config, maxCompiledBytes));
  }

  @Override
  public synchronized void activate(GuestModule guest, int tenantId, String name) {
    TieredModule module = (TieredModule) guest;
    CompiledModule compiled = module.compiled;
    long moduleId = computeModuleId(name);
    if (module.active != null || services.config.interpretedModuleIds().contains(moduleId)) {
      return;
    }
    TenantAccount account = services.memory.openAccount(tenantId);
    Engine engine =
        compiled.isCodeShared()
            ? enginesByCode.computeIfAbsent(compiled.code(), _ -> createEngine(compiled))
            : new Engine(new CodeUnit(services, compiled, account, name), ImageCache.EMPTY);
    ActiveModule active =
        new ActiveModule(services, compiled, moduleId, account, engine.unit(), engine.baseCache());
    services.evictables.add(active);
    module.active = active;
  }

  @Override
  public synchronized void deactivate(GuestModule guest) {
    TieredModule module = (TieredModule) guest;
    ActiveModule active = module.active;
    module.active = null;
    if (active != null) {
      active.close();
    }
  }

  @Override
  public GuestExecutor createExecutor() {
    return new TieredExecutor(services);
  }

  public long getCount(TierEvent event) {
    return services.getCount(event);
  }

  /** Exceeds the capacity only if that is too small for the executors and the script engines. */
  public long getUsedBytes() {
    return services.memory.getUsedBytes();
  }

  public long getCapacityBytes() {
    return services.config.capacityBytes();
  }

  /** Lists the counts and the memory. */
  @Override
  public String toString() {
    return Arrays.stream(TierEvent.values())
        .map(event -> event + "=" + getCount(event))
        .collect(Collectors.joining(" ", "", " MiB=" + (getUsedBytes() >> 20)));
  }

  private Engine createEngine(CompiledModule script) {
    TenantAccount shared = services.memory.openAccount(TenantAccount.NO_TENANT);
    ImageCache baseCache = ImageCache.EMPTY;
    try {
      baseCache = ImageCache.createComplete(requireNonNull(script.image().getBase()));
      services.memory.tryCharge(shared, baseCache.getSizeBytes());
    } catch (VirtualMemory.UnavailableException _) {
      services.onMemoryRefused();
    }
    return new Engine(
        new CodeUnit(services, script, shared, "the script engine of level " + script.level()),
        baseCache);
  }
}
