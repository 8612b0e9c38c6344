package dev.pawl.bench.workload;

import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.RestartableHost;
import dev.pawl.sandbox.api.Trap;
import dev.pawl.sandbox.tier.TierConfig;
import dev.pawl.sandbox.tier.TieredRuntime;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Times the sandbox alone, on one thread, with a host that only copies bytes.
 *
 * <p>The arguments are a workload, a first tenant and a tenant count, up to 3,000 tenants in all.
 * Each callback's tenant is drawn uniformly. {@code -Dpawl.interpreted=true} turns the native tier
 * off.
 */
public final class SandboxBenchmark implements RestartableHost {
  private static final int ROUND_COUNT = Integer.getInteger("pawl.rounds", 15);
  private static final int KEY_COUNT = 60_000;

  private final Workload workload;
  private final int firstTenant;
  private final int callbacksPerRound;
  private final byte[][] states;
  private final byte[] payloads;
  private final byte[] initialState = new byte[MAX_STATE_BYTES];
  private int initialStateSize;
  private int tenant;
  private int payloadOffset;

  private SandboxBenchmark(WorkloadKind kind, int firstTenant, int tenantCount) {
    this.firstTenant = firstTenant;
    workload = kind.createWorkload(1, KEY_COUNT, 1);
    callbacksPerRound = workload instanceof JsonWorkload ? 8_000 : 200_000;
    states = new byte[tenantCount][0];
    payloads = new byte[callbacksPerRound * workload.getMaxPayloadSize()];
  }

  public static void main(String[] arguments) throws InvalidModuleException {
    WorkloadKind kind = WorkloadKind.valueOf(arguments[0].toUpperCase(Locale.ROOT));
    new SandboxBenchmark(kind, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]))
        .runRounds();
  }

  private void runRounds() throws InvalidModuleException {
    GuestRuntime runtime =
        Boolean.getBoolean("pawl.interpreted")
            ? new WasmRuntime()
            : new TieredRuntime(
                new WasmRuntime(),
                new TierConfig(1L << 30, Set.of(), (_, task) -> task.run(), System::nanoTime));
    GuestModule[] modules = new GuestModule[states.length];
    long loadStartNanos = System.nanoTime();
    for (int i = 0; i < modules.length; i++) {
      modules[i] = runtime.load(workload.createModule(firstTenant + i, 0));
      runtime.activate(modules[i], i, "module " + i);
    }
    long loadMillis = (System.nanoTime() - loadStartNanos) / 1_000_000;
    int[] keys = new int[workload.getTenantCount()];
    for (int key = 0; key < KEY_COUNT; key++) {
      keys[workload.getTenant(key)] = key;
    }
    GuestExecutor executor = runtime.createExecutor();
    SplittableRandom random = new SplittableRandom(1);
    int[] ordinals = new int[modules.length];
    byte[] payload = new byte[workload.getMaxPayloadSize()];
    long[] callbackNanos = new long[ROUND_COUNT];
    long fuel = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      int[] tenants = random.ints(callbacksPerRound, 0, modules.length).toArray();
      for (int i = 0; i < tenants.length; i++) {
        workload.writePayload(
            keys[firstTenant + tenants[i]], ordinals[tenants[i]]++, 1L << 36, payload);
        System.arraycopy(payload, 0, payloads, i * payload.length, payload.length);
      }
      long startNanos = System.nanoTime();
      fuel = runCallbacks(executor, modules, tenants);
      callbackNanos[round] = (System.nanoTime() - startNanos) / callbacksPerRound;
    }
    Arrays.sort(callbackNanos);
    System.out.printf(
        "%d modules loaded in %d ms; per callback: fuel %d, best %d ns, median %d ns%n",
        modules.length,
        loadMillis,
        fuel / callbacksPerRound,
        callbackNanos[0],
        callbackNanos[ROUND_COUNT / 2]);
    if (runtime instanceof TieredRuntime tiered) {
      System.out.println(tiered);
    }
  }

  private long runCallbacks(GuestExecutor executor, GuestModule[] modules, int[] tenants) {
    long fuel = 0;
    for (int i = 0; i < tenants.length; i++) {
      tenant = tenants[i];
      initialStateSize = states[tenant].length;
      System.arraycopy(states[tenant], 0, initialState, 0, initialStateSize);
      payloadOffset = i * workload.getMaxPayloadSize();
      Trap trap =
          executor.run(
              modules[tenant], Callback.MESSAGE, 0, GuestExecutor.DEFAULT_FUEL_LIMIT, this);
      if (trap != null) {
        throw trap;
      }
      fuel += executor.getFuelUsed();
    }
    return fuel;
  }

  @Override
  public boolean isReplay() {
    return false;
  }

  @Override
  public void restartCallback() {
    states[tenant] = Arrays.copyOf(initialState, initialStateSize);
  }

  @Override
  public long hashEffects() {
    return Arrays.hashCode(states[tenant]);
  }

  @Override
  public int getInputSize() {
    return workload.getMaxPayloadSize();
  }

  @Override
  public void readInput(byte[] memory, int destination, int offset, int length) {
    System.arraycopy(payloads, payloadOffset + offset, memory, destination, length);
  }

  @Override
  public int readKey(byte[] memory, int destination, int capacity) {
    return 0;
  }

  @Override
  public int getStateSize() {
    return states[tenant].length;
  }

  @Override
  public void resizeState(int size) {
    states[tenant] = Arrays.copyOf(states[tenant], size);
  }

  @Override
  public void readState(byte[] memory, int destination, int offset, int length) {
    System.arraycopy(states[tenant], offset, memory, destination, length);
  }

  @Override
  public void writeState(int offset, byte[] memory, int source, int length) {
    System.arraycopy(memory, source, states[tenant], offset, length);
  }

  @Override
  public void emit(byte[] memory, int source, int length) {}

  @Override
  public void send(
      byte[] memory,
      int stream,
      int streamLength,
      int key,
      int keyLength,
      int source,
      int length) {}

  @Override
  public long getNowMillis() {
    return 0;
  }

  @Override
  public long nextRandom() {
    return 0;
  }

  @Override
  public void setTimer(int id, long deadlineMillis) {}

  @Override
  public void cancelTimer(int id) {}

  @Override
  public void log(byte[] memory, int source, int length) {}
}
