package dev.pawl.bench.tenants;

import static dev.pawl.bench.workload.GuestMath.getRandom;
import static java.util.Objects.requireNonNullElse;

import dev.pawl.bench.workload.KeySelector;
import dev.pawl.bench.workload.Oracle;
import dev.pawl.bench.workload.WeightedKeySelector;
import dev.pawl.bench.workload.Workload;
import dev.pawl.bench.workload.WorkloadKind;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The {@code tenants} workload. Each stream has a range of keys, in proportion to its traffic. */
public final class TenantsWorkload implements Workload {
  /** The first key of each of this many streams is hot. */
  private static final int HOT_KEY_COUNT = 10;

  private static final double HOT_KEY_SHARE = 0.005;

  /** A Go module has 4 MB. */
  private static final int MAX_DEFAULT_GO_TENANT_COUNT = 30;

  private static final List<String> MODULE_NAMES = List.of("first", "second", "third");

  private final long seed;
  private final List<StreamPlan> streams;
  private final int[] sectionMasks;
  private final int[] streamByKey;

  /** The first key of each stream, and then the key count. */
  private final int[] firstKeys;

  /** Creates the workload, with at least one tenant for each of {@code clientCount} clients. */
  public TenantsWorkload(long seed, int keyCount, int clientCount, TenantsOptions options) {
    this.seed = seed;
    int defaultCount = WorkloadKind.getDefaultTenantCount(keyCount, clientCount);
    if (options.language() == Language.GO) {
      defaultCount = Math.max(clientCount, Math.min(defaultCount, MAX_DEFAULT_GO_TENANT_COUNT));
    }
    int tenantCount = requireNonNullElse(options.tenantCount(), defaultCount);
    streams = StreamPlan.createAll(~seed, tenantCount, keyCount, options.listRules());
    sectionMasks = streams.stream().mapToInt(StreamPlan::getSectionMask).toArray();
    streamByKey = new int[keyCount];
    firstKeys = new int[streams.size() + 1];
    double cumulativeShare = 0;
    for (int stream = 0; stream < streams.size(); stream++) {
      cumulativeShare += streams.get(stream).trafficShare();
      firstKeys[stream + 1] =
          stream + 1 + (int) Math.round((keyCount - streams.size()) * cumulativeShare);
      Arrays.fill(streamByKey, firstKeys[stream], firstKeys[stream + 1], stream);
    }
  }

  @Override
  public int getKeyCount() {
    return streamByKey.length;
  }

  @Override
  public int getTenantCount() {
    return streams.getLast().tenant() + 1;
  }

  @Override
  public int getTenant(int key) {
    return streams.get(getStream(key)).tenant();
  }

  @Override
  public int getStreamCount() {
    return streams.size();
  }

  @Override
  public int getStream(int key) {
    return streamByKey[key];
  }

  @Override
  public List<Integer> listStreams(int tenant) {
    int lastStream = tenant + getStreamCount() - getTenantCount();
    return IntStream.rangeClosed(tenant == 0 ? 0 : lastStream, lastStream).boxed().toList();
  }

  @Override
  public List<String> getModuleNames() {
    return MODULE_NAMES;
  }

  @Override
  public int getModuleCount(int stream) {
    return streams.get(stream).modules().size();
  }

  @Override
  public byte[] createModule(int stream, int moduleIndex) {
    return getVariant(stream, moduleIndex).createModule();
  }

  RuleVariant getVariant(int stream, int moduleIndex) {
    return streams.get(stream).modules().get(moduleIndex);
  }

  @Override
  public KeySelector createKeySelector(int[] keys) {
    double[] shares = Arrays.stream(keys).mapToDouble(this::getTrafficShare).toArray();
    return new WeightedKeySelector(shares, getRandom(Long.reverse(seed), keys[0]));
  }

  /** Returns the fraction of all messages that {@code key} sends. */
  public double getTrafficShare(int key) {
    int stream = getStream(key);
    double streamShare = streams.get(stream).trafficShare();
    int keyCount = firstKeys[stream + 1] - firstKeys[stream];
    double extraShare = stream < HOT_KEY_COUNT ? Math.min(HOT_KEY_SHARE, streamShare / 2) : 0;
    return (streamShare - extraShare) / keyCount + (key == firstKeys[stream] ? extraShare : 0);
  }

  @Override
  public int getMaxPayloadSize() {
    return ReportWriter.MAX_SIZE;
  }

  @Override
  public int writePayload(int key, int ordinal, long sendTime, byte[] payload) {
    return ReportWriter.writeReport(
        getRandom(seed, key), ordinal, sectionMasks[getStream(key)], sendTime, payload);
  }

  @Override
  public int getSendTimeSize() {
    return ReportWriter.TRACE_SUFFIX_SIZE;
  }

  @Override
  public long getSendTime(byte[] output) {
    return ReportWriter.parseSendTime(output);
  }

  @Override
  public void prepareOracle() throws IOException, InterruptedException {
    List<Language> languages =
        streams.stream()
            .map(stream -> stream.modules().getFirst().rule().getLanguage())
            .distinct()
            .toList();
    OraclePrograms.SHARED.prepare(languages);
  }

  @Override
  public Oracle createOracle() {
    return new ProcessOracle(this);
  }
}
