package dev.pawl.audit;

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
record ModuleModel(long createdAtNanos, List<Version> versions, Map<String, Instance> instances) {
  record Layout(int number, int build) {}

  /**
   * One deploy or rollback.
   *
   * @param layouts those whose conversions are in force under this version, ending with its own
   */
  record Version(
      int number, int build, List<Layout> layouts, boolean isRollback, boolean isForced) {
    int getLayoutNumber() {
      return layouts.getLast().number();
    }
  }

  /**
   * One key's state.
   *
   * @param forcedLayoutNumber the layout to which a forced rollback passes the state at its next
   *     callback or read, or else {@code layoutNumber}
   */
  record Instance(int layoutNumber, int forcedLayoutNumber, List<TraceGuest.Entry> trace) {
    Instance(int layoutNumber, List<TraceGuest.Entry> trace) {
      this(layoutNumber, layoutNumber, trace);
    }

    /** A version that has the state's layout again cancels a forced rollback that is pending. */
    Instance planFor(Version version) {
      if (version.layouts().stream().anyMatch(layout -> layout.number() == layoutNumber)) {
        return new Instance(layoutNumber, trace);
      }
      return version.isForced()
          ? new Instance(
              layoutNumber, Math.min(forcedLayoutNumber, version.getLayoutNumber()), trace)
          : this;
    }
  }

  static ModuleModel create(long createdAtNanos, int number, int build) {
    Version first = new Version(number, build, List.of(new Layout(number, build)), false, false);
    return new ModuleModel(createdAtNanos, List.of(first), Map.of());
  }

  Version getCurrentVersion() {
    return versions.getLast();
  }

  List<TraceGuest.Entry> getTrace(String key) {
    Instance instance = instances.get(key);
    return instance == null ? List.of() : instance.trace();
  }

  ModuleModel deployBuild(int build) {
    Version current = getCurrentVersion();
    if (current.build() == build) {
      return this;
    }
    int number = current.number() + 1;
    List<Layout> layouts =
        versions.stream()
            .filter(version -> version.build() == build)
            .findFirst()
            .map(Version::layouts)
            .orElse(
                TraceGuest.exportsUpgrade(build)
                    ? concat(current.layouts(), List.of(new Layout(number, build)))
                    : current.layouts());
    return addVersion(new Version(number, build, layouts, false, false));
  }

  /** Undoes the last deploy, or returns empty if the module has had only one binary. */
  Optional<ModuleModel> rollBackDeploy(boolean isForced) {
    Version current = getCurrentVersion();
    if (current.isRollback() && (current.isForced() || !isForced)) {
      return Optional.of(this);
    }
    return versions.reversed().stream()
        .filter(version -> current.isRollback() || version.build() != current.build())
        .findFirst()
        .map(
            target ->
                addVersion(
                    new Version(
                        current.number() + 1, target.build(), target.layouts(), true, isForced)));
  }

  /** Runs each conversion that the instance has missed, as a read or a message does. */
  ModuleModel convertInstance(String key) {
    Instance instance = instances.get(key);
    if (instance == null) {
      return this;
    }
    instance = new Instance(instance.forcedLayoutNumber(), instance.trace());
    for (Layout layout : getCurrentVersion().layouts()) {
      if (layout.number() > instance.layoutNumber()) {
        TraceGuest.Entry entry = new TraceGuest.Entry(layout.build(), TraceGuest.UPGRADE_ID);
        instance = new Instance(layout.number(), concat(instance.trace(), List.of(entry)));
      }
    }
    return putInstance(key, instance);
  }

  ModuleModel applyMessage(String key, int messageId) {
    Instance empty = new Instance(getCurrentVersion().getLayoutNumber(), List.of());
    Instance instance = convertInstance(key).instances.getOrDefault(key, empty);
    Version version =
        versions.reversed().stream()
            .filter(candidate -> candidate.getLayoutNumber() == instance.layoutNumber())
            .findFirst()
            .orElseThrow();
    TraceGuest.Entry entry = new TraceGuest.Entry(version.build(), messageId);
    return putInstance(
        key, new Instance(instance.layoutNumber(), concat(instance.trace(), List.of(entry))));
  }

  static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private ModuleModel addVersion(Version version) {
    Map<String, Instance> next = new HashMap<>(instances);
    next.replaceAll((_, instance) -> instance.planFor(version));
    return new ModuleModel(createdAtNanos, concat(versions, List.of(version)), next);
  }

  private ModuleModel putInstance(String key, Instance instance) {
    Map<String, Instance> next = new HashMap<>(instances);
    next.put(key, instance);
    return new ModuleModel(createdAtNanos, versions, next);
  }
}
