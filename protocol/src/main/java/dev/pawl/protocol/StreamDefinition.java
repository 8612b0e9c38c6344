package dev.pawl.protocol;

import java.util.List;

/**
 * A stream as the catalog defines it. Ids of every kind start at 1 and are never reused.
 *
 * @param isHeld whether a change to its modules is prepared but not decided; partitions then hold
 *     its messages, reads and timers
 * @param subscriptions those of this stream alone
 * @param isRestored whether it has a {@link StreamOrigin}
 */
public record StreamDefinition(
    int id,
    int tenantId,
    String tenant,
    String name,
    boolean isHeld,
    List<ModuleDefinition> modules,
    List<Subscription> subscriptions,
    boolean isRestored) {
  /** The highest execution level that cluster version 2 has. */
  private static final int INITIALIZER_LEVEL = 1;

  /** Defines a stream that was created in this cluster. */
  public StreamDefinition(
      int id,
      int tenantId,
      String tenant,
      String name,
      boolean isHeld,
      List<ModuleDefinition> modules,
      List<Subscription> subscriptions) {
    this(id, tenantId, tenant, name, isHeld, modules, subscriptions, false);
  }

  public boolean needsSecondScriptEngine() {
    return modules.stream()
        .flatMap(module -> module.versions().stream())
        .anyMatch(version -> version.executionLevel() > INITIALIZER_LEVEL);
  }

  /** Returns the hashes of the binaries and configurations that its retained versions need. */
  public List<String> listBinaryHashes() {
    return modules.stream()
        .flatMap(module -> module.versions().stream())
        .flatMap(version -> version.listBinaryHashes().stream())
        .toList();
  }
}
