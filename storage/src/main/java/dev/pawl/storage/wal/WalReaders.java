package dev.pawl.storage.wal;

import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.disk.BackgroundTasks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;

/** The threads that read entries. History has its own, so a long replay delays no follower. */
final class WalReaders implements AutoCloseable {
  /** Counted for each entry besides its payload, so that empty entries also fill a result. */
  private static final int ENTRY_OVERHEAD_BYTES = 16;

  private final ExecutorService logThreads = BackgroundTasks.createPool("wal-reader", 4);
  private final ExecutorService historyThreads = BackgroundTasks.createPool("wal-history", 2);
  private final Prefetcher prefetcher = new Prefetcher();
  private final WalDirectory directory;
  private final Segments segments;
  private final long walId;
  private final BackgroundTasks tasks;
  private volatile boolean closed;

  WalReaders(WalDirectory directory, Segments segments, long walId, BackgroundTasks tasks) {
    this.directory = directory;
    this.segments = segments;
    this.walId = walId;
    this.tasks = tasks;
  }

  void read(GroupIndex group, long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    submit(
        logThreads,
        () -> {
          List<LogEntry> entries = new ArrayList<>();
          try (RecordReader reader = new RecordReader(directory, segments, walId, prefetcher)) {
            EntryCursor cursor = new EntryCursor(group, reader);
            long sizeBytes = 0;
            while (entries.isEmpty() || sizeBytes < maxBytes) {
              LogEntry entry = cursor.find(fromIndex + entries.size());
              if (entry == null) {
                break;
              }
              entries.add(entry);
              sizeBytes += ENTRY_OVERHEAD_BYTES + entry.payload().length;
            }
          }
          callback.accept(entries);
        });
  }

  void readHistory(
      GroupIndex group, long fromIndex, GroupLog.HistoryVisitor visitor, Runnable onDone) {
    submit(
        historyThreads,
        () -> {
          try (RecordReader reader = new RecordReader(directory, segments, walId, null)) {
            EntryCursor cursor = new EntryCursor(group, reader);
            LogEntry entry = cursor.find(fromIndex);
            while (entry != null && visitor.visit(entry)) {
              if (closed) {
                return;
              }
              entry = cursor.find(entry.index() - 1);
            }
          }
          onDone.run();
        });
  }

  @Override
  public void close() {
    closed = true;
    logThreads.close();
    historyThreads.close();
  }

  private void submit(ExecutorService threads, BackgroundTasks.Task task) {
    threads.execute(
        () -> {
          if (!closed) {
            tasks.run(task);
          }
        });
  }
}
