package dev.pawl.protocol;

import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.SliceMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stream as the catalog defines it. Ids of every kind start at 1 and are never reused.
 *
 * @param isHeld whether a change to its modules is prepared but not decided; partitions then hold
 *     its messages, reads and timers
 * @param subscriptions those of this stream alone
 * @param isRestored whether it has a {@link StreamOrigin}
 * @param isHeldAfterLoss whether its pipeline has lost a part of its forwarded messages; partitions
 *     then refuse its messages and hold its timers, until an operator accepts that
 * @param storedSlices null for one slice in each original partition; see {@link
 *     Partitioner#getSlices}
 */
public record StreamDefinition(
    int id,
    int tenantId,
    String tenant,
    String name,
    boolean isHeld,
    List<ModuleDefinition> modules,
    List<Subscription> subscriptions,
    boolean isRestored,
    boolean isHeldAfterLoss,
    @Nullable SliceMap storedSlices) {
  /** The highest execution level that cluster version 2 has. */
  private static final int INITIALIZER_LEVEL = 1;

  private static final int SECOND_SCRIPT_ENGINE_LEVEL = 2;
  private static final int THIRD_SCRIPT_ENGINE_LEVEL = 3;

  /** Defines a stream that was created in this cluster. */
  public StreamDefinition(
      int id,
      int tenantId,
      String tenant,
      String name,
      boolean isHeld,
      List<ModuleDefinition> modules,
      List<Subscription> subscriptions) {
    this(id, tenantId, tenant, name, isHeld, modules, subscriptions, false, false, null);
  }

  public StreamDefinition withHoldAfterLoss(boolean hasHold) {
    return new StreamDefinition(
        id,
        tenantId,
        tenant,
        name,
        isHeld,
        modules,
        subscriptions,
        isRestored,
        hasHold,
        storedSlices);
  }

  public StreamDefinition withModules(List<ModuleDefinition> newModules) {
    return new StreamDefinition(
        id,
        tenantId,
        tenant,
        name,
        isHeld,
        newModules,
        subscriptions,
        isRestored,
        isHeldAfterLoss,
        storedSlices);
  }

  public StreamDefinition withSlices(@Nullable SliceMap slices) {
    return new StreamDefinition(
        id,
        tenantId,
        tenant,
        name,
        isHeld,
        modules,
        subscriptions,
        isRestored,
        isHeldAfterLoss,
        slices);
  }

  /**
   * Returns the lowest cluster version whose nodes keep its hold and the marks of its aborted
   * versions, and can run its modules.
   */
  public int getRequiredClusterVersion() {
    List<ModuleDefinition.Version> versions =
        modules.stream().flatMap(module -> module.versions().stream()).toList();
    if (versions.stream().anyMatch(ModuleDefinition.Version::isAborted)) {
      return ClusterFeature.ABORTED_VERSIONS.getVersion();
    }
    int level =
        versions.stream().mapToInt(ModuleDefinition.Version::executionLevel).max().orElse(0);
    if (level > THIRD_SCRIPT_ENGINE_LEVEL) {
      return ClusterFeature.FOURTH_SCRIPT_ENGINE.getVersion();
    }
    if (isHeldAfterLoss) {
      return ClusterFeature.INCARNATIONS.getVersion();
    }
    if (level <= INITIALIZER_LEVEL) {
      return ClusterFeature.FIRST_VERSION;
    }
    return level == SECOND_SCRIPT_ENGINE_LEVEL
        ? ClusterFeature.SECOND_SCRIPT_ENGINE.getVersion()
        : ClusterFeature.THIRD_SCRIPT_ENGINE.getVersion();
  }

  /** Returns the hashes of the binaries and configurations that its retained versions need. */
  public List<String> listBinaryHashes() {
    return modules.stream()
        .flatMap(module -> module.versions().stream())
        .flatMap(version -> version.listBinaryHashes().stream())
        .toList();
  }
}
