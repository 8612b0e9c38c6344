package dev.pawl.storage.state;

import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.NoSpaceException;
import dev.pawl.storage.disk.Quarantine;
import dev.pawl.storage.disk.StorageContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Moves the runs of damaged groups into the quarantine, and remembers where. Thread-safe. */
final class DamagedGroups {
  private final RunFiles files;
  private final Quarantine quarantine;
  private final StorageContext context;
  private final Map<Integer, Path> lastDirectoriesByGroupId = new ConcurrentHashMap<>();

  DamagedGroups(RunFiles files, Quarantine quarantine, StorageContext context) {
    this.files = files;
    this.quarantine = quarantine;
    this.context = context;
  }

  /**
   * Keeps {@code runFiles} in {@code directory}, with a manifest that lists {@code group}. If the
   * node stops before it has deleted the group, the next start finds these files missing, and so
   * the damage again.
   */
  void quarantineGroup(
      Manifest.Group group,
      List<RunFiles.RunFile> runFiles,
      DamagedDataException damage,
      boolean isCounted,
      Path directory)
      throws IOException {
    byte[] manifest = new Manifest(files.getOwner(), 0, List.of(group)).encode();
    // Only a salvage needs this file, so a full disk does without it.
    var _ = FileOperations.tryWriteFile(context.files(), Manifest.getPath(directory), manifest);
    for (RunFiles.RunFile file : runFiles) {
      files.moveOut(file, directory);
    }
    context.files().syncDirectory(directory);
    lastDirectoriesByGroupId.put(group.groupId(), directory);
    String response =
        "Moved damaged data to %s; group %d starts empty, to be rebuilt from peers"
            .formatted(directory, group.groupId());
    if (isCounted) {
      context.damageCounter().logResponse(damage, response);
    } else {
      context.damageCounter().record(damage, response);
    }
  }

  Path createDirectory() throws IOException {
    return quarantine.createDirectory();
  }

  /** Like {@link #createDirectory}, on a store thread, where a failure would stop the node. */
  Path createDirectoryWhenItFits() throws IOException {
    List<Path> created = new ArrayList<>();
    files.awaitSpace(
        () -> {
          try {
            return created.add(createDirectory());
          } catch (NoSpaceException full) {
            return false;
          }
        });
    return created.getFirst();
  }

  void recordLatentDamage(int groupId, DamagedDataException damage) {
    String response =
        "Group " + groupId + " has damaged rows; it stays in use until peers can rebuild it";
    context.damageCounter().record(damage, response);
  }

  /** Deletes the files that were kept when the group was last found damaged. */
  void deleteLastDirectory(int groupId) {
    Path directory = lastDirectoriesByGroupId.remove(groupId);
    if (directory != null) {
      quarantine.deleteDirectory(directory);
    }
  }
}
