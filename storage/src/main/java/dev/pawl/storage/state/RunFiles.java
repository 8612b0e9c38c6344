package dev.pawl.storage.state;

import dev.pawl.protocol.time.Clock;
import dev.pawl.storage.disk.DamageCounter;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.FileOwner;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.StorageContext;
import dev.pawl.storage.disk.Volume;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's directory: it provides files for new runs, and takes back those that no run needs.
 * Thread-safe.
 *
 * <p>Allocating and freeing blocks goes through the file system's journal, and delays the WAL's
 * fsyncs. So a free file is kept as a spare and overwritten, and the excess is deleted gradually.
 */
final class RunFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunFiles.class);
  private static final String SUFFIX = ".run";
  private static final Pattern NAME_PATTERN = Pattern.compile("[0-9]{12}\\" + SUFFIX);

  /** A run's file is at most this many times larger than the run. */
  private static final double MAX_SIZE_RATIO = 1.5;

  /** A run of at most this size, such as a deletion's, may use the last of the volume. */
  static final long SMALL_RUN_BYTES = 256 << 10;

  private static final long NO_DEADLINE = Long.MAX_VALUE;
  private static final double MAX_SPARE_FRACTION = 0.2;
  private static final Duration MAX_SPARE_AGE = Duration.ofSeconds(30);
  private static final Duration DISCARD_INTERVAL = Duration.ofSeconds(2);
  private static final Duration TRIM_INTERVAL = Duration.ofMillis(100);
  private static final long TRIM_BYTES_PER_INTERVAL = 32 << 20;

  /** A numbered file. It has one owner at a time: a writer, a run or the list of spares. */
  static final class RunFile {
    private final long number;
    private final Path path;
    private long sizeBytes;
    private long recycledNanos;

    /** When the content of earlier runs must be gone, since it may have been erased. */
    private long staleDeadlineNanos = NO_DEADLINE;

    private volatile boolean isMovedOut;

    private RunFile(long number, Path path) {
      this.number = number;
      this.path = path;
    }

    long getNumber() {
      return number;
    }

    Path getPath() {
      return path;
    }

    long getSizeBytes() {
      return sizeBytes;
    }
  }

  private final Path directory;
  private final Volume volume;
  private final StagedSnapshots stagedSnapshots = new StagedSnapshots();
  private final DamageCounter damageCounter;
  private final FileSystem files;
  private final Clock clock;
  private final long maxStaleNanos;
  private final StoreThreads threads;
  private final Map<Long, RunFile> recoveredFiles = new HashMap<>();
  private final Set<Long> claimedNumbers = new HashSet<>();
  private volatile FileOwner owner;

  /**
   * At most one per concurrent write. Threads do not own them, because idle threads end, and only a
   * collection of the old generation would free their native memory.
   */
  private final Queue<ByteBuffer> freeBuffers = new ConcurrentLinkedQueue<>();

  private final AtomicLong lastFileNumber = new AtomicLong();
  private final AtomicLong totalBytes = new AtomicLong();
  private final AtomicLong writtenBytes = new AtomicLong();
  private final AtomicLong indexBytes = new AtomicLong();

  // Guarded by this.
  private final Deque<RunFile> spares = new ArrayDeque<>();
  private boolean isTrimScheduled;
  private long nextDiscardNanos = Long.MIN_VALUE;

  RunFiles(
      Path directory,
      FileOwner owner,
      Duration maxStaleAge,
      StorageContext context,
      StoreThreads threads)
      throws IOException {
    this.directory = directory;
    this.owner = owner;
    this.threads = threads;
    volume = context.volume();
    damageCounter = context.damageCounter();
    files = context.files();
    clock = context.clock();
    maxStaleNanos = maxStaleAge.toNanos();
    for (Path path : listPaths(files, directory)) {
      long number = Long.parseLong(String.valueOf(path.getFileName()).replace(SUFFIX, ""));
      RunFile file = new RunFile(number, path);
      setSize(file, Objects.requireNonNull(files.findAttributes(path)).sizeBytes());
      file.staleDeadlineNanos = clock.getMonotonicNanos();
      recoveredFiles.put(number, file);
      lastFileNumber.accumulateAndGet(number, Math::max);
    }
  }

  static List<Path> listPaths(FileSystem files, Path directory) throws IOException {
    return files.listNames(directory).stream()
        .filter(NAME_PATTERN.asMatchPredicate())
        .map(directory::resolve)
        .toList();
  }

  /** Keeps the files of {@code runs} from becoming spares, and returns those that exist. */
  List<RunFile> claimRecoveredFiles(List<Run.Descriptor> runs) {
    runs.forEach(run -> claimedNumbers.add(run.fileNumber()));
    return runs.stream()
        .flatMap(run -> Stream.ofNullable(recoveredFiles.get(run.fileNumber())))
        .toList();
  }

  /** Returns a file that existed when the store opened. */
  RunFile getRecoveredFile(long number) throws DamagedDataException {
    RunFile file = recoveredFiles.get(number);
    if (file == null) {
      throw new DamagedDataException(getPath(number) + " is missing");
    }
    return file;
  }

  /** Recycles the files that no run has claimed. */
  void finishRecovery() throws IOException {
    // A killed process may have renamed the manifest without syncing the directory.
    files.syncDirectory(directory);
    recoveredFiles.keySet().removeAll(claimedNumbers);
    recoveredFiles.values().forEach(this::recycle);
    recoveredFiles.clear();
    claimedNumbers.clear();
  }

  FileOwner getOwner() {
    return owner;
  }

  void setOwner(FileOwner owner) {
    this.owner = owner;
  }

  RunFileReader createReader(Path path, int dataOffset) {
    return new RunFileReader(files, path, dataOffset);
  }

  /** Returns a buffer of at least {@link RunWriter#WRITE_BYTES}. */
  ByteBuffer acquireBuffer() {
    return Objects.requireNonNullElseGet(
        freeBuffers.poll(), () -> files.allocateBuffer(RunWriter.WRITE_BYTES));
  }

  void releaseBuffer(ByteBuffer buffer) {
    freeBuffers.add(buffer);
  }

  /** Moves the file of a retained run into {@code target}, if it exists. It is never recycled. */
  void moveOut(RunFile file, Path target) throws IOException {
    synchronized (this) {
      setSize(file, 0);
      file.isMovedOut = true;
    }
    if (files.exists(file.path)) {
      files.rename(file.path, target.resolve(directory.relativize(file.path)));
    }
  }

  /** Truncates the file of a retained run to {@code usedBytes}, if old content has to go. */
  void truncateStaleTail(RunFile file, long usedBytes) throws IOException {
    if (hasStaleTail(file, usedBytes)) {
      try (FileHandle handle = files.open(file.path, FileSystem.Access.WRITE)) {
        truncateTail(file, handle, usedBytes);
      } catch (NoSuchFileException missing) {
        // The file is in the quarantine, or the scrubber reports it.
      }
    }
  }

  long getTotalBytes() {
    return totalBytes.get();
  }

  long getWrittenBytes() {
    return writtenBytes.get();
  }

  void addIndexBytes(long bytes) {
    indexBytes.addAndGet(bytes);
  }

  long getIndexBytes() {
    return indexBytes.get();
  }

  void addUnflushedBytes(long bytes) {
    volume.addUnflushedBytes(bytes);
  }

  /** Returns the size of the largest run that may be written now. */
  long getMaxRunBytes() throws IOException {
    volume.refresh();
    return Math.max(SMALL_RUN_BYTES, volume.getBulkWriteBytes());
  }

  /** Like {@link #getMaxRunBytes}, for a run that lets a larger amount be freed. */
  long getMaxReclaimRunBytes() throws IOException {
    volume.refresh();
    return Math.max(SMALL_RUN_BYTES, volume.getReclaimWriteBytes());
  }

  /** Returns whether a run whose final size is unknown may grow to {@code runBytes}. */
  boolean canExtendRun(long runBytes, boolean isReclaiming) throws IOException {
    long maxBytes = isReclaiming ? getMaxReclaimRunBytes() : getMaxRunBytes();
    return runBytes <= SMALL_RUN_BYTES || maxBytes > SMALL_RUN_BYTES;
  }

  StagedSnapshots getStagedSnapshots() {
    return stagedSnapshots;
  }

  /** Lets one group at a time discard its runs, since that may free enough for the others. */
  synchronized boolean tryAcquireDiscardPermit() {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos < nextDiscardNanos) {
      return false;
    }
    nextDiscardNanos = nowNanos + DISCARD_INTERVAL.toNanos();
    return true;
  }

  boolean isSpaceLow() {
    return volume.getLogDeficitBytes() > 0;
  }

  /** Opens the spare whose size is nearest to {@code expectedBytes}, or else a new file. */
  Output openOutput(long expectedBytes) throws IOException {
    RunFile file = takeSpare(expectedBytes);
    if (file != null && !FileOperations.hasMinimumSize(files, file.path, file.sizeBytes)) {
      damageCounter.recordUnusedFile(file.path);
      shrinkSpare(file, Long.MAX_VALUE);
      file = null;
    }
    if (file == null) {
      long number = lastFileNumber.incrementAndGet();
      file = new RunFile(number, getPath(number));
      createFile(file, FileSystem.BLOCK_BYTES);
    }
    return new Output(file, expectedBytes);
  }

  private void createFile(RunFile file, long sizeBytes) throws IOException {
    awaitSpace(() -> FileOperations.tryCreateFile(files, file.path, sizeBytes));
    setSize(file, sizeBytes);
  }

  synchronized void recycle(RunFile file) {
    if (file.isMovedOut) {
      return;
    }
    file.recycledNanos = clock.getMonotonicNanos();
    file.staleDeadlineNanos = Math.min(file.staleDeadlineNanos, file.recycledNanos + maxStaleNanos);
    spares.addLast(file);
    if (!isTrimScheduled) {
      isTrimScheduled = true;
      threads.schedule(StoreThreads.Pool.COMMIT, TRIM_INTERVAL, this::trimSpares);
    }
  }

  /**
   * Makes the names of the runs durable, then replaces the manifest's copy, and then the manifest.
   */
  void replaceManifest(byte[] content) throws IOException {
    files.syncDirectory(directory);
    files.rename(stageManifest(content), Manifest.getCopyPath(directory));
    Path staged = stageManifest(content);
    files.syncDirectory(directory);
    files.rename(staged, Manifest.getPath(directory));
    files.syncDirectory(directory);
  }

  private Path stageManifest(byte[] content) throws IOException {
    Path staged = directory.resolve("MANIFEST.staged");
    awaitSpace(() -> FileOperations.tryWriteFile(files, staged, content));
    writtenBytes.addAndGet(content.length);
    return staged;
  }

  private Path getPath(long number) {
    return directory.resolve(String.format(Locale.ROOT, "%012d%s", number, SUFFIX));
  }

  private synchronized @Nullable RunFile takeSpare(long expectedBytes) {
    Optional<RunFile> best =
        spares.stream()
            .filter(spare -> spare.sizeBytes <= expectedBytes * MAX_SIZE_RATIO)
            .min(Comparator.comparingLong(spare -> Math.abs(spare.sizeBytes - expectedBytes)));
    best.ifPresent(spares::remove);
    return best.orElse(null);
  }

  private void trimSpares() throws IOException {
    long budgetBytes = TRIM_BYTES_PER_INTERVAL;
    while (budgetBytes > 0) {
      RunFile spare = takeExcessSpare(isSpaceLow());
      if (spare == null) {
        break;
      }
      budgetBytes -= shrinkSpare(spare, budgetBytes);
    }
    if (budgetBytes < TRIM_BYTES_PER_INTERVAL && !hasSpares()) {
      // No commit may follow, and a power loss must not bring erased rows back.
      files.syncDirectory(directory);
    }
    synchronized (this) {
      isTrimScheduled = !spares.isEmpty();
      if (isTrimScheduled) {
        threads.schedule(StoreThreads.Pool.COMMIT, TRIM_INTERVAL, this::trimSpares);
      }
    }
  }

  private synchronized boolean hasSpares() {
    return !spares.isEmpty();
  }

  private synchronized @Nullable RunFile takeExcessSpare(boolean needsSpace) {
    long spareBytes = spares.stream().mapToLong(spare -> spare.sizeBytes).sum();
    boolean hasExcess =
        !spares.isEmpty()
            && (needsSpace
                || spareBytes > totalBytes.get() * MAX_SPARE_FRACTION
                || clock.getMonotonicNanos() - spares.getFirst().recycledNanos
                    > Math.min(maxStaleNanos, MAX_SPARE_AGE.toNanos()));
    return hasExcess ? spares.removeFirst() : null;
  }

  /** Frees up to {@code maxBytes} of a spare, keeps what is left, and returns the freed bytes. */
  private long shrinkSpare(RunFile spare, long maxBytes) throws IOException {
    long freedBytes = Math.min(spare.sizeBytes, maxBytes);
    setSize(spare, spare.sizeBytes - freedBytes);
    if (spare.sizeBytes == 0) {
      files.delete(spare.path);
      return freedBytes;
    }
    try (FileHandle handle = files.open(spare.path, FileSystem.Access.WRITE)) {
      handle.truncate(spare.sizeBytes);
    } catch (NoSuchFileException missing) {
      damageCounter.recordUnusedFile(spare.path);
      setSize(spare, 0);
      return freedBytes;
    }
    synchronized (this) {
      spares.addFirst(spare);
    }
    return freedBytes;
  }

  /** Repeats {@code allocation} until it succeeds, because a failed write would stop the node. */
  void awaitSpace(Allocation allocation) throws IOException {
    boolean hasWarned = false;
    while (!allocation.tryAllocate()) {
      RunFile spare = takeExcessSpare(true);
      if (spare != null) {
        shrinkSpare(spare, Long.MAX_VALUE);
        continue;
      }
      if (!hasWarned) {
        LOGGER.warn("No space left for the state store in {}; waiting for space", directory);
        hasWarned = true;
      }
      threads.pause(StoreThreads.POLL_INTERVAL);
    }
  }

  private synchronized void setSize(RunFile file, long sizeBytes) {
    if (!file.isMovedOut) {
      totalBytes.addAndGet(sizeBytes - file.sizeBytes);
      file.sizeBytes = sizeBytes;
    }
  }

  private boolean hasStaleTail(RunFile file, long usedBytes) {
    return file.sizeBytes > usedBytes && clock.getMonotonicNanos() >= file.staleDeadlineNanos;
  }

  private void truncateTail(RunFile file, FileHandle handle, long usedBytes) throws IOException {
    if (file.sizeBytes > usedBytes) {
      handle.truncate(usedBytes);
      setSize(file, usedBytes);
    }
    file.staleDeadlineNanos = NO_DEADLINE;
  }

  interface Allocation {
    boolean tryAllocate() throws IOException;
  }

  /** A file that is being written from its start, bypassing the page cache where possible. */
  final class Output implements Closeable {
    private final RunFile file;
    private final long expectedBytes;
    private FileHandle handle;
    private boolean isOpen = true;
    private long offset;

    private Output(RunFile file, long expectedBytes) throws IOException {
      this.file = file;
      this.expectedBytes = expectedBytes;
      handle = files.open(file.path, FileSystem.Access.DIRECT);
    }

    /** Appends an aligned buffer whose position is 0. On a full disk it waits for space. */
    void append(ByteBuffer bytes) throws IOException {
      long end = offset + bytes.remaining();
      if (end > file.sizeBytes) {
        extendFile(end);
      }
      long startNanos = clock.getMonotonicNanos();
      handle.write(bytes, offset);
      writtenBytes.addAndGet(end - offset);
      offset = end;
      if (bytes.limit() == RunWriter.WRITE_BYTES) {
        threads.yieldDisk(Duration.ofNanos(clock.getMonotonicNanos() - startNanos));
      }
    }

    /** Makes the content durable, and passes the file to the caller. */
    RunFile finish() throws IOException {
      if (!files.exists(file.path)) {
        recreateFile(offset);
      }
      if (file.sizeBytes == offset
          || file.sizeBytes > offset * MAX_SIZE_RATIO
          || hasStaleTail(file, offset)) {
        truncateTail(file, handle, offset);
      }
      handle.sync();
      isOpen = false;
      handle.close();
      return file;
    }

    @Override
    public void close() throws IOException {
      if (isOpen) {
        isOpen = false;
        handle.close();
        recycle(file);
      }
    }

    private void extendFile(long requiredBytes) throws IOException {
      try {
        awaitSpace(() -> tryExtend(requiredBytes));
      } catch (NoSuchFileException _) {
        recreateFile(requiredBytes);
      }
    }

    /** Replaces a file that was deleted. Its content stays readable while its handle is open. */
    private void recreateFile(long sizeBytes) throws IOException {
      damageCounter.record(
          new DamagedDataException(file.path + " is missing"),
          "A run's file was deleted while it was written; it is written again");
      createFile(file, sizeBytes);
      ByteBuffer buffer = acquireBuffer();
      try (FileHandle deleted = handle) {
        handle = files.open(file.path, FileSystem.Access.DIRECT);
        for (long start = 0; start < offset; start += RunWriter.WRITE_BYTES) {
          int length = (int) Math.min(RunWriter.WRITE_BYTES, offset - start);
          handle.write(buffer.clear().put(deleted.readBytes(start, length)).flip(), start);
        }
      }
      releaseBuffer(buffer);
      writtenBytes.addAndGet(offset);
    }

    /** Allocates ahead of {@code requiredBytes}, unless the volume is nearly full. */
    private boolean tryExtend(long requiredBytes) throws IOException {
      long aheadBytes = Math.max(expectedBytes, RunWriter.alignUp(requiredBytes + offset / 16));
      long sizeBytes = aheadBytes < volume.getBulkWriteBytes() ? aheadBytes : requiredBytes;
      if (!files.tryAllocate(file.path, file.sizeBytes, sizeBytes)) {
        return false;
      }
      setSize(file, sizeBytes);
      return true;
    }
  }
}
