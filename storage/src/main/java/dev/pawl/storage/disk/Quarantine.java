package dev.pawl.storage.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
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

  /** An empty file, created when no replica waited for its directory's data any more. */
  private static final String RELEASE_MARKER = "RELEASED";

  private final FileSystem files;
  private final Path nodeDirectory;
  private final AtomicInteger lastNumber = new AtomicInteger();
  private final Set<Path> knownDirectories = new ConcurrentSkipListSet<>();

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
    knownDirectories.add(path);
    return path;
  }

  /**
   * Copies the first of {@code segments} into a new directory, and moves the others there, which
   * may be unreadable. They move in order, so that recovery finds a gap after a crash.
   */
  public void addSegments(List<Path> segments) throws IOException {
    byte[] content = FileOperations.readFile(files, segments.getFirst(), Integer.MAX_VALUE);
    Path directory = createDirectory();
    Path copy = directory.resolve(String.valueOf(segments.getFirst().getFileName()));
    if (!FileOperations.tryWriteFile(files, copy, content)) {
      files.delete(directory);
      throw new NoSpaceException(copy);
    }
    files.syncDirectory(directory);
    for (Path segment : segments.subList(1, segments.size())) {
      files.rename(segment, directory.resolve(String.valueOf(segment.getFileName())));
      files.syncDirectory(directory);
      files.syncDirectory(Objects.requireNonNull(segment.getParent()));
    }
  }

  public List<Path> listDirectories() throws IOException {
    files.listNames(nodeDirectory).stream()
        .filter(name -> name.matches(PREFIX + "\\d+"))
        .map(nodeDirectory::resolve)
        .forEach(knownDirectories::add);
    return List.copyOf(knownDirectories);
  }

  /** Returns whether no directory is left of those that were listed or created. It never blocks. */
  public boolean isEmpty() {
    return knownDirectories.isEmpty();
  }

  /**
   * Marks each directory as released, and deletes those that were released more than {@code maxAge}
   * ago. No erasure reaches into them, so they cannot be kept for ever.
   */
  public void expireDirectories(long nowMillis, Duration maxAge) {
    for (Path path : List.copyOf(knownDirectories)) {
      try {
        FileSystem.Attributes marker = files.findAttributes(path.resolve(RELEASE_MARKER));
        if (!files.exists(path)) {
          knownDirectories.remove(path);
        } else if (marker == null) {
          files.createFile(path.resolve(RELEASE_MARKER));
          files.setModifiedMillis(path.resolve(RELEASE_MARKER), nowMillis);
          files.syncDirectory(path);
          LOGGER.info(
              "No replica waits for {}; it is deleted after history-hours at the latest", path);
        } else if (marker.modifiedMillis() < nowMillis - maxAge.toMillis()) {
          deleteDirectory(path);
        }
      } catch (IOException error) {
        LOGGER.warn("Cannot mark the damaged data in {} as released", path, error);
      }
    }
  }

  /** A failure is only logged, because the node does not depend on these files. */
  public void deleteDirectory(Path path) {
    try {
      FileOperations.deleteRecursively(files, path);
      knownDirectories.remove(path);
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
