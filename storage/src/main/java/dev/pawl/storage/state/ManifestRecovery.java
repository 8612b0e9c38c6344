package dev.pawl.storage.state;

import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.StorageContext;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The manifest from which a store starts.
 *
 * @param path the file that {@code manifest} was read from
 * @param damage what made the manifest unusable, if {@code path} is its copy
 */
record ManifestRecovery(Manifest manifest, Path path, @Nullable DamagedDataException damage) {
  /** A file whose sequence is below {@code minSequence} counts as damaged. */
  static ManifestRecovery recoverManifest(FileSystem files, Path directory, long minSequence)
      throws IOException {
    Path path = Manifest.getPath(directory);
    try {
      return new ManifestRecovery(readManifest(files, path, minSequence), path, null);
    } catch (DamagedDataException damage) {
      Path copyPath = Manifest.getCopyPath(directory);
      try {
        return new ManifestRecovery(readManifest(files, copyPath, minSequence), copyPath, damage);
      } catch (DamagedDataException copyDamage) {
        throw new DamagedDataException(
            damage.getMessage() + ", and has no usable copy", copyDamage);
      }
    }
  }

  /**
   * Renames the copy to replace a damaged manifest, which needs no free space.
   *
   * @return whether the directory still has a current copy
   */
  boolean repairManifest(Path directory, StorageContext context) throws IOException {
    FileSystem files = context.files();
    if (damage != null) {
      context
          .damageCounter()
          .record(damage, "The state store's manifest is damaged; its copy replaces it");
      files.rename(path, Manifest.getPath(directory));
      files.syncDirectory(directory);
    }
    Path copyPath = Manifest.getCopyPath(directory);
    try {
      return files.exists(copyPath) && Manifest.read(files, copyPath).equals(manifest);
    } catch (DamagedDataException copyDamage) {
      context
          .damageCounter()
          .record(
              copyDamage, "The copy of the state store's manifest is damaged; writing it again");
      return false;
    }
  }

  private static Manifest readManifest(FileSystem files, Path path, long minSequence)
      throws IOException {
    Manifest manifest = Manifest.read(files, path);
    if (manifest.sequence() < minSequence) {
      throw new DamagedDataException(
          "%s ends at sequence %d, but %d was durable"
              .formatted(path, manifest.sequence(), minSequence));
    }
    return manifest;
  }
}
