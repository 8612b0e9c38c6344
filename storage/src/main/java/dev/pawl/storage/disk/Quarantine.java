package dev.pawl.storage.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@code damaged-N} directories of a node, which keep damaged data until peers have replaced
 * it. Thread-safe.
 */
public final class Quarantine {
  private static final Logger LOGGER = LoggerFactory.getLogger(Quarantine.class);
  private static final String PREFIX = "damaged-";

  private final FileSystem files;
  private final Path nodeDirectory;
  private final AtomicInteger lastNumber = new AtomicInteger();

  public Quarantine(FileSystem files, Path nodeDirectory) {
    this.files = files;
    this.nodeDirectory = nodeDirectory;
  }

  /** Moves a whole directory into the quarantine, and returns its new path. */
  public Path moveDirectory(Path source) throws IOException {
    Path target = findUnusedPath();
    files.rename(source, target);
    files.syncDirectory(nodeDirectory);
    return target;
  }

  /** Creates an empty directory for the files of one group. */
  public Path createDirectory() throws IOException {
    Path path = findUnusedPath();
    files.createDirectory(path);
    files.syncDirectory(nodeDirectory);
    return path;
  }

  public List<Path> listDirectories() throws IOException {
    return files.listNames(nodeDirectory).stream()
        .filter(name -> name.matches(PREFIX + "\\d+"))
        .map(nodeDirectory::resolve)
        .toList();
  }

  /** A failure is only logged, because the node does not depend on these files. */
  public void deleteDirectory(Path path) {
    try {
      FileOperations.deleteRecursively(files, path);
      LOGGER.info("Deleted {}, since its replicas have been rebuilt", path);
    } catch (IOException error) {
      LOGGER.warn("Cannot delete the damaged data in {}", path, error);
    }
  }

  private Path findUnusedPath() throws IOException {
    Path path;
    do {
      path = nodeDirectory.resolve(PREFIX + lastNumber.incrementAndGet());
    } while (files.exists(path));
    return path;
  }
}
