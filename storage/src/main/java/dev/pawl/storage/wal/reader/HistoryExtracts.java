package dev.pawl.storage.wal.reader;

import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.HistorySplitter;
import dev.pawl.storage.wal.reader.ExtractFiles.ExtractFile;
import dev.pawl.storage.wal.segments.BackdateMarkers;
import dev.pawl.storage.wal.segments.OwnerUsage;
import dev.pawl.storage.wal.segments.Segments;
import dev.pawl.storage.wal.segments.WalDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The history of light owners from segments that were deleted for space.
 *
 * <p>An owner's sections form a {@link Chain}, newest first. It has <i>all</i> of the owner's
 * entries from its oldest section up to the first segment, so the owner loses it when a segment is
 * deleted that may have entries of it which were not extracted. A reader stops at the first missing
 * section, so any file may be deleted at any time. Only the reclaimer changes this object.
 *
 * <pre>
 * manifest  first segment that is not extracted | for each chain: owner | last file | start time 8
 * </pre>
 */
public final class HistoryExtracts {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryExtracts.class);

  /** The files take at most the budget of history divided by this. */
  private static final int BUDGET_DIVISOR = 4;

  /**
   * @param startMillis the chain has the entries from this time on
   */
  record Chain(long lastFileId, long startMillis) {}

  private final WalDirectory directory;
  private final Segments segments;
  private final BackdateMarkers backdateMarkers;
  private final OwnerUsage usage;
  private final ExtractFiles files;
  private final Path manifestPath;
  private final long budgetBytes;
  private final Clock clock;
  private volatile Map<Integer, Chain> chainsByOwnerId = Map.of();

  /** The segment up to which the chains reach. */
  private long endNumber;

  /** The write time of the last segment that this process has removed. */
  private volatile long removedMillis = Long.MAX_VALUE;

  private boolean hasManifest;

  public HistoryExtracts(
      WalDirectory directory,
      Segments segments,
      BackdateMarkers backdateMarkers,
      OwnerUsage usage,
      long walId,
      long historyBytes,
      Clock clock) {
    this.clock = clock;
    this.directory = directory;
    this.segments = segments;
    this.backdateMarkers = backdateMarkers;
    this.usage = usage;
    files = new ExtractFiles(directory, walId);
    manifestPath = directory.path().resolve("extract.manifest");
    budgetBytes = historyBytes / BUDGET_DIVISOR;
  }

  /** Discards the files if segments were deleted without an update of the manifest. */
  public void loadFiles() throws IOException {
    files.loadFiles();
    Map<Integer, Chain> chains = new TreeMap<>();
    try {
      WireReader reader = files.readContent(manifestPath, ExtractSection.NO_FILE);
      hasManifest = reader != null;
      endNumber = reader == null ? 0 : reader.readVarint();
      while (reader != null && reader.hasRemaining()) {
        chains.put(reader.readCount(), new Chain(reader.readVarint(), reader.readLong()));
      }
    } catch (IOException damage) {
      LOGGER.warn("Discarding the extracts of history: {}", damage.getMessage());
    }
    boolean isCurrent =
        endNumber >= segments.getFirstNumber() && endNumber <= segments.getActiveNumber();
    if (isCurrent) {
      chainsByOwnerId = chains;
    } else if (!chains.isEmpty()) {
      // The numbers of lost segments are used again, which would make this manifest current.
      directory.files().delete(manifestPath);
      directory.sync();
      hasManifest = false;
    }
    endNumber = isCurrent ? endNumber : 0;
    deleteFiles(file -> file.getSegmentNumber() >= endNumber);
  }

  /** Returns whether an earlier process had a splitter, which this one has not got yet. */
  public boolean isAwaitingSplitter() {
    return hasManifest && usage.findSplitter() == null;
  }

  /** Makes later processes {@linkplain #isAwaitingSplitter wait for their splitter}. */
  public void createManifestIfAbsent() throws IOException {
    if (!hasManifest && usage.findSplitter() != null) {
      writeManifest();
    }
  }

  public long getSizeBytes() {
    return files.getSizeBytes();
  }

  /** Returns the first segment from which history is kept, in the WAL or here. */
  public long getFirstSegmentNumber() {
    return files.getFiles().stream()
        .limit(1)
        .mapToLong(ExtractFile::getSegmentNumber)
        .reduce(segments.getFirstNumber(), Math::min);
  }

  /** Returns a time from which the WAL has every entry, or 0 if no segment was removed. */
  long getWalStartMillis() {
    long firstNumber = segments.getFirstNumber();
    return firstNumber == 0
        ? 0
        : findLatestWriteMillis(
            firstNumber - 1,
            Math.min(removedMillis, segments.findWriteMillis(firstNumber, clock.getEpochMillis())));
  }

  public long getNowMillis() {
    return clock.getEpochMillis();
  }

  /**
   * Returns a time that follows the entries of segment {@code number}, which expires from {@code
   * writeMillis}. If that was backdated, it is the time of the next segment that was not.
   */
  private long findLatestWriteMillis(long number, long writeMillis) {
    while (number < segments.getActiveNumber()
        && writeMillis >= backdateMarkers.limitWriteMillis(number, Long.MAX_VALUE)) {
      number = Math.max(number + 1, segments.findFirstWrittenAfter(writeMillis));
      writeMillis = segments.findWriteMillis(number, clock.getEpochMillis());
    }
    return writeMillis;
  }

  /** The result covers all segments that were removed before the call. */
  @Nullable Chain findChain(int ownerId) {
    return chainsByOwnerId.get(ownerId);
  }

  @Nullable ExtractSection findSection(long fileId, int ownerId) throws IOException {
    return files.readSections(fileId).stream()
        .filter(section -> section.ownerId() == ownerId)
        .findFirst()
        .orElse(null);
  }

  /**
   * Call it before each segment is removed. Unless {@code keepsLightOwners}, all chains end.
   *
   * @param writeMillis the time from which the segment expires
   */
  public void extractSegment(long number, long writeMillis, boolean keepsLightOwners)
      throws IOException {
    if (number < endNumber) {
      return;
    }
    Map<Integer, Chain> chains = new TreeMap<>(chainsByOwnerId);
    if (!keepsLightOwners || budgetBytes == 0 || !tryExtendChains(number, writeMillis, chains)) {
      chains.clear();
    }
    boolean hadChains = !chainsByOwnerId.isEmpty();
    chainsByOwnerId = chains;
    endNumber = number + 1;
    removedMillis = writeMillis;
    if (!chains.isEmpty() || hadChains) {
      writeManifest();
    }
  }

  /** Call it once the segments are deleted, whose excess was computed with these files. */
  public void deleteFilesIfUnreachable() throws IOException {
    if (chainsByOwnerId.isEmpty()) {
      deleteFiles(_ -> true);
    }
  }

  private boolean tryExtendChains(long number, long writeMillis, Map<Integer, Chain> chains) {
    HistorySplitter splitter = usage.findSplitter();
    if (splitter == null) {
      return false;
    }
    OwnerUsage.Selection selection = usage.selectOwners(number);
    chains.keySet().removeAll(selection.heavyOwnerIds());
    try {
      return !selection.mayHaveLightOwners()
          || new SegmentExtractor(
                  files,
                  splitter,
                  ownerId -> !selection.heavyOwnerIds().contains(ownerId),
                  chains,
                  getWalStartMillis(),
                  writeMillis)
              .tryExtractSegment(directory, number);
    } catch (IOException | MalformedDataException error) {
      LOGGER.warn("Cannot extract history from segment {}: {}", number, error.toString());
      return false;
    }
  }

  /** Deletes the newest file that matches {@code filter}, and those that readers need it for. */
  public void deleteThroughLast(Predicate<ExtractFile> filter) throws IOException {
    ExtractFile last = files.getFiles().reversed().stream().filter(filter).findFirst().orElse(null);
    if (last != null) {
      startChainsAfter(last, _ -> true);
      deleteFiles(file -> file.id() <= last.id());
    }
  }

  /**
   * If the files exceed their budget, frees a quarter of it, so that a rewrite is rare. The oldest
   * sections go first, but each owner keeps half of an equal share.
   */
  public void compactIfOverBudget(BooleanSupplier isStopped) throws IOException {
    if (files.getSizeBytes() <= budgetBytes) {
      return;
    }
    Map<Integer, Long> bytesByOwnerId = new HashMap<>();
    for (ExtractFile file : files.getFiles()) {
      if (isStopped.getAsBoolean()) {
        return;
      }
      chargeSections(file, readIntactSections(file), bytesByOwnerId, 1);
    }
    long keptBytes = budgetBytes / 2 / Math.max(1, bytesByOwnerId.size());
    for (ExtractFile file : files.getFiles()) {
      if (files.getSizeBytes() <= budgetBytes - budgetBytes / 4 || isStopped.getAsBoolean()) {
        return;
      }
      List<ExtractSection> sections = readIntactSections(file);
      Set<Integer> droppedIds =
          sections.stream()
              .map(ExtractSection::ownerId)
              .filter(ownerId -> bytesByOwnerId.getOrDefault(ownerId, 0L) > keptBytes)
              .collect(Collectors.toSet());
      if (!droppedIds.isEmpty()) {
        chargeSections(file, sections, bytesByOwnerId, -1);
        List<ExtractSection> kept =
            sections.stream().filter(it -> !droppedIds.contains(it.ownerId())).toList();
        startChainsAfter(file, droppedIds::contains);
        if (kept.isEmpty()) {
          files.deleteFile(file);
        } else if (files.tryWriteSections(file.id(), file.writeMillis(), kept)) {
          chargeSections(files.getFile(file.id()), kept, bytesByOwnerId, 1);
        } else {
          deleteThroughLast(file::equals);
        }
      } else if (sections.isEmpty()) {
        deleteThroughLast(file::equals);
      }
    }
  }

  /** Call it before {@code file} changes, so that no chain claims more than it has. */
  private void startChainsAfter(ExtractFile file, IntPredicate ownerFilter) throws IOException {
    long endMillis = findLatestWriteMillis(file.getSegmentNumber(), file.writeMillis());
    Map<Integer, Chain> chains = new TreeMap<>();
    chainsByOwnerId.forEach(
        (ownerId, chain) -> {
          if (!ownerFilter.test(ownerId)) {
            chains.put(ownerId, chain);
          } else if (chain.lastFileId > file.id()) {
            long startMillis = Math.max(chain.startMillis, endMillis);
            chains.put(ownerId, new Chain(chain.lastFileId, startMillis));
          }
        });
    chainsByOwnerId = chains;
    writeManifest();
  }

  /** Divides the size of {@code file}, with its padding, in proportion to the sections. */
  private static void chargeSections(
      ExtractFile file,
      List<ExtractSection> sections,
      Map<Integer, Long> bytesByOwnerId,
      int sign) {
    long totalBytes = sections.stream().mapToLong(section -> section.entries().length).sum();
    for (ExtractSection section : sections) {
      long shareBytes = file.sizeBytes() * section.entries().length / totalBytes;
      bytesByOwnerId.merge(section.ownerId(), sign * shareBytes, Long::sum);
    }
  }

  /** Only replays depend on an extract, so one that cannot be read must not stop the node. */
  private List<ExtractSection> readIntactSections(ExtractFile file) {
    try {
      return files.readSections(file.id());
    } catch (IOException error) {
      LOGGER.warn("Cannot read an extract of history: {}", error.toString());
      return List.of();
    }
  }

  private void deleteFiles(Predicate<ExtractFile> filter) throws IOException {
    for (ExtractFile file : files.getFiles()) {
      if (filter.test(file)) {
        files.deleteFile(file);
      }
    }
  }

  /** If it does not fit, the old one becomes outdated when the next segment is deleted. */
  private void writeManifest() throws IOException {
    WireWriter writer = new WireWriter().writeVarint(endNumber);
    chainsByOwnerId.forEach(
        (ownerId, chain) ->
            writer.writeVarint(ownerId).writeVarint(chain.lastFileId).writeLong(chain.startMillis));
    directory.sync();
    hasManifest |= files.tryWriteContent(manifestPath, ExtractSection.NO_FILE, writer);
    directory.sync();
  }
}
