package dev.pawl.audit.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The versions and instances of a module that runs {@link TraceGuest}, by the rules of the manual's
 * section on upgrades. Immutable.
 *
 * @param createdAtNanos the start of the request that created it
 * @param versions those since its state was last reset
 */
public record ModuleModel(
    long createdAtNanos, List<Version> versions, Map<String, Instance> instances) {
  /** One deploy or rollback. */
  public record Version(int number, int build, int layout, boolean isRollback) {
    boolean acceptsLayout(int stateLayout) {
      return stateLayout == layout || (stateLayout < layout && TraceGuest.exportsUpgrade(build));
    }
  }

  /** One key's state. */
  record Instance(int layout, List<TraceGuest.Entry> trace) {}

  public static ModuleModel create(long createdAtNanos, int number, int build) {
    Version first = new Version(number, build, chooseLayout(build, 1), false);
    return new ModuleModel(createdAtNanos, List.of(first), Map.of());
  }

  private static int chooseLayout(int build, int inheritedLayout) {
    return TraceGuest.exportsUpgrade(build) ? TraceGuest.getDeclaredLayout(build) : inheritedLayout;
  }

  public Version getCurrentVersion() {
    return versions.getLast();
  }

  public List<TraceGuest.Entry> getTrace(String key) {
    Instance instance = instances.get(key);
    return instance == null ? List.of() : instance.trace();
  }

  /** Returns empty if the deploy is refused. */
  public Optional<ModuleModel> deployBuild(int build) {
    Version current = getCurrentVersion();
    if (current.build() == build) {
      return Optional.of(this);
    }
    Version next =
        new Version(current.number() + 1, build, chooseLayout(build, current.layout()), false);
    return instances.values().stream().allMatch(instance -> next.acceptsLayout(instance.layout()))
            && versions.stream()
                .noneMatch(it -> it.build() == build && it.layout() != next.layout())
        ? Optional.of(addVersion(next))
        : Optional.empty();
  }

  /** Undoes the last deploy, or returns empty if the module has had only one binary. */
  public Optional<ModuleModel> rollBackDeploy() {
    Version current = getCurrentVersion();
    if (current.isRollback()) {
      return Optional.of(this);
    }
    return versions.reversed().stream()
        .filter(version -> version.build() != current.build())
        .findFirst()
        .map(
            target ->
                addVersion(
                    new Version(current.number() + 1, target.build(), target.layout(), true)));
  }

  /** Converts the instance if it needs that, as a read, a message or a migration does. */
  public ModuleModel convertInstance(String key) {
    Instance instance = instances.get(key);
    Version current = getCurrentVersion();
    if (instance == null
        || instance.layout() == current.layout()
        || !current.acceptsLayout(instance.layout())) {
      return this;
    }
    TraceGuest.Entry entry = new TraceGuest.Entry(current.build(), TraceGuest.UPGRADE_ID);
    return putInstance(
        key, new Instance(current.layout(), concat(instance.trace(), List.of(entry))));
  }

  public ModuleModel applyMessage(String key, int messageId) {
    Instance empty = new Instance(getCurrentVersion().layout(), List.of());
    Instance instance = convertInstance(key).instances.getOrDefault(key, empty);
    Version version =
        versions.reversed().stream()
            .filter(candidate -> candidate.layout() == instance.layout())
            .findFirst()
            .orElseThrow();
    TraceGuest.Entry entry = new TraceGuest.Entry(version.build(), messageId);
    return putInstance(
        key, new Instance(instance.layout(), concat(instance.trace(), List.of(entry))));
  }

  public static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private ModuleModel addVersion(Version version) {
    return new ModuleModel(createdAtNanos, concat(versions, List.of(version)), instances);
  }

  private ModuleModel putInstance(String key, Instance instance) {
    Map<String, Instance> next = new HashMap<>(instances);
    next.put(key, instance);
    return new ModuleModel(createdAtNanos, versions, next);
  }
}
