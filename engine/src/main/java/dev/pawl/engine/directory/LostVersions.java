package dev.pawl.engine.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.instances.VersionCounts;
import dev.pawl.engine.state.instances.VersionLayouts;
import dev.pawl.engine.state.instances.VersionLayouts.VersionLayout;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PartitionRequest.VersionUsage;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.StreamDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/** Finds a version for the instances of one that an accepted loss has removed from the catalog. */
public final class LostVersions {
  private LostVersions() {}

  /** Returns the module's next row of {@link VersionLayouts}, or null if it lacks no version. */
  public static byte @Nullable [] encodeNextRow(PartitionState state, ModuleDefinition module) {
    List<VersionLayout> layouts = new ArrayList<>();
    boolean isChanged = false;
    for (VersionCounts.Count count : state.getVersionCounts().listCounts(module.id())) {
      VersionLayout stored = state.getVersionLayouts().findLayout(module.id(), count.getVersion());
      Version version = module.findVersion(count.getVersion()).orElse(null);
      if (stored != null) {
        layouts.add(stored);
      } else if (version != null) {
        long binaryHash =
            version.isLayoutInferred()
                ? computeBinaryHash(module.findVersion(version.layout()).orElse(version))
                : VersionLayout.NO_BINARY;
        layouts.add(new VersionLayout(count.getVersion(), version.layout(), binaryHash));
        isChanged = true;
      }
    }
    return isChanged ? VersionLayouts.encodeRow(layouts) : null;
  }

  /**
   * Returns the layout of a version that an instance is on, also if it is lost, or else {@link
   * VersionUsage#UNKNOWN_LAYOUT}.
   */
  public static int findLayout(PartitionState state, ModuleDefinition module, int version) {
    return module
        .findVersion(version)
        .map(Version::layout)
        .or(
            () ->
                Optional.ofNullable(state.getVersionLayouts().findLayout(module.id(), version))
                    .map(VersionLayout::layout))
        .orElse(VersionUsage.UNKNOWN_LAYOUT);
  }

  /**
   * Returns a version that takes the states of a lost {@code version} unchanged, or else {@code
   * version}. A layout that is lost too returns with the next binary that declares it.
   *
   * @param targetVersion the newest version to choose, unless only a later one has the layout
   */
  public static int resolveVersion(
      PartitionState state, ModuleDefinition module, int version, int targetVersion) {
    VersionLayout lost =
        module.findVersion(version).isPresent()
            ? null
            : state.getVersionLayouts().findLayout(module.id(), version);
    if (lost == null) {
      return version;
    }
    return module.versions().stream()
        .filter(candidate -> !candidate.isExpired() && hasLayout(module, candidate, lost))
        .max(
            Comparator.comparingInt(
                it -> it.number() <= targetVersion && !it.isAborted() ? it.number() : 0))
        .map(Version::number)
        .orElse(version);
  }

  /** Returns a thread-safe snapshot of {@link #resolveVersion}, by module id and version. */
  public static IntBinaryOperator createResolver(PartitionState state, StreamDirectory directory) {
    record ModuleVersion(int moduleId, int version) {}
    // Older definitions also lack versions that are not lost.
    if (directory.getRevision() < Math.max(state.getRevision(), 0)) {
      return (_, version) -> version;
    }
    Map<ModuleVersion, Integer> resolvedVersions = new HashMap<>();
    for (var stored : state.getStreams().list()) {
      StreamDefinition stream = directory.getDefinitions().findStream(stored.getId());
      if (stream == null) {
        continue;
      }
      for (ModuleDefinition module : stream.modules()) {
        Rollout running = module.findRunningRollout();
        int targetVersion =
            running == null ? module.getCurrentVersion().number() : running.previousVersion();
        for (VersionCounts.Count count : state.getVersionCounts().listCounts(module.id())) {
          int resolved = resolveVersion(state, module, count.getVersion(), targetVersion);
          if (resolved != count.getVersion()) {
            resolvedVersions.put(new ModuleVersion(module.id(), count.getVersion()), resolved);
          }
        }
      }
    }
    return (moduleId, version) ->
        resolvedVersions.getOrDefault(new ModuleVersion(moduleId, version), version);
  }

  /**
   * An inferred layout gets a new number when its binary is deployed again. Release 0.1.0 gave some
   * binaries two layouts, so a known one must match by number too.
   */
  private static boolean hasLayout(ModuleDefinition module, Version version, VersionLayout lost) {
    boolean hasSameNumber = version.layout() == lost.layout();
    if (!version.isLayoutInferred() || lost.binaryHash() == VersionLayout.NO_BINARY) {
      return hasSameNumber;
    }
    return module
        .findVersion(version.layout())
        .map(
            first ->
                computeBinaryHash(first) == lost.binaryHash()
                    && (hasSameNumber || module.findVersion(lost.layout()).isEmpty()))
        .orElse(hasSameNumber);
  }

  private static long computeBinaryHash(Version version) {
    return UUID.nameUUIDFromBytes(version.sha256().getBytes(UTF_8)).getMostSignificantBits();
  }
}
