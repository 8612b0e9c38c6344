package dev.pawl.storage.wal.reader;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.HistorySplitter;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.disk.DamageCounter;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.Scrubber;
import dev.pawl.storage.disk.StorageContext;
import dev.pawl.storage.wal.reader.ExtractFiles.ExtractFile;
import dev.pawl.storage.wal.segments.BackdateMarkers;
import dev.pawl.storage.wal.segments.OwnerUsage;
import dev.pawl.storage.wal.segments.SegmentFormat;
import dev.pawl.storage.wal.segments.Segments;
import dev.pawl.storage.wal.segments.WalDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The history of light owners from segments that were deleted for space.
 *
 * <p>An owner's sections form a {@link Chain}, newest first. It has <i>all</i> of the owner's
 * entries from its oldest section up to the first segment, so the owner loses it when a segment is
 * deleted that may have entries of it which were not extracted. Each such loss is in the {@link
 * Coverage} before a file changes, so any other missing section is damage. Only the reclaimer
 * changes the files.
 *
 * <pre>
 * manifest  first segment that is not extracted | start segment | count | for each: owner | its
 *           start segment | for each chain: owner | last file | start time 8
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

  /**
   * The chains, and what they prove for an owner that has no part in some segments.
   *
   * @param startNumber no part was dropped from this segment on, except those of the listed owners
   */
  record Coverage(
      Map<Integer, Chain> chainsByOwnerId,
      long startNumber,
      Map<Integer, Long> startNumbersByOwnerId) {
    long getStartNumber(int ownerId) {
      return startNumbersByOwnerId.getOrDefault(ownerId, startNumber);
    }

    /** Records that those owners, or all if null, lose their parts of segment {@code number}. */
    Coverage withLoss(Map<Integer, Chain> chains, long number, @Nullable Set<Integer> ownerIds) {
      long nextStartNumber = ownerIds == null ? Math.max(startNumber, number + 1) : startNumber;
      Map<Integer, Long> startNumbers = new TreeMap<>(startNumbersByOwnerId);
      if (ownerIds != null) {
        ownerIds.forEach(ownerId -> startNumbers.merge(ownerId, number + 1, Math::max));
      }
      startNumbers.values().removeIf(ownerStartNumber -> ownerStartNumber <= nextStartNumber);
      return new Coverage(chains, nextStartNumber, startNumbers);
    }
  }

  private final WalDirectory directory;
  private final Segments segments;
  private final BackdateMarkers backdateMarkers;
  private final OwnerUsage usage;
  private final ExtractFiles files;
  private final Path manifestPath;
  private final long budgetBytes;
  private final Clock clock;
  private final DamageCounter damageCounter;
  private final Set<Long> damagedFileIds = ConcurrentHashMap.newKeySet();
  private final ExtractLosses losses;
  private volatile Coverage coverage = new Coverage(Map.of(), 0, Map.of());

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
      StorageConfig config,
      StorageContext context) {
    clock = context.clock();
    damageCounter = context.damageCounter();
    this.directory = directory;
    this.segments = segments;
    this.backdateMarkers = backdateMarkers;
    this.usage = usage;
    files = new ExtractFiles(directory, walId);
    manifestPath = directory.path().resolve("extract.manifest");
    budgetBytes = config.historyBytes() / BUDGET_DIVISOR;
    losses = new ExtractLosses(directory, files, config.historyAge(), clock);
  }

  /** Discards the files if segments were deleted without an update of the manifest. */
  public void loadFiles() throws IOException {
    files.loadFiles();
    losses.loadLoss(segments.getFirstNumber());
    Map<Integer, Chain> chains = new TreeMap<>();
    Map<Integer, Long> startNumbers = new TreeMap<>();
    long startNumber = 0;
    try {
      WireReader reader = files.readContent(manifestPath, ExtractSection.NO_FILE);
      hasManifest = reader != null;
      if (reader != null) {
        endNumber = reader.readVarint();
        startNumber = reader.readVarint();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
          startNumbers.put(reader.readCount(), reader.readVarint());
        }
        while (reader.hasRemaining()) {
          chains.put(reader.readCount(), new Chain(reader.readVarint(), reader.readLong()));
        }
      }
    } catch (DamagedDataException damage) {
      damageCounter.record(damage, "The extracts of history are discarded, and copied from peers");
    } catch (IOException error) {
      LOGGER.warn("Discarding the extracts of history: {}", error.getMessage());
    }
    boolean isCurrent =
        endNumber >= segments.getFirstNumber() && endNumber <= segments.getActiveNumber();
    coverage =
        isCurrent
            ? new Coverage(chains, startNumber, startNumbers)
            : new Coverage(Map.of(), segments.getFirstNumber(), Map.of());
    if (!isCurrent && (!chains.isEmpty() || endNumber > segments.getActiveNumber())) {
      // The numbers of lost segments are used again, which would make this manifest current.
      directory.files().delete(manifestPath);
      directory.sync();
      hasManifest = false;
    }
    if (!isCurrent && !files.getFiles().isEmpty()) {
      losses.recordLoss(segments.getFirstNumber() - 1);
    }
    losses.storeLossIfNew();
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

  /** Returns a number that rises whenever {@link #hasLossFrom} may have changed. */
  long getLossCount() {
    return losses.getLossCount();
  }

  /** Returns whether damage has cost extracts of segment {@code number} or a later one. */
  boolean hasLossFrom(long number) {
    return losses.hasLossFrom(number);
  }

  /** Returns whether a damaged file may be in that owner's chain. */
  boolean mayHaveDamage(int ownerId) {
    return hasLossFrom(coverage.getStartNumber(ownerId));
  }

  /** The result covers all segments that were removed before the call. */
  Coverage getCoverage() {
    return coverage;
  }

  /** Returns whether a chain that continues at {@code fileId} has nothing from that segment on. */
  static boolean precedesSegment(long fileId, long number) {
    return fileId == ExtractSection.NO_FILE || SegmentFormat.getSegmentNumber(fileId) < number;
  }

  /** Returns the time from which a file expires, or 0 if it is deleted. */
  long findWriteMillis(long fileId) {
    ExtractFile file = files.findFile(fileId);
    return file == null
        ? 0
        : backdateMarkers.limitWriteMillis(file.getSegmentNumber(), file.writeMillis());
  }

  /** Returns whether files that release 0.2.0 would not know may be written. */
  boolean isEnabled() {
    return usage.findSplitter() != null;
  }

  /** Returns the light owners' parts of {@code entries}, or null if they cannot be kept. */
  @Nullable ChunkExtract splitEntries(int groupId, List<LogEntry> entries) {
    HistorySplitter splitter = usage.findSplitter();
    if (splitter == null || budgetBytes == 0 || entries.isEmpty()) {
      return null;
    }
    try {
      Set<Integer> heavyOwnerIds = usage.selectOwners(segments.getFirstNumber()).heavyOwnerIds();
      return ChunkExtract.split(groupId, entries, splitter, heavyOwnerIds);
    } catch (MalformedDataException error) {
      LOGGER.warn("Cannot extract copied history of group {}: {}", groupId, error.toString());
      return null;
    }
  }

  long getBudgetBytes() {
    return budgetBytes;
  }

  /** Returns the size at which a compaction ends. */
  long getCompactedBytes() {
    return budgetBytes - budgetBytes / 4;
  }

  /** Returns what a compaction leaves to each of {@code ownerCount} owners. */
  long getKeptBytes(int ownerCount) {
    return budgetBytes / 2 / Math.max(1, ownerCount);
  }

  @Nullable ExtractSection findSection(long fileId, int ownerId) throws IOException {
    return readSections(fileId, List.of(ownerId)).stream()
        .filter(section -> section.ownerId() == ownerId)
        .findFirst()
        .orElse(null);
  }

  /** Counts and throws damage, which includes a lost section of one of {@code linkedOwnerIds}. */
  private List<ExtractSection> readSections(long fileId, Collection<Integer> linkedOwnerIds)
      throws IOException {
    long number = SegmentFormat.getSegmentNumber(fileId);
    try {
      List<ExtractSection> sections = files.readSections(fileId);
      Set<Integer> ownerIds =
          sections.stream().map(ExtractSection::ownerId).collect(Collectors.toSet());
      Coverage current = coverage;
      if (linkedOwnerIds.stream()
          .anyMatch(id -> !ownerIds.contains(id) && current.getStartNumber(id) <= number)) {
        throw new DamagedDataException(
            directory.path().resolve(fileId + "-*.extract") + " is missing or incomplete");
      }
      return sections;
    } catch (DamagedDataException damage) {
      if (damagedFileIds.add(fileId)) {
        losses.recordLoss(number);
        damageCounter.record(damage, "An extract of history is damaged; it is copied from peers");
      }
      throw damage;
    }
  }

  /** The scrubber's pass, which follows all chains. */
  public void verifyFiles(Scrubber scrubber) throws IOException {
    TreeMap<Long, List<Integer>> ownerIdsByFileId = new TreeMap<>();
    BiConsumer<Integer, Long> addLink =
        (ownerId, fileId) ->
            ownerIdsByFileId.computeIfAbsent(fileId, _ -> new ArrayList<>()).add(ownerId);
    coverage.chainsByOwnerId.forEach((ownerId, chain) -> addLink.accept(ownerId, chain.lastFileId));
    while (ownerIdsByFileId.higherKey(ExtractSection.NO_FILE) != null && scrubber.isRunning()) {
      long fileId = ownerIdsByFileId.lastKey();
      List<Integer> ownerIds = requireNonNull(ownerIdsByFileId.remove(fileId));
      files.scrubFile(fileId, scrubber);
      for (ExtractSection section : readIntactSections(fileId, ownerIds)) {
        addLink.accept(section.ownerId(), section.previousFileId());
      }
    }
  }

  /**
   * Call it before each segment is removed. Unless {@code keepsLightOwners}, all chains end.
   *
   * @param writeMillis the time from which the segment expires
   * @param hasCopiedFiles whether the {@link HistoryArchive} has files, which need the manifest
   */
  public void extractSegment(
      long number, long writeMillis, boolean keepsLightOwners, boolean hasCopiedFiles)
      throws IOException {
    if (number < endNumber) {
      return;
    }
    Map<Integer, Chain> chains = new TreeMap<>(coverage.chainsByOwnerId);
    boolean hadChains = !chains.isEmpty();
    OwnerUsage.Selection selection = usage.selectOwners(number);
    coverage =
        keepsLightOwners
                && budgetBytes > 0
                && tryExtendChains(number, writeMillis, selection, chains)
            ? coverage.withLoss(chains, number, selection.heavyOwnerIds())
            : coverage.withLoss(Map.of(), number, null);
    endNumber = number + 1;
    removedMillis = writeMillis;
    losses.storeLossIfNew();
    if (hadChains || !coverage.chainsByOwnerId.isEmpty() || (hasCopiedFiles && isEnabled())) {
      writeManifest();
    }
  }

  /** Call it once the segments are deleted, whose excess was computed with these files. */
  public void deleteFilesIfUnreachable() throws IOException {
    if (coverage.chainsByOwnerId.isEmpty()) {
      deleteFiles(_ -> true);
    }
  }

  private boolean tryExtendChains(
      long number, long writeMillis, OwnerUsage.Selection selection, Map<Integer, Chain> chains) {
    HistorySplitter splitter = usage.findSplitter();
    if (splitter == null) {
      return false;
    }
    chains.keySet().removeAll(selection.heavyOwnerIds());
    IntHashSet heavyOwnerIds = new IntHashSet();
    heavyOwnerIds.addAll(selection.heavyOwnerIds());
    try {
      return !selection.mayHaveLightOwners()
          || new SegmentExtractor(
                  files,
                  splitter,
                  ownerId -> !heavyOwnerIds.contains(ownerId),
                  chains,
                  getWalStartMillis(),
                  writeMillis)
              .tryExtractSegment(directory, number);
    } catch (IOException | MalformedDataException error) {
      LOGGER.warn("Cannot extract history from segment {}: {}", number, error.toString());
      if (error instanceof DamagedDataException) {
        losses.recordLoss(number);
      }
      return false;
    }
  }

  /** Deletes the newest file that matches {@code filter}, and those that readers need it for. */
  public void deleteThroughLast(Predicate<ExtractFile> filter) throws IOException {
    ExtractFile last = files.getFiles().reversed().stream().filter(filter).findFirst().orElse(null);
    if (last != null) {
      startChainsAfter(last, null);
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
      chargeSections(file, readIntactSections(file.id(), List.of()), bytesByOwnerId, 1);
    }
    long keptBytes = getKeptBytes(bytesByOwnerId.size());
    for (ExtractFile file : files.getFiles()) {
      if (files.getSizeBytes() <= getCompactedBytes() || isStopped.getAsBoolean()) {
        return;
      }
      List<ExtractSection> sections = readIntactSections(file.id(), List.of());
      Set<Integer> droppedIds =
          sections.stream()
              .map(ExtractSection::ownerId)
              .filter(ownerId -> bytesByOwnerId.getOrDefault(ownerId, 0L) > keptBytes)
              .collect(Collectors.toSet());
      if (!droppedIds.isEmpty()) {
        chargeSections(file, sections, bytesByOwnerId, -1);
        List<ExtractSection> kept =
            sections.stream().filter(it -> !droppedIds.contains(it.ownerId())).toList();
        startChainsAfter(file, droppedIds);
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

  /**
   * Call it before {@code file} changes, so that no chain of {@code ownerIds}, or of any owner if
   * null, claims more than it has.
   */
  private void startChainsAfter(ExtractFile file, @Nullable Set<Integer> ownerIds)
      throws IOException {
    long endMillis = findLatestWriteMillis(file.getSegmentNumber(), file.writeMillis());
    Map<Integer, Chain> chains = new TreeMap<>();
    coverage.chainsByOwnerId.forEach(
        (ownerId, chain) -> {
          if (ownerIds != null && !ownerIds.contains(ownerId)) {
            chains.put(ownerId, chain);
          } else if (chain.lastFileId > file.id()) {
            long startMillis = Math.max(chain.startMillis, endMillis);
            chains.put(ownerId, new Chain(chain.lastFileId, startMillis));
          }
        });
    coverage = coverage.withLoss(chains, file.getSegmentNumber(), ownerIds);
    losses.storeLossIfNew();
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
  List<ExtractSection> readIntactSections(long fileId, Collection<Integer> linkedOwnerIds) {
    try {
      return readSections(fileId, linkedOwnerIds);
    } catch (DamagedDataException _) {
      return List.of(); // The read has counted the damage.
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

  /** If it does not fit, the old one is deleted, since that may claim deleted sections. */
  private void writeManifest() throws IOException {
    WireWriter writer = new WireWriter().writeVarint(endNumber).writeVarint(coverage.startNumber);
    writer.writeVarint(coverage.startNumbersByOwnerId.size());
    coverage.startNumbersByOwnerId.forEach(
        (id, number) -> writer.writeVarint(id).writeVarint(number));
    coverage.chainsByOwnerId.forEach(
        (ownerId, chain) ->
            writer.writeVarint(ownerId).writeVarint(chain.lastFileId).writeLong(chain.startMillis));
    directory.sync();
    hasManifest = files.tryWriteContent(manifestPath, ExtractSection.NO_FILE, writer);
    if (!hasManifest) {
      directory.files().delete(manifestPath);
    }
    directory.sync();
  }
}
