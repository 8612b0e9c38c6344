package dev.pawl.storage.wal.reader;

import dev.pawl.storage.GroupLog;
import dev.pawl.storage.HistoryChunk;
import dev.pawl.storage.HistoryGap.ImportResult;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.disk.BackgroundTasks;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.StorageContext;
import dev.pawl.storage.disk.Threads;
import dev.pawl.storage.wal.segments.GroupIndex;
import dev.pawl.storage.wal.segments.Segments;
import dev.pawl.storage.wal.segments.WalDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The threads that read entries. History has its own, so a long replay delays no follower. */
public final class WalReaders implements AutoCloseable {
  /** Counted for each entry besides its payload, so that empty entries also fill a result. */
  static final int ENTRY_OVERHEAD_BYTES = 16;

  /** Receives the outcome of a read of the log. */
  public interface ReadCallback {
    void onEntries(List<LogEntry> entries);

    /** The first requested entry cannot be read, because the one with {@code ordinal} cannot. */
    void onDamage(long ordinal, DamagedDataException damage);
  }

  public interface HistoryQuery<T> {
    T readFrom(HistoryCursor cursor) throws IOException;
  }

  private interface EntrySource {
    @Nullable LogEntry findEntry(long index) throws IOException;
  }

  private final Threads.Pool logThreads;
  private final Threads.Pool historyThreads;
  private final Prefetcher prefetcher;
  private final WalDirectory directory;
  private final Segments segments;
  private final HistoryArchive archive;
  private final HistoryExtracts extracts;
  private final ExtractExporter exporter;
  private final long walId;
  private final BackgroundTasks tasks;
  private volatile boolean closed;

  public WalReaders(
      WalDirectory directory,
      Segments segments,
      HistoryArchive archive,
      HistoryExtracts extracts,
      long walId,
      long logBytes,
      StorageContext context) {
    this.directory = directory;
    this.segments = segments;
    this.archive = archive;
    this.extracts = extracts;
    exporter = new ExtractExporter(extracts, archive);
    this.walId = walId;
    tasks = context.tasks();
    logThreads = context.threads().createPool("wal-reader", 4);
    historyThreads = context.threads().createPool("wal-history", 2);
    prefetcher = new Prefetcher(logBytes);
  }

  public void read(GroupIndex group, long fromIndex, int maxBytes, ReadCallback callback) {
    submit(
        logThreads,
        () -> {
          List<LogEntry> entries = new ArrayList<>();
          RecordReader reader = new RecordReader(directory, segments, walId, prefetcher);
          EntryCursor cursor = new EntryCursor(group, reader);
          try (reader) {
            long sizeBytes = 0;
            while (entries.isEmpty() || sizeBytes < maxBytes) {
              LogEntry entry = cursor.find(fromIndex + entries.size());
              if (entry == null) {
                break;
              }
              entries.add(entry);
              sizeBytes += ENTRY_OVERHEAD_BYTES + entry.payload().length;
            }
          } catch (DamagedDataException damage) {
            if (entries.isEmpty()) {
              callback.onDamage(cursor.getLastReadOrdinal(), damage);
              return;
            }
          }
          callback.onEntries(entries);
        });
  }

  public void readHistory(
      GroupIndex group, long fromIndex, GroupLog.HistoryVisitor visitor, Runnable onDone) {
    submit(
        historyThreads,
        () -> {
          try (RecordReader reader = new RecordReader(directory, segments, walId, null)) {
            HistoryCursor cursor = new HistoryCursor(group, reader, archive, extracts, segments);
            boolean isAscending = visitor.getNextIndex(fromIndex) > fromIndex;
            ExtractCursor ownerCursor =
                visitor.getOwnerId() == GroupLog.HistoryVisitor.ALL_OWNERS
                    ? null
                    : new ExtractCursor(group, cursor, extracts, visitor.getOwnerId(), isAscending);
            EntrySource source = ownerCursor == null ? cursor::find : ownerCursor::findNext;
            LogEntry entry = source.findEntry(fromIndex);
            while (entry != null && visitor.visit(entry)) {
              if (closed) {
                return;
              }
              entry = source.findEntry(visitor.getNextIndex(entry.index()));
            }
            if (entry == null) {
              visitor.onHistoryEnd(
                  ownerCursor == null || isAscending
                      ? Long.MAX_VALUE
                      : ownerCursor.findStartMillis(visitor::getProposalMillis));
            }
          } catch (IOException error) {
            visitor.onDamage(String.valueOf(error.getMessage()));
          } catch (RuntimeException error) {
            visitor.onError(error);
          }
          onDone.run();
        });
  }

  /** Passes {@code fallback} if the history is damaged, which a replay of it reports. */
  public <T> void queryHistory(
      GroupIndex group, HistoryQuery<T> query, T fallback, Consumer<T> callback) {
    submit(
        historyThreads,
        () -> {
          T result;
          try (RecordReader reader = new RecordReader(directory, segments, walId, null)) {
            result = query.readFrom(new HistoryCursor(group, reader, archive, extracts, segments));
          } catch (IOException _) {
            result = fallback;
          }
          callback.accept(result);
        });
  }

  public void importHistory(
      HistoryArchive.Key key,
      HistoryChunk chunk,
      long successorSegment,
      Consumer<ImportResult> callback) {
    submit(historyThreads, () -> callback.accept(archive.addChunk(key, chunk, successorSegment)));
  }

  public HistoryExtracts getExtracts() {
    return extracts;
  }

  public ExtractExporter getExporter() {
    return exporter;
  }

  public HistoryArchive getArchive() {
    return archive;
  }

  @Override
  public void close() {
    closed = true;
    logThreads.close();
    historyThreads.close();
  }

  private void submit(Threads.Pool threads, BackgroundTasks.Task task) {
    threads.execute(
        () -> {
          if (!closed) {
            tasks.run(task);
          }
        });
  }
}
