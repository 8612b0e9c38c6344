package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getRandom;
import static dev.pawl.bench.workload.GuestMath.putLong;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code zipf} workload: key N has weight 1 / (N + 1)^0.99 and runs {@link ZipfHandler}. Its
 * variants each load one other part of the engine. All but {@code emit} weigh their keys equally.
 */
public final class ZipfWorkload implements ModeledWorkload {
  private static final double EXPONENT = 0.99;

  private static final int COPY_STATE_SIZE = 65_536;
  private static final int COLD_STATE_SIZE = 1_024;
  private static final int FIRINGS_PER_MESSAGE = 10;

  private final WorkloadKind kind;
  private final long seed;
  private final int keyCount;
  private final int tenantCount;
  private final boolean emitsAlways;
  private final double totalWeight;

  public ZipfWorkload(long seed, int keyCount, int tenantCount) {
    this(seed, keyCount, tenantCount, /* emitsAlways= */ false);
  }

  /** With {@code emitsAlways}, every message has an output, instead of 1% of them. */
  public ZipfWorkload(long seed, int keyCount, int tenantCount, boolean emitsAlways) {
    this(WorkloadKind.ZIPF, seed, keyCount, tenantCount, emitsAlways);
  }

  ZipfWorkload(WorkloadKind kind, long seed, int keyCount, int tenantCount, boolean emitsAlways) {
    this.kind = kind;
    this.emitsAlways = emitsAlways;
    this.seed = seed;
    this.keyCount = keyCount;
    this.tenantCount = tenantCount;
    this.totalWeight = IntStream.range(0, keyCount).mapToDouble(this::getWeight).sum();
  }

  private double getWeight(int key) {
    return kind == WorkloadKind.ZIPF || kind == WorkloadKind.EMIT
        ? Math.pow(key + 1.0, -EXPONENT)
        : 1;
  }

  @Override
  public int getKeyCount() {
    return keyCount;
  }

  @Override
  public int getTenantCount() {
    return tenantCount;
  }

  @Override
  public int getTenant(int key) {
    return key % tenantCount;
  }

  @Override
  public List<String> getModuleNames() {
    return List.of("handler");
  }

  @Override
  public byte[] createModule(int tenant, int moduleIndex) {
    return GuestBinaries.readBenchmarkGuest(kind.toString());
  }

  @Override
  public boolean hasExpiringTimers() {
    return kind == WorkloadKind.TIMERS;
  }

  @Override
  public KeySelector createKeySelector(int[] keys) {
    double[] shares =
        Arrays.stream(keys).mapToDouble(key -> getWeight(key) / totalWeight).toArray();
    return new WeightedKeySelector(shares, getRandom(~seed, Arrays.hashCode(keys)));
  }

  @Override
  public int getMaxPayloadSize() {
    return ZipfHandler.PAYLOAD_SIZE;
  }

  @Override
  public int writePayload(int key, int ordinal, long sendTime, byte[] payload) {
    long messageSeed = getRandom(getRandom(seed, key), ordinal);
    for (int index = 0; index < ZipfHandler.WORD_COUNT; index++) {
      putLong(
          payload, ZipfHandler.WORDS_OFFSET + index * Long.BYTES, getRandom(messageSeed, index));
    }
    GuestMath.putInt(payload, ZipfHandler.SELECTOR_OFFSET, emitsAlways ? 0 : (int) messageSeed);
    putLong(payload, 0, sendTime ^ ZipfHandler.getSendTimeMask(payload));
    return getMaxPayloadSize();
  }

  @Override
  public InstanceModel createModel(int key, int moduleIndex) {
    return new Model();
  }

  private final class Model implements InstanceModel {
    private byte[] state = {};
    private long messageCount;

    @Override
    public byte @Nullable [] apply(byte[] payload) {
      if (state.length == 0) {
        state =
            ZipfHandler.createState(
                payload,
                switch (kind) {
                  case COPY -> COPY_STATE_SIZE;
                  case COLD -> COLD_STATE_SIZE;
                  default -> ZipfHandler.STATE_SIZE;
                });
      }
      messageCount++;
      byte[] output = ZipfHandler.apply(state, payload);
      if (output == null || kind != WorkloadKind.EMIT) {
        return output;
      }
      int wordBytes = ZipfHandler.PAYLOAD_SIZE - output.length;
      return ByteBuffer.allocate(ZipfHandler.PAYLOAD_SIZE)
          .put(payload, ZipfHandler.WORDS_OFFSET, wordBytes)
          .put(output)
          .array();
    }

    @Override
    public byte[] getState() {
      if (kind != WorkloadKind.TIMERS) {
        return state;
      }
      // The counts of pending and of past firings follow.
      byte[] whole = Arrays.copyOf(state, state.length + 2 * Long.BYTES);
      putLong(whole, state.length + Long.BYTES, messageCount * FIRINGS_PER_MESSAGE);
      return whole;
    }
  }
}
