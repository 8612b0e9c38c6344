package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getRandom;
import static dev.pawl.bench.workload.GuestMath.putLong;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@code zipf} workload: key N has weight 1 / (N + 1)^0.99 and runs {@link ZipfHandler}. */
public final class ZipfWorkload implements ModeledWorkload {
  private static final double EXPONENT = 0.99;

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
    this.emitsAlways = emitsAlways;
    this.seed = seed;
    this.keyCount = keyCount;
    this.tenantCount = tenantCount;
    this.totalWeight = IntStream.range(0, keyCount).mapToDouble(ZipfWorkload::getWeight).sum();
  }

  private static double getWeight(int key) {
    return Math.pow(key + 1.0, -EXPONENT);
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
    return GuestBinaries.readBenchmarkGuest("zipf");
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

  private static final class Model implements InstanceModel {
    private byte[] state = {};

    @Override
    public byte @Nullable [] apply(byte[] payload) {
      if (state.length == 0) {
        state = ZipfHandler.createState(payload);
      }
      return ZipfHandler.apply(state, payload);
    }

    @Override
    public byte[] getState() {
      return state;
    }
  }
}
