package dev.pawl.backup;

import dev.pawl.protocol.BackupItem;
import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.BackupItems;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Joins the catalogs from before and after a cut into one under which all of the cut can run. */
final class CutCatalog {
  private CutCatalog() {}

  /**
   * Returns {@code after} with the versions that it has expired since {@code before}, or throws
   * {@link ErrorCode#NOT_FOUND} if the backup needs another cut.
   *
   * @param copiedHashes a binary of {@code before} that is not among them was gone before the cut
   */
  static CatalogBackup joinCatalogs(
      CatalogBackup before, CatalogBackup after, Set<String> copiedHashes) {
    Map<Integer, StreamDefinition> earlierStreamsById = new HashMap<>();
    before.streams().forEach(stream -> earlierStreamsById.put(stream.id(), stream));
    List<StreamDefinition> streams = new ArrayList<>();
    for (StreamDefinition stream : after.streams()) {
      StreamDefinition earlier = earlierStreamsById.remove(stream.id());
      if (earlier == null && stream.isRestored()) {
        throw createInterruption(stream, "was restored");
      }
      streams.add(earlier == null ? stream : joinStreams(earlier, stream, copiedHashes));
    }
    return after.withStreams(streams);
  }

  /**
   * Returns a check of the cut's encoded items. It throws like {@link #joinCatalogs} if a removed
   * stream has a forwarded message, which the tenant's other streams may have received since.
   */
  static Consumer<byte[]> createItemCheck(CatalogBackup before, CatalogBackup after) {
    Set<Integer> tenantIds = new HashSet<>();
    Map<Integer, StreamDefinition> removedById = new HashMap<>();
    before.streams().forEach(stream -> removedById.put(stream.id(), stream));
    for (StreamDefinition stream : after.streams()) {
      tenantIds.add(stream.tenantId());
      removedById.remove(stream.id());
    }
    removedById.values().removeIf(stream -> !tenantIds.contains(stream.tenantId()));
    if (removedById.isEmpty()) {
      return _ -> {};
    }
    return items -> {
      for (BackupItem item : BackupItems.decodeAll(items)) {
        StreamDefinition removed = removedById.get(item.streamId());
        if (removed != null && item instanceof BackupItem.SavedForward) {
          throw createInterruption(removed, "was removed");
        }
      }
    };
  }

  static boolean keepsEveryStream(CatalogBackup before, CatalogBackup after) {
    Set<Integer> keptIds = new HashSet<>();
    after.streams().forEach(stream -> keptIds.add(stream.id()));
    return before.streams().stream().allMatch(stream -> keptIds.contains(stream.id()));
  }

  /** Throws if a stream has a slice in a partition that was added after the cut began. */
  static void requirePartitions(CatalogBackup catalog, int partitionCount) {
    for (StreamDefinition stream : catalog.streams()) {
      if (catalog.partitioner().getSlices(stream).getHighestPartition() > partitionCount) {
        throw createInterruption(stream, "was created in an added partition");
      }
    }
  }

  private static StreamDefinition joinStreams(
      StreamDefinition earlier, StreamDefinition later, Set<String> copiedHashes) {
    List<ModuleDefinition> modules = new ArrayList<>();
    for (ModuleDefinition module : later.modules()) {
      ModuleDefinition namesake =
          earlier.modules().stream()
              .filter(other -> other.name().equals(module.name()))
              .findAny()
              .orElse(null);
      // A reset after the cut counts as one at the cut.
      List<Version> earlierVersions =
          namesake == null || namesake.id() != module.id() ? List.of() : namesake.versions();
      modules.add(
          module.withVersions(
              joinVersions(later, earlierVersions, module.versions(), copiedHashes)));
    }
    return new StreamDefinition(
        later.id(),
        later.tenantId(),
        later.tenant(),
        later.name(),
        later.isHeld(),
        modules,
        later.subscriptions(),
        later.isRestored(),
        later.isHeldAfterLoss(),
        later.storedSlices());
  }

  private static List<Version> joinVersions(
      StreamDefinition stream,
      List<Version> earlier,
      List<Version> later,
      Set<String> copiedHashes) {
    List<Version> versions = new ArrayList<>();
    for (Version version : earlier) {
      versions.add(
          copiedHashes.containsAll(version.listBinaryHashes())
              ? version
              : version.withExpiredCount(1));
    }
    int firstNewNumber = earlier.isEmpty() ? 0 : earlier.getLast().number() + 1;
    for (Version version : later) {
      if (version.getLastNumber() < firstNewNumber) {
        continue;
      } else if (version.isExpired()
          && later.stream().noneMatch(other -> canReplace(other, version))) {
        throw createInterruption(stream, "gained and lost a version");
      }
      versions.add(
          version.number() < firstNewNumber ? skipToNumber(version, firstNewNumber) : version);
    }
    if (!earlier.isEmpty() && mayLackConversion(versions, earlier.size() - 1)) {
      throw createInterruption(stream, "stopped converting a layout");
    }
    return versions;
  }

  /**
   * Returns whether the cut may have an instance that waits for a conversion which the last version
   * lacks. Its deploy has checked only the instances of its own time.
   *
   * @param firstIndex of the versions that may have been current at the cut
   */
  private static boolean mayLackConversion(List<Version> versions, int firstIndex) {
    Version last = versions.getLast();
    List<Version> candidates = versions.subList(firstIndex, versions.size() - 1);
    return !last.isLayoutInferred()
        && versions.stream()
            .filter(version -> !version.isExpired())
            .map(Version::layout)
            .filter(layout -> layout < last.layout() && !last.acceptsLayout(layout))
            .anyMatch(
                layout ->
                    candidates.stream()
                        .anyMatch(it -> it.isLayoutInferred() || it.acceptsLayout(layout)));
  }

  /** Instances need the last version of their layout, and the binary that converts to it. */
  private static boolean canReplace(Version other, Version expired) {
    return !other.isExpired()
        && other.number() > expired.number()
        && other.layout() == expired.layout()
        && (!expired.startsInferredLayout() || other.sha256().equals(expired.sha256()));
  }

  /** Returns the part of a run of expired versions that starts at {@code number}. */
  private static Version skipToNumber(Version run, int number) {
    return run.copyAs(number, run.deployedAtMillis(), 0)
        .withExpiredCount(run.getLastNumber() - number + 1);
  }

  private static PawlException createInterruption(StreamDefinition stream, String event) {
    return new PawlException(
        ErrorCode.NOT_FOUND,
        "stream %s/%s %s during the cut".formatted(stream.tenant(), stream.name(), event));
  }
}
