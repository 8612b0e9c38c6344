package dev.pawl.storage.wal.reader;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.HistoryChunk;
import dev.pawl.storage.HistoryGap.ImportResult;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.ExpiryClock;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.Scrubber;
import dev.pawl.storage.disk.StorageContext;
import dev.pawl.storage.wal.segments.GroupIndex;
import dev.pawl.storage.wal.segments.LogState;
import dev.pawl.storage.wal.segments.SegmentFormat;
import dev.pawl.storage.wal.segments.Segments;
import dev.pawl.storage.wal.segments.WalDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The history that replicas have copied from their peers. Each chunk is a file beside the WAL's
 * segments, so that it keeps its age, on which the deadline of an erasure depends. Files and
 * segments share the budgets of history, and the oldest goes first. Thread-safe, and no I/O runs
 * under its lock.
 *
 * <pre>
 * name     the fields of {@link Key}, then first index, first term and write time
 * content  for each entry, oldest first: term varint | type 1 | sized payload; then CRC32C 4
 * </pre>
 */
public final class HistoryArchive {
  private static final System.Logger LOGGER = System.getLogger(HistoryArchive.class.getName());
  private static final String PARTIAL_SUFFIX = ".history-partial";

  /**
   * An empty file that exists only while its chunk must, so a missing chunk is not taken for
   * expired.
   */
  private static final String MARKER_SUFFIX = ".retained";

  private static final Pattern FILE_NAME = Pattern.compile("(\\d+-){6}\\d+\\.(history|retained)");
  private static final Pattern SEPARATOR = Pattern.compile("\\D+");
  private static final int MIN_CHUNKS_PER_HISTORY_AGE = 100;

  /** Names a chunk by the entry that follows it. Logs that share an entry share all before it. */
  public record Key(int groupId, int generation, long successorIndex, long successorTerm) {
    Key withSuccessor(long index, long term) {
      return new Key(groupId, generation, index, term);
    }
  }

  record ChunkFile(Key key, long firstIndex, long firstTerm, long writeMillis, long sizeBytes) {
    boolean contains(long index) {
      return index >= firstIndex && index < key.successorIndex();
    }

    ChunkFile withSize(long bytes) {
      return new ChunkFile(key, firstIndex, firstTerm, writeMillis, bytes);
    }
  }

  /**
   * The files that extend one group's entries in the WAL.
   *
   * @param gapSuccessorIndexes the entries whose predecessors are unknown, newest first
   */
  record GroupFiles(
      NavigableMap<Long, ChunkFile> filesByFirstIndex, List<Long> gapSuccessorIndexes) {
    @Nullable ChunkFile findFile(long index) {
      Map.Entry<Long, ChunkFile> floor = filesByFirstIndex.floorEntry(index);
      return floor != null && floor.getValue().contains(index) ? floor.getValue() : null;
    }
  }

  private final Path directory;
  private final FileSystem files;
  private final Segments segments;
  private final HistoryExtracts extracts;
  private final ExpiryClock expiryClock;
  private final StorageConfig config;
  private final StorageContext context;
  private final NavigableMap<Key, ChunkFile> filesByKey =
      new TreeMap<>(
          Comparator.comparingInt(Key::groupId)
              .thenComparingInt(Key::generation)
              .thenComparingLong(Key::successorIndex)
              .thenComparingLong(Key::successorTerm));
  private final Queue<ChunkFile> filesByAge =
      new PriorityQueue<>(
          Comparator.comparingLong(ChunkFile::writeMillis)
              .thenComparingLong(ChunkFile::firstIndex));
  private final Set<ChunkFile> damagedFiles = new HashSet<>();
  private long sizeBytes;

  public HistoryArchive(
      WalDirectory directory,
      Segments segments,
      HistoryExtracts extracts,
      ExpiryClock expiryClock,
      StorageConfig config,
      StorageContext context) {
    this.directory = directory.path();
    this.segments = segments;
    this.extracts = extracts;
    this.expiryClock = expiryClock;
    this.config = config;
    this.context = context;
    files = directory.files();
  }

  /** Lists the stored chunks, and deletes those that a crash has left unfinished. */
  public void loadFiles() throws IOException {
    for (String name : files.listNames(directory)) {
      if (name.endsWith(PARTIAL_SUFFIX)) {
        files.delete(directory.resolve(name));
      } else if (FILE_NAME.matcher(name).matches()) {
        long[] fields = SEPARATOR.splitAsStream(name).mapToLong(Long::parseLong).toArray();
        Path path = directory.resolve(name.replace(MARKER_SUFFIX, ".history"));
        FileSystem.Attributes attributes = files.findAttributes(path);
        Key key = new Key((int) fields[0], (int) fields[1], fields[2], fields[3]);
        ChunkFile file =
            new ChunkFile(
                key,
                fields[4],
                fields[5],
                fields[6],
                attributes == null ? 0 : attributes.sizeBytes());
        if (attributes == null) {
          addFile(file);
          markDamagedIfRetained(file, new DamagedDataException(path + " is missing"));
        } else if (!name.endsWith(MARKER_SUFFIX)) {
          addFile(file);
        }
      }
    }
  }

  public synchronized long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the time from which the oldest file expires, or {@link Long#MAX_VALUE}. */
  public synchronized long getOldestWriteMillis() {
    return filesByAge.isEmpty() ? Long.MAX_VALUE : filesByAge.element().writeMillis();
  }

  long getMaxChunkSpanMillis() {
    return config.historyAge().toMillis() / MIN_CHUNKS_PER_HISTORY_AGE;
  }

  /** Returns the longest time by which a segment's date follows that of an entry in it. */
  long getMaxSegmentSpanMillis() {
    return config.getMaxSegmentSpan().toMillis();
  }

  public long getDamageCount() {
    return context.damageCounter().getCount();
  }

  public boolean hasSpace() {
    return context.volume().getHistoryDeficitBytes() <= 0;
  }

  synchronized boolean isDamaged(ChunkFile file) {
    return damagedFiles.contains(file);
  }

  /**
   * Returns the intact files with an entry at {@code index}, whether or not they are in a chain.
   */
  synchronized List<ChunkFile> findIntactFiles(GroupIndex group, long index) {
    LogState state = group.getState();
    Key first = new Key(group.getGroupId(), state.getGeneration(), index + 1, 0);
    return filesByKey.subMap(first, first.withSuccessor(Long.MAX_VALUE, 0)).values().stream()
        .filter(file -> file.contains(index) && !damagedFiles.contains(file))
        .toList();
  }

  long getSegmentMillis(long segmentNumber) {
    return segments.findWriteMillis(segmentNumber, context.clock().getEpochMillis());
  }

  /**
   * Follows the files that precede each range of the group's entries in the WAL, until they reach
   * an entry of an older range.
   */
  synchronized GroupFiles findFiles(GroupIndex group) {
    GroupFiles result = new GroupFiles(new TreeMap<>(), new ArrayList<>());
    LogState state = group.getState();
    long oldestIndex = Long.MAX_VALUE;
    for (long startIndex : state.getRangeStartIndexes()) {
      long index = startIndex;
      boolean isJoined = false;
      ChunkFile file = findFile(group, index, state.getTerm(index));
      while (file != null && !isJoined) {
        index = file.firstIndex();
        if (index < oldestIndex) {
          result.filesByFirstIndex.put(index, file);
        }
        isJoined = state.hasEntry(index, file.firstTerm());
        file = findFile(group, index, file.firstTerm());
      }
      if (index <= oldestIndex) {
        oldestIndex = index;
        if (!isJoined) {
          result.gapSuccessorIndexes.add(index);
        }
      }
    }
    return result;
  }

  /** Returns the entries, oldest first, or none if the file has expired meanwhile. */
  List<LogEntry> readEntries(ChunkFile file) throws IOException {
    try {
      return decodeEntries(
          file, FileOperations.readFile(files, getPath(file, ".history"), Integer.MAX_VALUE));
    } catch (DamagedDataException damage) {
      if (markDamagedIfRetained(file, damage)) {
        throw damage;
      }
      return List.of();
    }
  }

  /** The scrubber's pass over these files. */
  public void verifyFiles(Scrubber scrubber) throws IOException {
    for (ChunkFile file : getIntactFiles()) {
      if (!scrubber.isRunning()) {
        return;
      }
      try {
        decodeEntries(
            file, scrubber.readBytes(getPath(file, ".history"), 0, (int) file.sizeBytes()));
      } catch (DamagedDataException _) {
        verifyWholeFile(file);
      }
    }
  }

  /** A file that is being rewritten may have another size than the listed one. */
  private void verifyWholeFile(ChunkFile file) throws IOException {
    try {
      readEntries(file);
    } catch (DamagedDataException _) {
      // The read has counted the damage.
    }
  }

  private synchronized List<ChunkFile> getIntactFiles() {
    return filesByAge.stream().filter(file -> !damagedFiles.contains(file)).toList();
  }

  /** Returns false if {@code file} has expired. */
  private synchronized boolean markDamagedIfRetained(ChunkFile file, DamagedDataException damage) {
    boolean isRetained = file.equals(filesByKey.get(file.key()));
    if (isRetained && damagedFiles.add(file)) {
      context
          .damageCounter()
          .record(damage, "A file of copied history is damaged; only replays depend on it");
    }
    return isRetained;
  }

  private List<LogEntry> decodeEntries(ChunkFile file, byte[] bytes) throws DamagedDataException {
    Path path = getPath(file, ".history");
    int end = bytes.length - Integer.BYTES;
    if (end <= 0 || Bytes.getInt(bytes, end) != SegmentFormat.computeChecksum(bytes, 0, end)) {
      throw new DamagedDataException(path + " has a wrong checksum");
    }
    List<LogEntry> entries = new ArrayList<>();
    WireReader reader = new WireReader(bytes, 0, end);
    while (reader.hasRemaining()) {
      entries.add(
          new LogEntry(
              file.firstIndex() + entries.size(),
              reader.readVarint(),
              (byte) reader.readByte(),
              reader.readSized()));
    }
    if (file.firstIndex() + entries.size() != file.key().successorIndex()) {
      throw new DamagedDataException(path + " has other entries than its name states");
    }
    return entries;
  }

  /** Replaces a damaged file with {@code key}. An intact one gets the inputs that it lacks. */
  ImportResult addChunk(Key key, HistoryChunk chunk) throws IOException {
    if (!hasSpace()) {
      return ImportResult.FAILED;
    }
    ChunkFile intact = findIntactFile(key);
    if (intact != null) {
      return addInputs(intact, chunk.entries());
    }
    List<LogEntry> entries = truncateAtOlderFile(key, chunk.entries());
    byte[] bytes = encodeEntries(entries.reversed());
    LogEntry first = entries.getLast();
    long writeMillis = Math.min(chunk.writeMillis(), context.clock().getEpochMillis());
    ChunkFile file = new ChunkFile(key, first.index(), first.term(), writeMillis, bytes.length);
    if (isExpired(file, bytes.length, false)) {
      return ImportResult.OVER_BUDGET;
    }
    ChunkFile replaced = removeFile(key);
    if (replaced != null) {
      deleteFile(replaced);
    }
    if (!tryWriteFile(file, bytes)) {
      return ImportResult.FAILED;
    }
    try {
      files.createFile(getPath(file, MARKER_SUFFIX));
    } catch (IOException error) {
      LOGGER.log(
          System.Logger.Level.WARNING, "Cannot create " + getPath(file, MARKER_SUFFIX), error);
    }
    files.syncDirectory(directory);
    addFile(file);
    return ImportResult.STORED;
  }

  /** The file keeps its name, so a crash leaves either content. */
  private ImportResult addInputs(ChunkFile file, List<LogEntry> wholeEntries) throws IOException {
    List<LogEntry> entries;
    try {
      entries = new ArrayList<>(readEntries(file));
    } catch (DamagedDataException _) {
      return ImportResult.FAILED;
    }
    if (entries.isEmpty()) {
      return ImportResult.OVER_BUDGET;
    }
    wholeEntries.stream()
        .filter(entry -> file.contains(entry.index()) && entry.type() == LogEntry.COMMAND)
        .forEach(entry -> entries.set((int) (entry.index() - file.firstIndex()), entry));
    byte[] bytes = encodeEntries(entries);
    if (!tryWriteFile(file, bytes)) {
      return ImportResult.FAILED;
    }
    if (!tryRelistFile(file, file.withSize(bytes.length))) {
      deleteFile(file);
    }
    return ImportResult.STORED;
  }

  private static byte[] encodeEntries(List<LogEntry> entries) {
    WireWriter writer = new WireWriter();
    for (LogEntry entry : entries) {
      writer.writeVarint(entry.term()).writeByte(entry.type()).writeSized(entry.payload());
    }
    byte[] bytes = writer.writeInt(0).toByteArray();
    int end = bytes.length - Integer.BYTES;
    Bytes.putInt(bytes, end, SegmentFormat.computeChecksum(bytes, 0, end));
    return bytes;
  }

  private boolean tryWriteFile(ChunkFile file, byte[] bytes) throws IOException {
    Path partialPath = getPath(file, PARTIAL_SUFFIX);
    try {
      files.createFile(partialPath);
      try (FileHandle handle = files.open(partialPath, FileSystem.Access.WRITE)) {
        handle.write(ByteBuffer.wrap(bytes), 0);
        handle.sync();
      }
      files.rename(partialPath, getPath(file, ".history"));
    } catch (IOException error) {
      LOGGER.log(System.Logger.Level.WARNING, "Cannot write " + partialPath, error);
      files.delete(partialPath);
      return false;
    }
    files.syncDirectory(directory);
    return true;
  }

  private synchronized @Nullable ChunkFile findIntactFile(Key key) {
    ChunkFile file = filesByKey.get(key);
    return file == null || damagedFiles.contains(file) ? null : file;
  }

  /** Returns false if {@code file} has expired. */
  private synchronized boolean tryRelistFile(ChunkFile file, ChunkFile rewritten) {
    boolean isRetained = file.equals(filesByKey.get(file.key()));
    if (isRetained) {
      unlistFile(file);
      addFile(rewritten);
    }
    return isRetained;
  }

  /** Files form a chain, so a chunk that replaces a damaged one ends where that did. */
  private synchronized List<LogEntry> truncateAtOlderFile(Key key, List<LogEntry> entries) {
    long newerCount =
        entries.stream()
            .takeWhile(it -> !filesByKey.containsKey(key.withSuccessor(it.index(), it.term())))
            .count();
    return entries.subList(0, (int) Math.min(newerCount + 1, entries.size()));
  }

  /** Only the reclaimer calls it. */
  public void removeExpiredFiles() throws IOException {
    for (ChunkFile file = pollExpiredFile(); file != null; file = pollExpiredFile()) {
      deleteFile(file);
      context.volume().refresh();
    }
  }

  private void deleteFile(ChunkFile file) throws IOException {
    files.delete(getPath(file, MARKER_SUFFIX));
    files.syncDirectory(directory);
    files.delete(getPath(file, ".history"));
  }

  private synchronized @Nullable ChunkFile pollExpiredFile() {
    ChunkFile oldest = filesByAge.peek();
    return oldest != null && isExpired(oldest, 0, !hasSpace()) ? unlistFile(oldest) : null;
  }

  private synchronized @Nullable ChunkFile removeFile(Key key) {
    ChunkFile file = filesByKey.get(key);
    return file == null ? null : unlistFile(file);
  }

  private synchronized ChunkFile unlistFile(ChunkFile file) {
    filesByKey.remove(file.key(), file);
    filesByAge.remove(file);
    damagedFiles.remove(file);
    sizeBytes -= file.sizeBytes();
    return file;
  }

  private boolean isExpired(ChunkFile file, long addedBytes, boolean lacksSpace) {
    boolean isOverBudget =
        lacksSpace
            || segments.getSealedSizeBytes() + extracts.getSizeBytes() + getSizeBytes() + addedBytes
                > config.historyBytes();
    return expiryClock.getEpochMillis() - file.writeMillis() >= config.historyAge().toMillis()
        || (isOverBudget && file.writeMillis() <= getSegmentMillis(segments.getFirstNumber()));
  }

  private synchronized void addFile(ChunkFile file) {
    filesByKey.put(file.key(), file);
    filesByAge.add(file);
    sizeBytes += file.sizeBytes();
  }

  private @Nullable ChunkFile findFile(GroupIndex group, long index, long term) {
    return filesByKey.get(
        new Key(group.getGroupId(), group.getState().getGeneration(), index, term));
  }

  private Path getPath(ChunkFile file, String suffix) {
    Key key = file.key();
    return directory.resolve(
        String.format(
            Locale.ROOT,
            "%d-%d-%d-%d-%d-%d-%d%s",
            key.groupId(),
            key.generation(),
            key.successorIndex(),
            key.successorTerm(),
            file.firstIndex(),
            file.firstTerm(),
            file.writeMillis(),
            suffix));
  }
}
