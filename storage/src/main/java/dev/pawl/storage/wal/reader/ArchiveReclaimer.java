package dev.pawl.storage.wal.reader;

import dev.pawl.storage.LogEntry;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.Volume;
import dev.pawl.storage.wal.reader.HistoryArchive.ChunkFile;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link HistoryArchive} within its budgets, by the rules of the WAL: a chunk that goes
 * for its size leaves a {@link ChunkExtract}, and those have a budget of their own. Reclaimer
 * thread only.
 */
public record ArchiveReclaimer(HistoryArchive archive, HistoryExtracts extracts, Volume volume) {
  /** Returns false if it has stopped early, because {@code isOverdue} held. */
  public boolean removeExpiredFiles(BooleanSupplier isOverdue) throws IOException {
    for (ChunkFile file = archive.findExpiredFile();
        file != null;
        file = archive.findExpiredFile()) {
      boolean keepsLightOwners = !archive.isExpiredByAge(file) && volume.getLogDeficitBytes() <= 0;
      if (keepsLightOwners && isOverdue.getAsBoolean()) {
        return false;
      }
      ChunkExtract extract =
          keepsLightOwners && file.isExtractable()
              ? extracts.splitEntries(file.key().groupId(), readIntactEntries(file))
              : null;
      if (extract == null || !archive.tryReplaceFile(file, extract)) {
        archive.removeFile(file);
      }
      volume.refresh();
    }
    return true;
  }

  /** See {@link HistoryExtracts#compactIfOverBudget}. */
  public void compactIfOverBudget(BooleanSupplier isStopped) throws IOException {
    if (archive.getExtractBytes() <= extracts.getBudgetBytes()) {
      return;
    }
    List<ChunkFile> files = archive.getExtractFiles();
    Map<Integer, Long> bytesByOwnerId = new HashMap<>();
    for (ChunkFile file : files) {
      ChunkExtract extract = isStopped.getAsBoolean() ? null : readIntactExtract(file);
      if (extract != null) {
        extract.measureOwners().forEach((id, bytes) -> bytesByOwnerId.merge(id, bytes, Long::sum));
      }
    }
    long keptBytes = extracts.getKeptBytes(bytesByOwnerId.size());
    BooleanSupplier isDone =
        () -> archive.getExtractBytes() <= extracts.getCompactedBytes() || isStopped.getAsBoolean();
    for (ChunkFile file : files) {
      ChunkExtract extract = isDone.getAsBoolean() ? null : readIntactExtract(file);
      if (extract != null
          && dropOwnersAbove(keptBytes, extract, bytesByOwnerId)
          && !archive.tryReplaceFile(file, extract)) {
        archive.removeFile(file);
      }
    }
    // What is still too large consists of headers and padding.
    for (ChunkFile file : archive.getExtractFiles()) {
      if (!isDone.getAsBoolean()) {
        archive.removeFile(file);
      }
    }
  }

  /** Returns whether it has dropped any. */
  private static boolean dropOwnersAbove(
      long keptBytes, ChunkExtract extract, Map<Integer, Long> bytesByOwnerId) {
    Map<Integer, Long> dropped = extract.measureOwners();
    dropped.keySet().removeIf(ownerId -> bytesByOwnerId.getOrDefault(ownerId, 0L) <= keptBytes);
    dropped.forEach(
        (ownerId, bytes) -> {
          extract.dropOwner(ownerId);
          bytesByOwnerId.merge(ownerId, -bytes, Long::sum);
        });
    return !dropped.isEmpty();
  }

  private @Nullable ChunkExtract readIntactExtract(ChunkFile file) throws IOException {
    List<LogEntry> entries = readIntactEntries(file);
    return entries.isEmpty() ? null : ChunkExtract.decode(entries.getFirst());
  }

  private List<LogEntry> readIntactEntries(ChunkFile file) throws IOException {
    try {
      return archive.readEntries(file);
    } catch (DamagedDataException _) {
      return List.of(); // The archive has counted the damage.
    }
  }
}
