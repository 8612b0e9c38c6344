package dev.pawl.engine;

import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.StreamOrigin;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.node.Definitions;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.PartitionLoss;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/** Streams 1 and 2, of tenants 1 and 2, each with a module {@code m}, in a single partition. */
final class FakeCatalog implements Definitions {
  /** The stream {@code next} of tenant 1, which exists once a test resets its module. */
  static final int NEXT_STREAM_ID = 3;

  /** The stream {@code last} of tenant 1, likewise. */
  static final int LAST_STREAM_ID = 4;

  private final Map<Integer, StreamDefinition> streamsById = new HashMap<>();
  private List<Subscription> clusterSubscriptions = List.of();
  private List<PartitionLoss> losses = List.of();
  private long revision;
  private int lastModuleId;
  private List<StreamOrigin> origins = List.of();
  private long restoreEpoch;
  private int finishedStreamId;
  private int clusterVersion = ClusterFeature.LATEST_VERSION;
  final Set<Integer> removedTenantIds = new HashSet<>();
  Quotas quotas = Quotas.DEFAULT;
  int partitionCount = 1;

  FakeCatalog() {
    resetModule(1);
    resetModule(2);
  }

  void resetModule(int streamId) {
    resetModule(streamId, 1);
  }

  void resetModule(int streamId, int versionNumber) {
    define(
        streamId,
        false,
        List.of(
            new ModuleDefinition(
                ++lastModuleId, "m", List.of(createVersion(versionNumber, "emit upgraded")))));
  }

  void addModule(int streamId, String name) {
    List<ModuleDefinition> modules = new ArrayList<>(findStream(streamId).modules());
    modules.add(
        new ModuleDefinition(++lastModuleId, name, List.of(createVersion(1, "emit upgraded"))));
    define(streamId, false, modules);
  }

  /** Deploys a binary that has an {@code on_upgrade}, and so a new layout. */
  void replaceModule(int streamId, String upgradeScript) {
    addVersion(streamId, number -> createVersion(number, upgradeScript));
  }

  /** Adds the version that {@code createVersion} makes from the next number. */
  void addVersion(int streamId, IntFunction<ModuleDefinition.Version> createVersion) {
    ModuleDefinition module = findStream(streamId).modules().getFirst();
    List<ModuleDefinition.Version> versions = new ArrayList<>(module.versions());
    versions.add(createVersion.apply(module.getCurrentVersion().number() + 1));
    define(streamId, false, List.of(new ModuleDefinition(module.id(), module.name(), versions)));
  }

  /** Adds the module, or replaces the one with its name. */
  void setModule(int streamId, ModuleDefinition module) {
    List<ModuleDefinition> modules = new ArrayList<>(findStream(streamId).modules());
    modules.removeIf(other -> other.name().equals(module.name()));
    modules.add(module);
    modules.sort(Comparator.comparing(ModuleDefinition::name));
    define(streamId, false, modules);
  }

  void setRollout(int streamId, Rollout rollout) {
    define(
        streamId, false, List.of(findStream(streamId).modules().getFirst().withRollout(rollout)));
  }

  void loseCurrentVersion(int streamId) {
    ModuleDefinition module = findStream(streamId).modules().getFirst();
    var versions = module.versions().subList(0, module.versions().size() - 1);
    define(streamId, false, List.of(new ModuleDefinition(module.id(), module.name(), versions)));
  }

  /** Adds the streams {@code empty-0} and so on to tenant 1. */
  void addStreamsWithoutModules(int count) {
    for (int index = 0; index < count; index++) {
      int id = LAST_STREAM_ID + 1 + index;
      streamsById.put(
          id, new StreamDefinition(id, 1, "t1", "empty-" + index, false, List.of(), List.of()));
    }
    revision++;
  }

  void addStreamsWithModules(int count) {
    for (int index = 0; index < count; index++) {
      int id = LAST_STREAM_ID + 1 + index;
      var module = new ModuleDefinition(++lastModuleId, "m", List.of(createVersion(1, "log x")));
      streamsById.put(
          id,
          new StreamDefinition(id, 1, "t1", "stage-" + index, false, List.of(module), List.of()));
    }
    revision++;
  }

  void removeModules(int streamId) {
    define(streamId, false, List.of());
  }

  void setHeld(int streamId, boolean isHeld) {
    define(streamId, isHeld, findStream(streamId).modules());
  }

  void setHeldAfterLoss(int streamId, boolean isHeld) {
    streamsById.put(streamId, findStream(streamId).withHoldAfterLoss(isHeld));
    revision++;
  }

  void setLosses(PartitionLoss... partitionLosses) {
    losses = List.of(partitionLosses);
    revision++;
  }

  @Override
  public List<PartitionLoss> getLosses() {
    return losses;
  }

  void finishRestore(int streamId, long epochMillis) {
    StreamDefinition old = findStream(streamId);
    streamsById.put(
        streamId,
        new StreamDefinition(
            streamId,
            old.tenantId(),
            old.tenant(),
            old.name(),
            false,
            old.modules(),
            old.subscriptions(),
            true,
            false,
            null));
    restoreEpoch = epochMillis / 1_000;
    finishedStreamId = streamId;
    revision++;
  }

  void removeStream(int streamId) {
    streamsById.remove(streamId);
    revision++;
  }

  /** Removes the stream's own subscriptions, until its modules change. */
  void removeSubscriptions(int streamId) {
    define(streamId, false, findStream(streamId).modules(), List.of());
  }

  /** Creates a subscription of all streams, with a new id. */
  void replaceClusterSubscription(String name) {
    clusterSubscriptions = List.of(new Subscription(100 + (int) ++revision, name));
  }

  void removeClusterSubscription() {
    clusterSubscriptions = List.of();
    revision++;
  }

  void setQuotas(Quotas quotas) {
    this.quotas = quotas;
    revision++;
  }

  private void define(int id, boolean isHeld, List<ModuleDefinition> modules) {
    define(id, isHeld, modules, List.of(new Subscription(id, Subscription.DEFAULT_NAME)));
  }

  private void define(
      int id, boolean isHeld, List<ModuleDefinition> modules, List<Subscription> subscriptions) {
    int tenantId = id == NEXT_STREAM_ID || id == LAST_STREAM_ID ? 1 : id;
    String name = id == NEXT_STREAM_ID ? "next" : id == LAST_STREAM_ID ? "last" : "s";
    streamsById.put(
        id,
        new StreamDefinition(id, tenantId, "t" + tenantId, name, isHeld, modules, subscriptions));
    revision++;
  }

  private static ModuleDefinition.Version createVersion(int number, String upgradeScript) {
    return new ModuleDefinition.Version(number, upgradeScript, 0, 0, number, 0, 0, 0, false);
  }

  @Override
  public long getRevision() {
    return revision;
  }

  @Override
  public int getPartitionCount() {
    return partitionCount;
  }

  @Override
  public int countTenantPartitions(int tenantId) {
    return partitionCount;
  }

  @Override
  public Partitioner getPartitioner() {
    return new Partitioner(1, 2, partitionCount, origins);
  }

  @Override
  public StreamDefinition findStream(int streamId) {
    return streamsById.get(streamId);
  }

  @Override
  public StreamDefinition findStream(String tenant, String name) {
    return streamsById.values().stream()
        .filter(stream -> stream.tenant().equals(tenant) && stream.name().equals(name))
        .findAny()
        .orElse(null);
  }

  @Override
  public int getLastStreamId() {
    return streamsById.keySet().stream().reduce(NEXT_STREAM_ID, Math::max);
  }

  @Override
  public boolean hasTenant(int tenantId) {
    return !removedTenantIds.contains(tenantId);
  }

  @Override
  public Quotas getQuotas(int tenantId) {
    return tenantId == 1 ? quotas : Quotas.DEFAULT;
  }

  @Override
  public List<Subscription> getClusterSubscriptions() {
    return clusterSubscriptions;
  }

  @Override
  public boolean isEnabled(ClusterFeature feature) {
    return clusterVersion >= feature.getVersion();
  }

  void beginRestore(int streamId) {
    origins = List.of(new StreamOrigin(streamId, streamId, 0, 1, 2, List.of()));
  }

  void setClusterVersion(int clusterVersion) {
    this.clusterVersion = clusterVersion;
  }

  @Override
  public int getFinishedStreamId() {
    return finishedStreamId;
  }

  @Override
  public long getRestoreEpoch() {
    return restoreEpoch;
  }
}
