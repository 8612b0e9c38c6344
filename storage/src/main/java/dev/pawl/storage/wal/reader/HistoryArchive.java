package dev.pawl.storage.wal.reader;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.MalformedDataException;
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
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The history that replicas have copied from their peers. Each chunk is a file beside the WAL's
 * segments, so that it keeps its age, on which the deadline of an erasure depends. Files and
 * segments share the budgets of history, and the oldest goes first. Thread-safe, and no I/O runs
 * under its lock.
 *
 * <p>From cluster version 4, a file may instead hold a {@link ChunkExtract}. It has the position of
 * a chunk in the chain, and is deleted for its size only by {@link ArchiveReclaimer}.
 *
 * <pre>
 * name     the fields of {@link Key}, then first index, first term, write time and,
 *          if it has one, the successor's segment
 * content  for each entry, oldest first: term varint | type 1 | sized payload; then CRC32C 4
 * </pre>
 */
public final class HistoryArchive {
  private static final System.Logger LOGGER = System.getLogger(HistoryArchive.class.getName());
  private static final String CHUNK_SUFFIX = ".history";
  private static final String EXTRACT_SUFFIX = ".extract";
  private static final String PARTIAL_SUFFIX = "-partial";

  /**
   * An empty file that exists only while its chunk must, so a missing chunk is not taken for
   * expired.
   */
  private static final String MARKER_SUFFIX = ".retained";

  private static final Pattern FILE_NAME =
      Pattern.compile("(\\d+-){6,7}\\d+\\.(history|retained|extract)");
  private static final Pattern SEPARATOR = Pattern.compile("\\D+");
  private static final int MIN_CHUNKS_PER_HISTORY_AGE = 100;
  private static final Comparator<Key> KEY_ORDER =
      Comparator.comparingInt(Key::groupId)
          .thenComparingInt(Key::generation)
          .thenComparingLong(Key::successorIndex)
          .thenComparingLong(Key::successorTerm);
  private static final Comparator<ChunkFile> AGE_ORDER =
      Comparator.comparingLong(ChunkFile::writeMillis)
          .thenComparingLong(ChunkFile::firstIndex)
          .thenComparing(ChunkFile::key, KEY_ORDER);

  /** Names a chunk by the entry that follows it. Logs that share an entry share all before it. */
  public record Key(int groupId, int generation, long successorIndex, long successorTerm) {
    Key withSuccessor(long index, long term) {
      return new Key(groupId, generation, index, term);
    }
  }

  /**
   * @param successorSegment no later than the segment that had the successor, which tells a reader
   *     how far back it must follow the {@link HistoryExtracts} to reach this file. It is {@link
   *     #NO_SEGMENT} outside the chain, and below cluster version 4
   */
  record ChunkFile(
      Key key,
      long firstIndex,
      long firstTerm,
      long writeMillis,
      long successorSegment,
      boolean isExtract,
      long sizeBytes) {
    static final long NO_SEGMENT = -1;

    /**
     * Returns a segment no later than that of {@code startIndex}, the first entry of a part of the
     * WAL, or {@link #NO_SEGMENT}. {@code olderFile} ends before that entry.
     */
    static long getPartSegment(long startIndex, @Nullable ChunkFile olderFile) {
      return olderFile != null ? olderFile.successorSegment : startIndex == 1 ? 0 : NO_SEGMENT;
    }

    boolean isExtractable() {
      return !isExtract && successorSegment != NO_SEGMENT;
    }

    /** Extracts can be tiny and many, so they count in whole blocks. */
    long getChargedBytes() {
      return isExtract ? SegmentFormat.roundUpToBlock((int) sizeBytes) : sizeBytes;
    }

    boolean contains(long index) {
      return index >= firstIndex && index < key.successorIndex();
    }

    ChunkFile withContent(boolean hasExtract, long bytes) {
      return new ChunkFile(
          key, firstIndex, firstTerm, writeMillis, successorSegment, hasExtract, bytes);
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
  private final NavigableMap<Key, ChunkFile> filesByKey = new TreeMap<>(KEY_ORDER);
  private final NavigableSet<ChunkFile> chunksByAge = new TreeSet<>(AGE_ORDER);
  private final NavigableSet<ChunkFile> extractsByAge = new TreeSet<>(AGE_ORDER);
  private final Set<ChunkFile> damagedFiles = new HashSet<>();
  private long sizeBytes;
  private long extractBytes;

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
      if (name.endsWith(CHUNK_SUFFIX + PARTIAL_SUFFIX)
          || name.endsWith(EXTRACT_SUFFIX + PARTIAL_SUFFIX)) {
        files.delete(directory.resolve(name));
      } else if (FILE_NAME.matcher(name).matches()) {
        long[] fields = SEPARATOR.splitAsStream(name).mapToLong(Long::parseLong).toArray();
        Path path = directory.resolve(name.replace(MARKER_SUFFIX, CHUNK_SUFFIX));
        FileSystem.Attributes attributes = files.findAttributes(path);
        Key key = new Key((int) fields[0], (int) fields[1], fields[2], fields[3]);
        ChunkFile file =
            new ChunkFile(
                key,
                fields[4],
                fields[5],
                fields[6],
                fields.length > 7 ? fields[7] : ChunkFile.NO_SEGMENT,
                name.endsWith(EXTRACT_SUFFIX),
                attributes == null ? 0 : attributes.sizeBytes());
        if (attributes != null && name.endsWith(MARKER_SUFFIX)) {
          continue;
        }
        // The numbers of lost segments are used again, and a crash may have left both kinds.
        ChunkFile other = filesByKey.get(key);
        if (file.successorSegment() > segments.getActiveNumber()
            || (other != null && !file.isExtract())) {
          deleteFile(file);
          continue;
        } else if (other != null) {
          removeFile(other);
        }
        addFile(file);
        if (attributes == null) {
          markDamagedIfRetained(file, new DamagedDataException(path + " is missing"));
        }
      }
    }
  }

  synchronized long getExtractBytes() {
    return extractBytes;
  }

  /** Returns a copy, oldest first. */
  synchronized List<ChunkFile> getExtractFiles() {
    return List.copyOf(extractsByAge);
  }

  public synchronized long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the time from which the oldest whole chunk expires, or {@link Long#MAX_VALUE}. */
  public synchronized long getOldestWriteMillis() {
    return chunksByAge.isEmpty() ? Long.MAX_VALUE : chunksByAge.first().writeMillis();
  }

  long getMaxChunkSpanMillis() {
    return config.historyAge().toMillis() / MIN_CHUNKS_PER_HISTORY_AGE;
  }

  /** An entry counts as written at most the span of a segment after it was proposed. */
  long limitWriteMillis(long writeMillis, long proposalMillis) {
    long spanMillis = config.getMaxSegmentSpan().toMillis();
    return Math.min(writeMillis - spanMillis, proposalMillis) + spanMillis;
  }

  public long getDamageCount() {
    return context.damageCounter().getCount() + extracts.getLossCount();
  }

  public boolean hasSpace() {
    return context.volume().getHistoryDeficitBytes() <= 0;
  }

  synchronized boolean isDamaged(ChunkFile file) {
    return damagedFiles.contains(file);
  }

  /**
   * Returns the intact chunks with an entry at {@code index}, whether or not they are in a chain.
   */
  synchronized List<ChunkFile> findIntactFiles(GroupIndex group, long index) {
    LogState state = group.getState();
    Key first = new Key(group.getGroupId(), state.getGeneration(), index + 1, 0);
    return filesByKey.subMap(first, first.withSuccessor(Long.MAX_VALUE, 0)).values().stream()
        .filter(file -> file.contains(index) && !file.isExtract() && !damagedFiles.contains(file))
        .toList();
  }

  long getSegmentMillis(long segmentNumber) {
    return segments.findWriteMillis(segmentNumber, context.clock().getEpochMillis());
  }

  /**
   * Returns the newest entry within a range of the WAL at which a chain of files starts, or 0. That
   * chain replaces all older entries of the WAL, which were deleted before it was copied.
   */
  synchronized long findChainSuccessorInRange(GroupIndex group) {
    LogState state = group.getState();
    Key first = new Key(group.getGroupId(), state.getGeneration(), 0, 0);
    return filesByKey
        .subMap(first, true, first.withSuccessor(Long.MAX_VALUE, 0), true)
        .descendingMap()
        .values()
        .stream()
        .filter(file -> file.successorSegment() > 0)
        .map(ChunkFile::key)
        .filter(key -> state.hasEntry(key.successorIndex(), key.successorTerm()))
        .mapToLong(Key::successorIndex)
        .filter(index -> state.hasOrdinal(index - 1))
        .findFirst()
        .orElse(0);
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
      return decodeEntries(file, FileOperations.readFile(files, getPath(file), Integer.MAX_VALUE));
    } catch (DamagedDataException damage) {
      if (markDamagedIfRetained(file, damage)) {
        throw damage;
      }
      return List.of();
    }
  }

  /** Like {@link #readEntries}, but follows a chunk that has become an extract meanwhile. */
  List<LogEntry> readEntriesOrExtract(ChunkFile file) throws IOException {
    List<LogEntry> entries = readEntries(file);
    ChunkFile current = entries.isEmpty() ? findIntactFile(file.key()) : null;
    return current != null && current.isExtract() && current.firstIndex() == file.firstIndex()
        ? readEntries(current)
        : entries;
  }

  /** The scrubber's pass over these files. */
  public void verifyFiles(Scrubber scrubber) throws IOException {
    for (ChunkFile file : getIntactFiles()) {
      if (!scrubber.isRunning()) {
        return;
      }
      try {
        decodeEntries(file, scrubber.readBytes(getPath(file), 0, (int) file.sizeBytes()));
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
    return Stream.concat(chunksByAge.stream(), extractsByAge.stream())
        .filter(file -> !damagedFiles.contains(file))
        .toList();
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
    Path path = getPath(file);
    int end = bytes.length - Integer.BYTES;
    if (end <= 0 || Bytes.getInt(bytes, end) != SegmentFormat.computeChecksum(bytes, 0, end)) {
      throw new DamagedDataException(path + " has a wrong checksum");
    }
    List<LogEntry> entries = new ArrayList<>();
    long firstIndex = file.isExtract() ? file.key().successorIndex() - 1 : file.firstIndex();
    WireReader reader = new WireReader(bytes, 0, end);
    while (reader.hasRemaining()) {
      entries.add(
          new LogEntry(
              firstIndex + entries.size(),
              reader.readVarint(),
              (byte) reader.readByte(),
              reader.readSized()));
    }
    if (firstIndex + entries.size() != file.key().successorIndex()) {
      throw new DamagedDataException(path + " has other entries than its name states");
    }
    return entries;
  }

  /**
   * Replaces a damaged file with {@code key}. An intact chunk gets the inputs that it lacks. A
   * chunk of the chain that exceeds the size of history is stored as an extract.
   */
  ImportResult addChunk(Key key, HistoryChunk chunk, long successorSegment) throws IOException {
    if (!hasSpace()) {
      return ImportResult.FAILED;
    }
    ChunkFile replaced = findFile(key);
    if (replaced != null && !replaced.isExtract() && !isDamaged(replaced)) {
      return addInputs(replaced, chunk.entries());
    }
    long writeMillis = Math.min(chunk.writeMillis(), context.clock().getEpochMillis());
    long segment = extracts.isEnabled() ? successorSegment : ChunkFile.NO_SEGMENT;
    List<LogEntry> entries = truncateAtOlderFile(key, chunk.entries()).reversed();
    byte[] bytes = encodeEntries(entries);
    LogEntry first = entries.getFirst();
    ChunkFile file =
        new ChunkFile(key, first.index(), first.term(), writeMillis, segment, false, bytes.length);
    if (isExpiredByAge(file)) {
      return ImportResult.OVER_BUDGET;
    } else if (chunk.isExtract() || isExpiredBySize(file, bytes.length, false)) {
      ChunkExtract extract;
      try {
        extract =
            chunk.isExtract()
                ? truncateAtOlderFile(key, ChunkExtract.decode(first))
                : extracts.splitEntries(key.groupId(), entries);
      } catch (MalformedDataException error) {
        LOGGER.log(System.Logger.Level.WARNING, "Received a malformed extract of history", error);
        return ImportResult.FAILED;
      }
      if (extract == null || !file.isExtractable() || extracts.getBudgetBytes() == 0) {
        return ImportResult.OVER_BUDGET;
      }
      bytes = encodeEntries(List.of(extract.encode()));
      long index = extract.getFirstIndex();
      file =
          new ChunkFile(
              key, index, extract.getTerm(index), writeMillis, segment, true, bytes.length);
    }
    if (replaced != null) {
      removeFile(replaced);
    }
    if (!tryWriteFile(file, bytes)) {
      return ImportResult.FAILED;
    } else if (!file.isExtract()) {
      createMarker(file);
    }
    addFile(file);
    return ImportResult.STORED;
  }

  private void createMarker(ChunkFile file) throws IOException {
    try {
      files.createFile(getPath(file, MARKER_SUFFIX));
    } catch (IOException error) {
      LOGGER.log(
          System.Logger.Level.WARNING, "Cannot create " + getPath(file, MARKER_SUFFIX), error);
    }
    files.syncDirectory(directory);
  }

  /** Returns false if {@code extract}, which has the entries of {@code file}, cannot be written. */
  boolean tryReplaceFile(ChunkFile file, ChunkExtract extract) throws IOException {
    byte[] bytes = encodeEntries(List.of(extract.encode()));
    ChunkFile rewritten = file.withContent(true, bytes.length);
    if (!tryWriteFile(rewritten, bytes)) {
      return false;
    } else if (!tryRelistFile(file, rewritten)) {
      deleteFile(rewritten);
    } else if (!file.isExtract()) {
      deleteFile(file);
    }
    return true;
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
    if (!tryRelistFile(file, file.withContent(false, bytes.length))) {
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
    Path partialPath = getPath(file, getSuffix(file) + PARTIAL_SUFFIX);
    try {
      files.createFile(partialPath);
      try (FileHandle handle = files.open(partialPath, FileSystem.Access.WRITE)) {
        handle.write(ByteBuffer.wrap(bytes), 0);
        handle.sync();
      }
      files.rename(partialPath, getPath(file));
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
      tryUnlistFile(file);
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

  /** An extract, too, ends where the next older file begins. */
  private synchronized ChunkExtract truncateAtOlderFile(Key key, ChunkExtract extract) {
    return filesByKey
        .subMap(
            key.withSuccessor(extract.getFirstIndex(), 0),
            true,
            key.withSuccessor(key.successorIndex(), 0),
            false)
        .descendingKeySet()
        .stream()
        .filter(older -> older.successorTerm() == extract.getTerm(older.successorIndex()))
        .findFirst()
        .map(older -> extract.slice(older.successorIndex(), key.successorIndex()))
        .orElse(extract);
  }

  /** Returns the next file that must go. An extract goes before a group must flush for space. */
  synchronized @Nullable ChunkFile findExpiredFile() {
    if (!extractsByAge.isEmpty()
        && (isExpiredByAge(extractsByAge.first()) || context.volume().getLogDeficitBytes() > 0)) {
      return extractsByAge.first();
    }
    ChunkFile oldest = chunksByAge.isEmpty() ? null : chunksByAge.first();
    return oldest != null && (isExpiredByAge(oldest) || isExpiredBySize(oldest, 0, !hasSpace()))
        ? oldest
        : null;
  }

  /** Has no effect if {@code file} was removed or rewritten meanwhile. */
  void removeFile(ChunkFile file) throws IOException {
    if (tryUnlistFile(file)) {
      deleteFile(file);
    }
  }

  private void deleteFile(ChunkFile file) throws IOException {
    if (!file.isExtract()) {
      files.delete(getPath(file, MARKER_SUFFIX));
      files.syncDirectory(directory);
    }
    files.delete(getPath(file));
  }

  private synchronized boolean tryUnlistFile(ChunkFile file) {
    if (!filesByKey.remove(file.key(), file)) {
      return false;
    }
    (file.isExtract() ? extractsByAge : chunksByAge).remove(file);
    damagedFiles.remove(file);
    addBytes(file, -file.getChargedBytes());
    return true;
  }

  boolean isExpiredByAge(ChunkFile file) {
    return expiryClock.getEpochMillis() - file.writeMillis() >= config.historyAge().toMillis();
  }

  /** Until the splitter is there, a chunk would leave no extract. */
  private boolean isExpiredBySize(ChunkFile file, long addedBytes, boolean lacksSpace) {
    long totalBytes = segments.getSealedSizeBytes() + extracts.getSizeBytes() + getSizeBytes();
    boolean isOverBudget =
        totalBytes + addedBytes > config.historyBytes() && !extracts.isAwaitingSplitter();
    return (lacksSpace || isOverBudget)
        && file.writeMillis() <= getSegmentMillis(segments.getFirstNumber());
  }

  private synchronized void addFile(ChunkFile file) {
    filesByKey.put(file.key(), file);
    (file.isExtract() ? extractsByAge : chunksByAge).add(file);
    addBytes(file, file.getChargedBytes());
  }

  private void addBytes(ChunkFile file, long bytes) {
    sizeBytes += bytes;
    extractBytes += file.isExtract() ? bytes : 0;
  }

  private synchronized @Nullable ChunkFile findFile(Key key) {
    return filesByKey.get(key);
  }

  private static String getSuffix(ChunkFile file) {
    return file.isExtract() ? EXTRACT_SUFFIX : CHUNK_SUFFIX;
  }

  private Path getPath(ChunkFile file) {
    return getPath(file, getSuffix(file));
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
            "%d-%d-%d-%d-%d-%d-%d%s%s",
            key.groupId(),
            key.generation(),
            key.successorIndex(),
            key.successorTerm(),
            file.firstIndex(),
            file.firstTerm(),
            file.writeMillis(),
            file.successorSegment() == ChunkFile.NO_SEGMENT ? "" : "-" + file.successorSegment(),
            suffix));
  }
}
