package dev.pawl.verify.simulation.cluster;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.disk.Checksums;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.simulated.SimulatedDisk;
import dev.pawl.verify.simulation.workload.ReplayCoverage;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a node removes a file of its history only for its age, for the size budget or for
 * lack of space. {@link ReplayCoverage} accepts any gap that the retained files explain.
 */
final class RetentionMonitor {
  private static final Path WAL_DIRECTORY = SimulatedDisk.DIRECTORY.resolve("data/wal");
  private static final String SEGMENT_SUFFIX = ".wal";
  private static final String CHUNK_SUFFIX = ".history";
  private static final String EXTRACT_SUFFIX = ".extract";
  private static final Pattern CHUNK_NAME =
      Pattern.compile("(?:\\d+-){6}(\\d+)(?:-(\\d+))?\\.history");
  private static final Pattern QUARANTINED_PATH = Pattern.compile("damaged-\\d+/[^/]+");
  private static final Pattern BACKDATE_MARKER_NAME = Pattern.compile("backdate-(\\d+)-(-?\\d+)");

  private final Environment environment;
  private final Machine machine;
  private final StorageConfig config;
  private final HistoryMonitor history;
  private final long startMillis;
  private long minClockErrorMillis;
  private long maxClockErrorMillis;

  RetentionMonitor(
      Environment environment, Machine machine, StorageConfig config, HistoryMonitor history) {
    this.history = history;
    this.environment = environment;
    this.machine = machine;
    this.config = config;
    startMillis = environment.getEpochMillis() - Machine.MAX_CLOCK_OFFSET_MILLIS;
  }

  void recordClockError(long errorMillis) {
    minClockErrorMillis = Math.min(minClockErrorMillis, errorMillis);
    maxClockErrorMillis = Math.max(maxClockErrorMillis, errorMillis);
  }

  /**
   * Runs on a storage thread, just before {@code path} is deleted, or renamed to {@code target}.
   */
  void checkRemoval(Path path, @Nullable Path target) {
    if (!path.startsWith(WAL_DIRECTORY) || machine.getDisk().hasLackedSpace()) {
      return;
    }
    List<Path> files = machine.getDisk().listFiles(WAL_DIRECTORY);
    boolean isSegment = hasSuffix(path, SEGMENT_SUFFIX);
    List<Path> segments =
        files.stream()
            .filter(file -> hasSuffix(file, SEGMENT_SUFFIX))
            .filter(file -> !isSegment || file.compareTo(path) >= 0)
            .toList();
    // Recovery deletes the newest segments if they have no commit.
    boolean isHistory = isSegment ? segments.size() > 1 : hasSuffix(path, CHUNK_SUFFIX);
    // A copy replaces a damaged chunk.
    if (!isHistory
        || !files.contains(path)
        || (!isSegment && isDamaged(path))
        || (isSegment && isInQuarantine(target) && followsLostCommits(path, files))) {
      return;
    }
    history.onHistoryExpired();
    long sizeBytes = sumBytes(segments) + sumOtherHistoryBytes(files);
    long maxAgeMillis = getMaxAgeMillis(getWriteMillis(path, files));
    if (!exceedsBudget(sizeBytes, maxAgeMillis)) {
      Violation violation =
          Invariant.HISTORY_IS_RETAINED.createViolation(
              "%s removed %s at an age of at most %d ms, with %d bytes of history and %s",
              machine, path, maxAgeMillis, sizeBytes, config);
      environment.schedule(
          0,
          () -> {
            throw violation;
          });
    }
  }

  /** A node stops reading expired history some time before it removes those files. */
  boolean mayHaveExpiredHistory() {
    List<Path> files = machine.getDisk().listFiles(WAL_DIRECTORY);
    long sizeBytes = sumBytes(filterBySuffix(files, SEGMENT_SUFFIX)) + sumOtherHistoryBytes(files);
    // A chunk that exceeds the budget is stored as an extract.
    return machine.getDisk().hasLackedSpace()
        || !filterBySuffix(files, EXTRACT_SUFFIX).isEmpty()
        || exceedsBudget(sizeBytes, getMaxAgeMillis(startMillis));
  }

  /** An extract counts in whole blocks. */
  private long sumOtherHistoryBytes(List<Path> files) {
    List<Path> extracts = filterBySuffix(files, EXTRACT_SUFFIX);
    return sumBytes(filterBySuffix(files, CHUNK_SUFFIX))
        + sumBytes(extracts)
        + (long) FileSystem.BLOCK_BYTES * extracts.size();
  }

  private boolean exceedsBudget(long sizeBytes, long ageMillis) {
    return sizeBytes > config.historyBytes() || ageMillis >= config.historyAge().toMillis();
  }

  /** Both the write and the removal may have been dated by a wrong clock. */
  private long getMaxAgeMillis(long writeMillis) {
    return machine.getEpochMillis() - writeMillis + 2 * (maxClockErrorMillis - minClockErrorMillis);
  }

  private static List<Path> filterBySuffix(List<Path> files, String suffix) {
    return files.stream().filter(file -> hasSuffix(file, suffix)).toList();
  }

  /** A chunk ends with the CRC32C of its other bytes. */
  private boolean isDamaged(Path chunk) {
    byte[] bytes = machine.getDisk().readFile(chunk);
    int end = bytes.length - Integer.BYTES;
    return Bytes.getInt(bytes, end) != Checksums.compute(bytes, 0, end);
  }

  private static boolean isInQuarantine(@Nullable Path path) {
    return path != null
        && QUARANTINED_PATH.matcher(SimulatedDisk.DIRECTORY.relativize(path).toString()).matches();
  }

  /** Recovery moves the successors of a segment that has lost commits to {@code damaged-N/}. */
  private static boolean followsLostCommits(Path segment, List<Path> files) {
    return files.stream()
        .filter(file -> hasSuffix(file, SEGMENT_SUFFIX) && file.compareTo(segment) < 0)
        .map(file -> Long.parseLong(getName(file).replace(SEGMENT_SUFFIX, "")))
        .anyMatch(number -> files.contains(WAL_DIRECTORY.resolve(number + ".lost-commits")));
  }

  /** A late erasure makes the segments that hold its data expire as if they were older. */
  private long getWriteMillis(Path path, List<Path> files) {
    String name = getName(path);
    Matcher chunk = CHUNK_NAME.matcher(name);
    if (chunk.matches()) {
      return parseGroup(chunk, 1);
    }
    long segmentNumber = Long.parseLong(name.replace(SEGMENT_SUFFIX, ""));
    return files.stream()
        .map(file -> BACKDATE_MARKER_NAME.matcher(getName(file)))
        .filter(marker -> marker.matches() && parseGroup(marker, 1) >= segmentNumber)
        .mapToLong(marker -> parseGroup(marker, 2))
        .reduce(machine.getDisk().getModifiedMillis(path), Math::min);
  }

  private static long parseGroup(Matcher match, int group) {
    return Long.parseLong(requireNonNull(match.group(group)));
  }

  private long sumBytes(List<Path> files) {
    return files.stream().mapToLong(machine.getDisk()::getSizeBytes).sum();
  }

  private static boolean hasSuffix(Path path, String suffix) {
    return getName(path).endsWith(suffix);
  }

  private static String getName(Path path) {
    return String.valueOf(path.getFileName());
  }
}
