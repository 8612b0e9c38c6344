package dev.pawl.storage.wal.segments;

import dev.pawl.storage.disk.NoSpaceException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;

/**
 * An empty file whose name has the number of the oldest retained segment. It is renamed before
 * segments are deleted, so recovery can tell an expired segment from a missing one. A full volume
 * may have no marker, since a deletion must not wait for space. One thread at a time uses it.
 */
public final class FirstSegmentMarker {
  private static final String PREFIX = "first-";

  private final WalDirectory directory;

  /** A directory that was copied over another may have several markers. */
  private final NavigableSet<Long> numbers = new TreeSet<>();

  FirstSegmentMarker(WalDirectory directory) throws IOException {
    this.directory = directory;
    for (String name : directory.files().listNames(directory.path())) {
      if (name.matches(PREFIX + "(0|[1-9][0-9]{0,9})")) {
        numbers.add(Long.parseLong(name.substring(PREFIX.length())));
      }
    }
  }

  public OptionalLong findNumber() {
    return numbers.size() == 1 ? OptionalLong.of(numbers.first()) : OptionalLong.empty();
  }

  /**
   * Durably records {@code number}, or removes the marker if the volume has no space for its name.
   */
  public void recordNumber(long number) throws IOException {
    try {
      if (numbers.isEmpty()) {
        directory.files().createFile(getPath(number));
      } else if (!numbers.contains(number)) {
        directory.files().rename(getPath(numbers.first()), getPath(number));
        numbers.removeFirst();
      }
      numbers.add(number);
    } catch (NoSpaceException | FileSystemException fullOrMissing) {
      // The old marker is deleted below, and the next call creates one.
    }
    for (long oldNumber : numbers) {
      if (oldNumber != number) {
        directory.files().delete(getPath(oldNumber));
      }
    }
    numbers.removeIf(oldNumber -> oldNumber != number);
    directory.sync();
  }

  private Path getPath(long number) {
    return directory.path().resolve(PREFIX + number);
  }
}
