package dev.pawl.storage.wal;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import dev.pawl.storage.HistoryChunk;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.ExpiryClock;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.StorageContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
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
final class HistoryArchive {
  private static final System.Logger LOGGER = System.getLogger(HistoryArchive.class.getName());
  private static final String PARTIAL_SUFFIX = ".history-partial";
  private static final Pattern FILE_NAME = Pattern.compile("(\\d+-){6}\\d+\\.history");
  private static final Pattern SEPARATOR = Pattern.compile("\\D+");
  private static final int MIN_CHUNKS_PER_HISTORY_AGE = 100;

  /** Names a chunk by the entry that follows it. Logs that share an entry share all before it. */
  record Key(int groupId, int generation, long successorIndex, long successorTerm) {}

  record ChunkFile(Key key, long firstIndex, long firstTerm, long writeMillis, long sizeBytes) {}

  private final Path directory;
  private final FileSystem files;
  private final Segments segments;
  private final ExpiryClock expiryClock;
  private final StorageConfig config;
  private final StorageContext context;
  private final Map<Key, ChunkFile> filesByKey = new HashMap<>();
  private final Queue<ChunkFile> filesByAge =
      new PriorityQueue<>(
          Comparator.comparingLong(ChunkFile::writeMillis)
              .thenComparingLong(ChunkFile::firstIndex));
  private long sizeBytes;

  HistoryArchive(
      WalDirectory directory,
      Segments segments,
      ExpiryClock expiryClock,
      StorageConfig config,
      StorageContext context) {
    this.directory = directory.path();
    this.segments = segments;
    this.expiryClock = expiryClock;
    this.config = config;
    this.context = context;
    files = directory.files();
  }

  /** Lists the stored chunks, and deletes those that a crash has left unfinished. */
  void loadFiles() throws IOException {
    for (String name : files.listNames(directory)) {
      if (name.endsWith(PARTIAL_SUFFIX)) {
        files.delete(directory.resolve(name));
      } else if (FILE_NAME.matcher(name).matches()) {
        long[] fields = SEPARATOR.splitAsStream(name).mapToLong(Long::parseLong).toArray();
        FileSystem.Attributes attributes = files.findAttributes(directory.resolve(name));
        Key key = new Key((int) fields[0], (int) fields[1], fields[2], fields[3]);
        addFile(
            new ChunkFile(
                key,
                fields[4],
                fields[5],
                fields[6],
                attributes == null ? 0 : attributes.sizeBytes()));
      }
    }
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  long getMaxChunkSpanMillis() {
    return config.historyAge().toMillis() / MIN_CHUNKS_PER_HISTORY_AGE;
  }

  long getSegmentMillis(long segmentNumber) {
    return segments.findWriteMillis(segmentNumber, context.clock().getEpochMillis());
  }

  /**
   * Returns the consecutive files that precede the group's first entry in the WAL, by first index.
   */
  synchronized NavigableMap<Long, ChunkFile> findFiles(GroupIndex group) {
    NavigableMap<Long, ChunkFile> chain = new TreeMap<>();
    LogState state = group.getState();
    long index = state.getFirstIndex();
    ChunkFile file = state.hasOrdinal(index) ? findFile(group, index, state.getTerm(index)) : null;
    while (file != null) {
      chain.put(file.firstIndex(), file);
      file = findFile(group, file.firstIndex(), file.firstTerm());
    }
    return chain;
  }

  /** Returns the entries, oldest first, or none if the file has expired meanwhile. */
  List<LogEntry> readEntries(ChunkFile file) throws IOException {
    Path path = getPath(file, ".history");
    byte[] bytes;
    try (FileHandle handle = files.open(path, FileSystem.Access.READ)) {
      bytes = handle.readBytes(0, Integer.MAX_VALUE);
    } catch (NoSuchFileException _) {
      return List.of();
    }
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

  /** Returns false if the chunk would be the next to expire, or cannot be written. */
  boolean tryAddChunk(Key key, HistoryChunk chunk) throws IOException {
    WireWriter writer = new WireWriter();
    for (LogEntry entry : chunk.entries().reversed()) {
      writer.writeVarint(entry.term()).writeByte(entry.type()).writeSized(entry.payload());
    }
    byte[] bytes = writer.writeInt(0).toByteArray();
    int end = bytes.length - Integer.BYTES;
    Bytes.putInt(bytes, end, SegmentFormat.computeChecksum(bytes, 0, end));
    LogEntry first = chunk.entries().getLast();
    long writeMillis = Math.min(chunk.writeMillis(), context.clock().getEpochMillis());
    ChunkFile file = new ChunkFile(key, first.index(), first.term(), writeMillis, bytes.length);
    if (context.volume().getHistoryDeficitBytes() > 0 || isExpired(file, bytes.length)) {
      return false;
    }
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
    addFile(file);
    files.syncDirectory(directory);
    return true;
  }

  /** Only the reclaimer calls it. */
  void removeExpiredFiles() throws IOException {
    for (ChunkFile file = pollExpiredFile(); file != null; file = pollExpiredFile()) {
      files.delete(getPath(file, ".history"));
      context.volume().refresh();
    }
  }

  private synchronized @Nullable ChunkFile pollExpiredFile() {
    ChunkFile oldest = filesByAge.peek();
    if (oldest == null || !isExpired(oldest, 0)) {
      return null;
    }
    filesByKey.remove(oldest.key(), oldest);
    sizeBytes -= oldest.sizeBytes();
    return filesByAge.remove();
  }

  private boolean isExpired(ChunkFile file, long addedBytes) {
    boolean isOverBudget =
        context.volume().getHistoryDeficitBytes() > 0
            || segments.getSealedSizeBytes() + getSizeBytes() + addedBytes > config.historyBytes();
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
