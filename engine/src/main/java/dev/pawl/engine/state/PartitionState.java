package dev.pawl.engine.state;

import dev.pawl.engine.state.instances.InstanceCache;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.engine.state.instances.VersionCounts;
import dev.pawl.engine.state.instances.VersionLayouts;
import dev.pawl.engine.state.instances.Wakeups;
import dev.pawl.engine.state.memory.MemoryBudget;
import dev.pawl.engine.state.memory.QueueBudget;
import dev.pawl.engine.state.rows.RowKind;
import dev.pawl.engine.state.rows.RowKind.TableLoad;
import dev.pawl.engine.state.rows.StoredQueues;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Streams;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.engine.state.sources.ProducerSequences;
import dev.pawl.engine.state.sources.SourceGaps;
import dev.pawl.engine.state.sources.SourceNames;
import dev.pawl.protocol.node.FormatVersions;
import dev.pawl.protocol.values.PartitionLoss;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.replication.Replica;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.StoreReader;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * All that a partition replicates. Only the handlers of a {@link RecordApplier} change it, on
 * leader and followers alike. Streams and source marks are always in memory, and the rest is loaded
 * as it is needed.
 *
 * <pre>
 * header: | format version u8 | position | term start position | time | catalog revision |
 *         | last sequence | elapsed time | lost positions | lost sequences | outage notes |
 * </pre>
 *
 * <p>Format 1 lacks the last four fields. The {@link OutageNotes} usually take no bytes.
 */
public final class PartitionState {
  private static final int FORMAT_VERSION = 2;

  /** All partitions load at once, and a small row takes ten times its size in memory. */
  private static final int LOAD_CHUNK_BYTES = 16 << 10;

  /**
   * History epochs count seconds, and are below 2^31. So a counter may rise by 4 million per second
   * without reaching a later epoch's floor, and stays below 2^53, which JavaScript holds exactly.
   */
  private static final int HISTORY_EPOCH_SHIFT = 22;

  private final StoreReader store;
  private final Streams streams = new Streams();
  private final Erasures erasures = new Erasures();
  private final LossNotes lossNotes = new LossNotes();
  private final StoredQueues queues;
  private final Wakeups wakeups;
  private final ProducerSequences marks;
  private final SourceNames sourceNames;
  private final SourceGaps sourceGaps = new SourceGaps();
  private final OutageNotes outageNotes = new OutageNotes(this);
  private final RetainedLog retained;
  private final Outboxes outboxes;
  private final InstanceCache instances;
  private final UsageTotals totals = new UsageTotals();
  private final VersionCounts versionCounts = new VersionCounts();
  private final VersionLayouts versionLayouts = new VersionLayouts();
  private final RolloutTotals rolloutTotals = new RolloutTotals();

  /** In order of loading. Rows are dropped in the reverse order. */
  private final List<RowKind> rowKinds = new ArrayList<>();

  private final LostRanges lostPositions = new LostRanges();
  private final LostRanges lostSequences = new LostRanges();
  private final List<Runnable> uncollectedFlushActions = new ArrayList<>();
  private final List<Runnable> collectedFlushActions = new ArrayList<>();
  private final Replica replica;
  private boolean isClosed;
  private boolean isLoaded;
  private long collectedPosition;
  private long storedPosition;

  /** Rises by the steps that records state, and skips values at the start of each term. */
  long position;

  long termStartPosition;
  long timeMillis;
  long elapsedMillis;
  long revision;

  /**
   * Creates an empty state.
   *
   * @param onStoreEvent runs when instances or entries of a queue were loaded
   */
  public PartitionState(
      Replica replica,
      MemoryBudget budget,
      QueueBudget queueBudget,
      long hashSeed,
      Runnable onStoreEvent) {
    this.replica = replica;
    store = replica.getStore();
    queues = new StoredQueues(replica, queueBudget);
    wakeups = new Wakeups(streams, queues, onStoreEvent);
    marks = new ProducerSequences(hashSeed);
    sourceNames = new SourceNames(marks);
    retained = new RetainedLog(replica, streams, queues, onStoreEvent);
    outboxes = new Outboxes(queues, erasures);
    instances = new InstanceCache(replica, budget, hashSeed, streams, onStoreEvent);
    rowKinds.addAll(
        List.of(
            streams,
            totals,
            rolloutTotals,
            queues,
            retained,
            outboxes,
            wakeups,
            sourceNames,
            sourceGaps,
            marks,
            instances,
            erasures,
            lossNotes,
            versionLayouts,
            versionCounts));
  }

  /** Adds the rows of one feature, before {@link #load}. */
  public void addRowKind(RowKind kind) {
    rowKinds.add(kind);
  }

  /** Starts to load the state from the replica's store. */
  public void load() {
    store.read(view -> Optional.ofNullable(view.get(Table.HEADER.createKey(0))), this::startLoads);
  }

  private void startLoads(Optional<byte[]> header) {
    int formatVersion = header.map(this::loadHeader).orElse(FORMAT_VERSION);
    Deque<TableLoad> loads = new ArrayDeque<>();
    rowKinds.forEach(kind -> loads.addAll(kind.listLoads(formatVersion)));
    loadNextTable(loads);
  }

  private void loadNextTable(Deque<TableLoad> loads) {
    TableLoad load = loads.poll();
    if (load == null) {
      isLoaded = true;
      rowKinds.forEach(RowKind::onLoaded);
    } else {
      loadRows(load.table().getRange(), load.loader(), () -> loadNextTable(loads));
    }
  }

  private void loadRows(KeyRange range, Consumer<KeyValue> loader, Runnable onDone) {
    store.read(
        view -> view.scan(range, LOAD_CHUNK_BYTES),
        rows -> {
          rows.forEach(loader);
          if (rows.isEmpty()) {
            onDone.run();
          } else {
            KeyRange remaining = range.startAfter(rows.getLast().key());
            queues.runWhenMemoryIsFree(() -> loadRows(remaining, loader, onDone));
          }
        });
  }

  /** Returns the format version. */
  private int loadHeader(byte[] header) {
    WireReader reader = new WireReader(header);
    int formatVersion =
        FormatVersions.requireSupported("a stored partition", reader.readByte(), FORMAT_VERSION);
    position = reader.readVarint();
    termStartPosition = reader.readVarint();
    timeMillis = reader.readVarint();
    revision = reader.readVarint();
    retained.lastSequence = reader.readVarint();
    if (formatVersion == 1) {
      elapsedMillis = timeMillis;
    } else {
      elapsedMillis = reader.readVarint();
      lostPositions.readFrom(reader);
      lostSequences.readFrom(reader);
      outageNotes.readFrom(reader);
    }
    storedPosition = position;
    collectedPosition = position;
    return formatVersion;
  }

  /** Returns whether the conversion of a store of format 1 waits for a flush of its new rows. */
  public boolean needsFlushToLoad() {
    return !isLoaded && queues.hasDeferredLoads();
  }

  /** Requests a flush, and runs {@code action} when all changes so far are stored or discarded. */
  public void runAfterFlush(Runnable action) {
    if (isClosed) {
      action.run();
    } else {
      uncollectedFlushActions.add(action);
      replica.requestFlush();
    }
  }

  private static void runActions(List<Runnable> actions) {
    actions.forEach(Runnable::run);
    actions.clear();
  }

  /** Returns the memory that flushes and eviction can free. */
  public long getHeldBytes() {
    return instances.getUsedBytes() + queues.getHeldBytes();
  }

  /** Returns the memory of the tables that are loaded whole, which displaces cached instances. */
  public long getTableBytes() {
    long sizeBytes = 0;
    for (RowKind kind : rowKinds) {
      sizeBytes += kind.getSizeBytes();
    }
    return sizeBytes;
  }

  /** Adds a consistent cut of all changes since the last one to {@code batch}. */
  public void collectChanges(WriteBatch batch) {
    if (!isLoaded) {
      // The header keeps format 1, so an interrupted conversion starts again.
      queues.collectChanges(batch);
      return;
    }
    collectedFlushActions.addAll(uncollectedFlushActions);
    uncollectedFlushActions.clear();
    WireWriter header = new WireWriter().writeByte(FORMAT_VERSION);
    header.writeVarint(position).writeVarint(termStartPosition).writeVarint(timeMillis);
    header.writeVarint(revision).writeVarint(retained.lastSequence).writeVarint(elapsedMillis);
    lostPositions.writeTo(header);
    lostSequences.writeTo(header);
    outageNotes.writeTo(header);
    batch.put(Table.HEADER.createKey(0), header.toByteArray());
    rowKinds.forEach(kind -> kind.collectChanges(batch));
    collectedPosition = position;
  }

  public void onChangesStored() {
    storedPosition = collectedPosition;
    rowKinds.forEach(RowKind::onChangesStored);
    runActions(collectedFlushActions);
  }

  /**
   * Starts a leader's term. The counters advance by {@code skippedCount} or, in a new history
   * epoch, past all values that may have been lost.
   */
  void startTerm(long skippedCount, long historyEpoch) {
    long floor = getEpochFloor(historyEpoch);
    // The record's own step of 1 comes after the skip, since the lost log may have used that value.
    position = lostPositions.skipTo(position - 1, floor) + 1 + skippedCount;
    retained.lastSequence = lostSequences.skipTo(retained.lastSequence, floor) + skippedCount;
    termStartPosition = position;
  }

  /** Returns the value to which positions and sequences skip when a history epoch starts. */
  public static long getEpochFloor(long historyEpoch) {
    return historyEpoch << HISTORY_EPOCH_SHIFT;
  }

  /** Returns the first history epoch whose floor is above both counters. */
  public long getUnusedEpoch() {
    return (Math.max(position, retained.lastSequence) >> HISTORY_EPOCH_SHIFT) + 1;
  }

  void dropModule(StreamState stream, int moduleId) {
    rowKinds.reversed().forEach(kind -> kind.dropModule(stream, moduleId));
  }

  void dropStream(StreamState stream) {
    stream.getModuleIds().forEach(moduleId -> dropModule(stream, moduleId));
    rowKinds.reversed().forEach(kind -> kind.dropStream(stream));
  }

  public void close() {
    instances.close();
    queues.close();
    isClosed = true;
    runActions(collectedFlushActions);
    runActions(uncollectedFlushActions);
  }

  public boolean isLoaded() {
    return isLoaded;
  }

  /** Returns the generation that readers and outputs show for an instance. */
  public long getPublishedGeneration(byte[] instance) {
    return getPublishedGeneration(Instances.getGeneration(instance));
  }

  long getPublishedGeneration(long generation) {
    return Math.max(termStartPosition, generation);
  }

  /** Returns whether the store has the keys of all instances that a module had at a position. */
  public boolean areKeysStored(int moduleId, long atPosition) {
    return Math.min(atPosition, streams.getLastCreationPosition(moduleId)) <= storedPosition;
  }

  /** Returns the time of the last entry. It never decreases. */
  public long getTimeMillis() {
    return timeMillis;
  }

  /** Returns the newest catalog revision that any leader has worked with. */
  public long getRevision() {
    return revision;
  }

  public long getPosition() {
    return position;
  }

  /** Returns the positions, and so the generations, that were lost with a part of the log. */
  public LostRanges getLostPositions() {
    return lostPositions;
  }

  /** Returns the positions that were lost at the starts of later history epochs than this one. */
  public List<PartitionLoss.Range> listPositionsLostAfter(long historyEpoch) {
    return lostPositions.listAbove(historyEpoch << HISTORY_EPOCH_SHIFT);
  }

  /** Returns the sequences, and so the cursors, that were lost with a part of the log. */
  public LostRanges getLostSequences() {
    return lostSequences;
  }

  public long getElapsedMillis() {
    return elapsedMillis;
  }

  public Streams getStreams() {
    return streams;
  }

  public Erasures getErasures() {
    return erasures;
  }

  public LossNotes getLossNotes() {
    return lossNotes;
  }

  public Wakeups getWakeups() {
    return wakeups;
  }

  public OutageNotes getOutageNotes() {
    return outageNotes;
  }

  public SourceNames getSourceNames() {
    return sourceNames;
  }

  public SourceGaps getSourceGaps() {
    return sourceGaps;
  }

  public ProducerSequences getMarks() {
    return marks;
  }

  public RetainedLog getRetained() {
    return retained;
  }

  public Outboxes getOutboxes() {
    return outboxes;
  }

  public InstanceCache getInstances() {
    return instances;
  }

  /** Evicts instances, and starts a flush if the queues have borrowed their memory. */
  public void evict() {
    instances.evict();
    queues.requestFlushIfExceeded();
  }

  /** Returns whether outputs, dead letters and timers must be stored before more are added. */
  public boolean awaitsFlush() {
    return queues.awaitsFlush();
  }

  public RolloutTotals getRolloutTotals() {
    return rolloutTotals;
  }

  public UsageTotals getTotals() {
    return totals;
  }

  public VersionLayouts getVersionLayouts() {
    return versionLayouts;
  }

  public VersionCounts getVersionCounts() {
    return versionCounts;
  }
}
