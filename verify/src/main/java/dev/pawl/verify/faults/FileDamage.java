package dev.pawl.verify.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Damages the files of one node while it is down. It knows their names, but not their formats: it
 * finds the WAL's last writes by comparing the newest segment with an earlier copy.
 */
final class FileDamage {
  private static final int MAX_TORN_BYTES = 8192;
  private static final int MAX_FLIP_COUNT = 8;

  private record Range(int start, int end) {}

  private final Path nodeDirectory;
  private final RandomGenerator random;
  private final byte[] earlierSegment;

  /** Call it while the node runs, and shortly before it is killed. */
  FileDamage(Path nodeDirectory, RandomGenerator random) throws IOException {
    this.nodeDirectory = nodeDirectory;
    this.random = random;
    earlierSegment = Files.readAllBytes(listSegments().getLast());
  }

  /** Replaces the end of the last writes with random bytes, and returns the segment. */
  Path tearWalTail() throws IOException {
    Path file = listSegments().getLast();
    byte[] content = Files.readAllBytes(file);
    Range written = findWrittenRange(content);
    int start = Math.max(written.start(), written.end() - random.nextInt(1, MAX_TORN_BYTES));
    for (int offset = start; offset < written.end(); offset++) {
      content[offset] = (byte) random.nextInt();
    }
    Files.write(file, content);
    return file;
  }

  /** Flips bits among the last writes, or in the segment before them, and returns the segment. */
  Path flipWalBits() throws IOException {
    List<Path> segments = listSegments();
    boolean isNewest = segments.size() == 1 || random.nextBoolean();
    Path file = segments.get(segments.size() - (isNewest ? 1 : 2));
    byte[] content = Files.readAllBytes(file);
    flipBits(file, content, isNewest ? findWrittenRange(content) : new Range(0, content.length));
    return file;
  }

  /** Flips bits in one of the state store's runs, or in its manifest, and returns the file. */
  Path flipStateBits() throws IOException {
    List<Path> files =
        listFiles(nodeDirectory.resolve("data/state"), ".*\\.run|MANIFEST").stream()
            .filter(file -> file.toFile().length() > 0)
            .toList();
    Path file = files.get(random.nextInt(files.size()));
    byte[] content = Files.readAllBytes(file);
    flipBits(file, content, new Range(0, content.length));
    return file;
  }

  private void flipBits(Path file, byte[] content, Range range) throws IOException {
    for (int count = random.nextInt(MAX_FLIP_COUNT); count >= 0; count--) {
      int offset = random.nextInt(range.start(), range.end());
      // Most bytes of a commit's last block are padding, which nothing reads.
      while (content[offset] == 0 && offset > range.start()) {
        offset--;
      }
      content[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }
    Files.write(file, content);
  }

  /** Returns the bytes that differ from the earlier copy, or the whole segment if none does. */
  private Range findWrittenRange(byte[] content) {
    byte[] earlier = Arrays.copyOf(earlierSegment, content.length);
    int start = Arrays.mismatch(earlier, content);
    int end = content.length;
    while (start >= 0 && content[end - 1] == earlier[end - 1]) {
      end--;
    }
    return new Range(Math.max(start, 0), end);
  }

  /** Omits the last segment, which is prepared in advance and has no frame. */
  private List<Path> listSegments() throws IOException {
    List<Path> segments = listFiles(nodeDirectory.resolve("data/wal"), ".*\\.wal");
    return segments.subList(0, Math.max(1, segments.size() - 1));
  }

  private static List<Path> listFiles(Path directory, String namePattern) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(path -> directory.relativize(path).toString().matches(namePattern))
          .sorted()
          .toList();
    }
  }
}
