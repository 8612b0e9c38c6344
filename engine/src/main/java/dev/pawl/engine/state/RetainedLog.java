package dev.pawl.engine.state;

import static dev.pawl.engine.state.RetainedRows.PARTITION_INDEX;
import static java.util.Objects.requireNonNull;

import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.RetainedBodies.DeadLetterBody;
import dev.pawl.engine.state.RetainedBodies.OutputBody;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.memory.ResourceUsage;
import dev.pawl.engine.state.rows.RowKind;
import dev.pawl.engine.state.rows.StoredQueue;
import dev.pawl.engine.state.rows.StoredQueues;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Streams;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.replication.Replica;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A partition's outputs and dead letters, which share one rising sequence. Each is among the {@link
 * RecentEntries} until a flush stores it. From then on it is in two {@link StoredQueue}s: the
 * partition's, and one of its stream's.
 *
 * <p>A record that trims or drops a stream releases its entries at once, and no read returns them
 * afterwards. Each replica then deletes them and lowers the stream's usage: at once if they are in
 * memory, and otherwise as it loads them.
 */
public final class RetainedLog implements RowKind {
  /** The entries that follow a sequence, up to and including {@code throughSequence}. */
  public record Page(List<Retained> entries, long throughSequence) {
    public long getSizeBytes() {
      long sizeBytes = 0;
      for (Retained entry : entries) {
        sizeBytes += entry.getChargedBytes();
      }
      return sizeBytes;
    }

    /** Returns the part that follows a sequence, up to the entry that reaches {@code maxBytes}. */
    public Page select(long afterSequence, long maxBytes) {
      List<Retained> selected = new ArrayList<>();
      long sizeBytes = 0;
      for (Retained entry : entries) {
        if (sizeBytes >= maxBytes) {
          return new Page(selected, selected.getLast().sequence);
        } else if (entry.sequence > afterSequence) {
          selected.add(entry);
          sizeBytes += entry.getChargedBytes();
        }
      }
      return new Page(selected, Math.max(afterSequence, throughSequence));
    }
  }

  private static final int SCAN_PAGE_COUNT = 4096;

  private final Replica replica;
  private final Streams streams;
  private final StoredQueues queues;
  private final Runnable onHeadLoaded;
  private final Int2ObjectHashMap<StoredQueue<Retained>> outputsByStreamId =
      new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<StoredQueue<Retained>> deadLettersByStreamId =
      new Int2ObjectHashMap<>();
  private final RecentEntries recentEntries;
  private final WireWriter prefixWriter = new WireWriter();
  private final Slice prefix = new Slice();
  private StoredQueue<Retained> allEntries;

  /** The last sequence when the last flush began. */
  private long collectedSequence;

  long lastSequence;

  RetainedLog(Replica replica, Streams streams, StoredQueues queues, Runnable onHeadLoaded) {
    this.replica = replica;
    this.streams = streams;
    this.queues = queues;
    this.onHeadLoaded = onHeadLoaded;
    recentEntries = new RecentEntries(queues);
    allEntries = new StoredQueue<>(queues, PARTITION_INDEX, Table.RETAINED_INDEX.getRange(), null);
  }

  public long getLastSequence() {
    return lastSequence;
  }

  @Override
  public long getSizeBytes() {
    ResourceUsage total = streams.getTotal();
    return StoredQueue.estimateIdleBytes(
            outputsByStreamId.size(), total.get(Resource.BACKLOG_BYTES) / Retained.OVERHEAD_BYTES)
        + StoredQueue.estimateIdleBytes(
            deadLettersByStreamId.size(), total.get(Resource.DEAD_LETTERS));
  }

  /** Takes the fields as they are in the log, since every replica runs this per output. */
  void appendOutput(
      StreamState stream,
      Slice module,
      Slice key,
      long generation,
      long timeMillis,
      Slice payload) {
    prefixWriter.truncate(0);
    RetainedBodies.writeOutputPrefix(
        prefixWriter, module, key, generation, timeMillis, payload.getLength());
    prefix.wrap(prefixWriter.getArray(), 0, prefixWriter.getSize());
    append(stream, false, Retained.UNKNOWN_MODULE_ID, prefix, payload);
  }

  void appendDeadLetter(StreamState stream, int moduleId, DeadLetterBody body) {
    append(stream, true, moduleId, RetainedBodies.encodeDeadLetter(body));
  }

  void append(StreamState stream, boolean isDeadLetter, int moduleId, byte[] body) {
    append(stream, isDeadLetter, moduleId, Slice.of(body), new Slice());
  }

  private void append(
      StreamState stream, boolean isDeadLetter, int moduleId, Slice bodyPrefix, Slice bodySuffix) {
    recentEntries.append(
        stream.getId(), isDeadLetter, ++lastSequence, moduleId, bodyPrefix, bodySuffix);
    charge(stream, isDeadLetter, 1, bodyPrefix.getLength() + bodySuffix.getLength());
  }

  /**
   * Makes the next flush delete the rows of a queue's entries, which earlier ones have collected.
   */
  private void deleteRows(List<Retained> entries) {
    int startIndex = 0;
    for (int endIndex = 1; endIndex <= entries.size(); endIndex++) {
      Retained last = entries.get(endIndex - 1);
      if (endIndex == entries.size() || entries.get(endIndex).sequence != last.sequence + 1) {
        Retained span = last.createSpan(entries.get(startIndex).sequence);
        allEntries.removeSpan(span);
        getQueue(span.streamId, span.isDeadLetter).removeSpan(span);
        startIndex = endIndex;
      }
    }
  }

  /** Both {@code count} and {@code bodyBytes} are negative for a removal. */
  private void charge(StreamState stream, boolean isDeadLetter, long count, long bodyBytes) {
    ResourceUsage usage = streams.edit(stream).getUsage();
    long chargedBytes = bodyBytes + count * Retained.OVERHEAD_BYTES;
    if (!isDeadLetter) {
      usage.add(Resource.BACKLOG_BYTES, chargedBytes);
      return;
    }
    usage.add(Resource.DEAD_LETTERS, count);
    usage.add(
        Resource.DEAD_LETTER_BYTES,
        usage.get(Resource.DEAD_LETTERS) == 0
            ? -usage.get(Resource.DEAD_LETTER_BYTES)
            : chargedBytes);
  }

  /** Releases a stream's outputs up to {@code throughSequence}, in the record at a position. */
  public void trimOutputs(StreamState stream, long throughSequence, long position) {
    stream.setLastTrim(throughSequence, position);
    StreamState allStreams = streams.edit(streams.getAllStreams());
    allStreams.setLastTrim(
        Math.max(allStreams.getLastTrimmedSequence(), throughSequence), position);
    deleteReleased(stream);
  }

  /**
   * Removes an output or a dead letter that the stream has.
   *
   * @param chargedBytes its size, or 0 in a record of format 1. If such a dead letter has left
   *     memory, the stream's mean size stands in until its last dead letter is removed.
   */
  public void removeEntry(
      StreamState stream, boolean isDeadLetter, long sequence, long chargedBytes) {
    RecentQueue recent = recentEntries.findQueue(stream.getId(), isDeadLetter);
    Retained entry = recent == null ? null : recentEntries.remove(recent, sequence);
    if (entry == null) {
      entry =
          getQueue(stream.getId(), isDeadLetter)
              .findInMemory(Retained.createProbe(stream.getId(), sequence));
    }
    if (entry == null) {
      ResourceUsage usage = stream.getUsage();
      long sizeBytes =
          chargedBytes > 0
              ? chargedBytes
              : usage.get(Resource.DEAD_LETTER_BYTES) / usage.get(Resource.DEAD_LETTERS);
      int bodyBytes = (int) sizeBytes - Retained.OVERHEAD_BYTES;
      entry =
          new Retained(
              sequence, stream.getId(), isDeadLetter, bodyBytes, Retained.UNKNOWN_MODULE_ID);
    }
    if (sequence <= collectedSequence) {
      deleteRows(List.of(entry));
    }
    charge(stream, isDeadLetter, -1, -entry.bodyBytes);
  }

  @Override
  public void dropStream(StreamState stream) {
    stream.markDropped(lastSequence);
    deleteReleased(stream);
  }

  private void deleteReleased(StreamState stream) {
    boolean areOutputsDeleted = deleteReleased(stream, false);
    if (deleteReleased(stream, true) && areOutputsDeleted && stream.isDropped()) {
      outputsByStreamId.remove(stream.getId());
      deadLettersByStreamId.remove(stream.getId());
      streams.remove(stream);
      replica.requestDeletionFlush();
    }
  }

  /** Returns whether no released entry is left. If one may be, it continues after a load. */
  private boolean deleteReleased(StreamState stream, boolean isDeadLetter) {
    long throughSequence = stream.getLastReleasedSequence(isDeadLetter);
    RecentQueue recent = recentEntries.findQueue(stream.getId(), isDeadLetter);
    if (recent != null) {
      deleteRecent(stream, recent, throughSequence);
    }
    StoredQueue<Retained> queue = findQueue(stream.getId(), isDeadLetter);
    if (queue == null) {
      return true;
    }
    List<Retained> released = new ArrayList<>();
    for (Retained entry : queue.getHead()) {
      if (entry.sequence > throughSequence) {
        break;
      }
      released.add(entry);
      charge(stream, isDeadLetter, -1, -entry.bodyBytes);
    }
    deleteRows(released);
    return requestHead(stream, queue, throughSequence);
  }

  private void deleteRecent(StreamState stream, RecentQueue recent, long throughSequence) {
    if (!recent.openCursor(0).hasEntryThrough(throughSequence)) {
      return;
    }
    deleteRows(
        RecentEntries.mergeEntries(
            List.of(recent), 0, Math.min(throughSequence, collectedSequence), Integer.MAX_VALUE));
    int oldCount = recent.getCount();
    long oldBodyBytes = recent.getBodyBytes();
    recentEntries.removeThrough(recent, throughSequence);
    charge(
        stream,
        recent.isDeadLetter,
        recent.getCount() - oldCount,
        recent.getBodyBytes() - oldBodyBytes);
  }

  /** Returns whether a queue's head reaches a sequence, and starts to extend it if not. */
  private boolean requestHead(StreamState stream, StoredQueue<Retained> queue, long sequence) {
    Retained headEnd = queue.findHeadEnd();
    if (headEnd == null || headEnd.sequence >= sequence) {
      return true;
    }
    queue.loadHead(
        () -> {
          deleteReleased(stream);
          onHeadLoaded.run();
        });
    return false;
  }

  /** Returns the last of a stream's outputs up to a sequence that is in memory, or 0. */
  public long findLastLoadedOutput(StreamState stream, long throughSequence) {
    RecentQueue recent = recentEntries.findQueue(stream.getId(), false);
    long lastFound = recent == null ? 0 : recent.findLastSequence(throughSequence);
    StoredQueue<Retained> queue = findQueue(stream.getId(), false);
    if (lastFound > 0 || queue == null) {
      return lastFound;
    }
    for (Retained entry : queue.getHead()) {
      if (entry.sequence > throughSequence) {
        break;
      }
      lastFound = entry.sequence;
    }
    return lastFound;
  }

  /**
   * Returns whether all of a stream's outputs up to a sequence are in memory, and starts to load
   * more of them if not.
   */
  public boolean requestOutputs(StreamState stream, long throughSequence) {
    StoredQueue<Retained> queue = findQueue(stream.getId(), false);
    return queue == null || requestHead(stream, queue, throughSequence);
  }

  /** Returns false only if no output of a stream, or of all streams, follows a sequence. */
  public boolean mayHaveOutputsAfter(int streamId, long sequence) {
    return mayHaveOutputsBetween(streamId, sequence, Long.MAX_VALUE);
  }

  /** Like {@link #mayHaveOutputsAfter}, for ({@code afterSequence}, {@code throughSequence}]. */
  public boolean mayHaveOutputsBetween(int streamId, long afterSequence, long throughSequence) {
    StoredQueue<Retained> queue = findStoredQueue(streamId, false);
    if (queue != null
        && queue.mayHaveBetween(
            Retained.createProbe(streamId, afterSequence),
            Retained.createProbe(streamId, throughSequence))) {
      return true;
    }
    for (RecentQueue recent : recentEntries.listQueues(streamId, false, afterSequence)) {
      if (recent.openCursor(afterSequence).hasEntryThrough(throughSequence)) {
        return true;
      }
    }
    return false;
  }

  /** Lists outputs of a stream, or of all streams: at once if they are in memory. */
  public void listOutputs(int streamId, long afterSequence, int maxCount, Consumer<Page> callback) {
    list(streamId, false, afterSequence, maxCount, callback);
  }

  /**
   * Finds the streams that have outputs in ({@code afterSequence}, {@code throughSequence}]: at
   * once if those are in memory.
   */
  public void findStreamsWithOutputs(
      long afterSequence, long throughSequence, Consumer<IntHashSet> callback) {
    addStreamIds(new IntHashSet(), afterSequence, throughSequence, callback);
  }

  private void addStreamIds(
      IntHashSet streamIds, long afterSequence, long throughSequence, Consumer<IntHashSet> onDone) {
    listStored(
        PartitionRequest.ALL_STREAMS,
        false,
        afterSequence,
        Math.clamp(throughSequence - afterSequence, 1, SCAN_PAGE_COUNT),
        page -> {
          for (Retained entry : selectUnreleased(page, false)) {
            if (entry.sequence <= throughSequence) {
              streamIds.add(entry.streamId);
            }
          }
          if (page.isLast()) {
            for (RecentQueue recent : recentEntries.listQueues(afterSequence)) {
              if (!recent.isDeadLetter
                  && recent.openCursor(afterSequence).hasEntryThrough(throughSequence)) {
                streamIds.add(recent.streamId);
              }
            }
          }
          if (!page.isLast() && page.entries().getLast().sequence < throughSequence) {
            addStreamIds(streamIds, page.entries().getLast().sequence, throughSequence, onDone);
          } else {
            onDone.accept(streamIds);
          }
        });
  }

  /** Lists dead letters of a stream: at once if they are in memory. */
  public void listDeadLetters(
      int streamId, long afterSequence, int maxCount, Consumer<Page> callback) {
    list(streamId, true, afterSequence, maxCount, callback);
  }

  private void list(
      int streamId,
      boolean isDeadLetter,
      long afterSequence,
      int maxCount,
      Consumer<Page> callback) {
    listStored(
        streamId,
        isDeadLetter,
        afterSequence,
        maxCount,
        stored -> {
          List<Retained> entries = selectUnreleased(stored, isDeadLetter);
          if (!stored.isLast()) {
            callback.accept(new Page(entries, stored.entries().getLast().sequence));
            return;
          }
          List<RecentQueue> sources =
              recentEntries.listQueues(streamId, isDeadLetter, afterSequence);
          entries.addAll(
              RecentEntries.mergeEntries(
                  sources, afterSequence, lastSequence, maxCount + 1 - entries.size()));
          boolean isLast = entries.size() <= maxCount;
          if (!isLast) {
            entries.removeLast();
          }
          callback.accept(new Page(entries, isLast ? lastSequence : entries.getLast().sequence));
        });
  }

  /** During {@code callback}, the recent entries are exactly those that follow a last page. */
  private void listStored(
      int streamId,
      boolean isDeadLetter,
      long afterSequence,
      int maxCount,
      Consumer<StoredQueue.Page<Retained>> callback) {
    StoredQueue<Retained> queue = findStoredQueue(streamId, isDeadLetter);
    if (queue == null) {
      callback.accept(new StoredQueue.Page<>(List.of(), /* isLast= */ true));
    } else {
      queue.list(Retained.createProbe(streamId, afterSequence), maxCount, callback);
    }
  }

  private List<Retained> selectUnreleased(StoredQueue.Page<Retained> page, boolean isDeadLetter) {
    List<Retained> entries = new ArrayList<>(page.entries());
    entries.removeIf(entry -> entry.isDeadLetter != isDeadLetter || isReleased(entry));
    return entries;
  }

  /** Returns whether a trim or a drop has covered an entry. Its stream must still have rows. */
  public boolean isReleased(Retained entry) {
    StreamState stream = requireNonNull(streams.find(entry.streamId));
    return entry.sequence <= stream.getLastReleasedSequence(entry.isDeadLetter);
  }

  /**
   * Passes the bodies of entries that were just listed to {@code callback}, as a supplier that
   * throws if the read did.
   */
  public void readOutputs(List<Retained> entries, Consumer<Supplier<List<OutputBody>>> callback) {
    RetainedBodies.read(replica.getStore(), entries, RetainedBodies::readOutput, callback);
  }

  /** Like {@link #readOutputs}. */
  public void readDeadLetters(
      List<Retained> entries, Consumer<Supplier<List<DeadLetterBody>>> callback) {
    RetainedBodies.read(replica.getStore(), entries, RetainedBodies::readDeadLetter, callback);
  }

  /** Like {@link #readOutputs}, for the keys of outputs or dead letters. */
  public void readKeys(List<Retained> entries, Consumer<Supplier<List<String>>> callback) {
    RetainedBodies.read(replica.getStore(), entries, RetainedBodies::readKey, callback);
  }

  private @Nullable StoredQueue<Retained> findStoredQueue(int streamId, boolean isDeadLetter) {
    return streamId == PartitionRequest.ALL_STREAMS
        ? allEntries
        : findQueue(streamId, isDeadLetter);
  }

  private @Nullable StoredQueue<Retained> findQueue(int streamId, boolean isDeadLetter) {
    return (isDeadLetter ? deadLettersByStreamId : outputsByStreamId).get(streamId);
  }

  private StoredQueue<Retained> getQueue(int streamId, boolean isDeadLetter) {
    StoredQueue<Retained> queue = findQueue(streamId, isDeadLetter);
    return queue == null ? addQueue(streamId, isDeadLetter, null) : queue;
  }

  private StoredQueue<Retained> addQueue(
      int streamId, boolean isDeadLetter, StoredQueue.@Nullable Gap<Retained> gap) {
    RetainedRows.StreamIndex index = RetainedRows.getStreamIndex(isDeadLetter);
    StoredQueue<Retained> queue = new StoredQueue<>(queues, index, index.getRange(streamId), gap);
    (isDeadLetter ? deadLettersByStreamId : outputsByStreamId).put(streamId, queue);
    return queue;
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    collectedSequence = lastSequence;
    recentEntries.collectChanges(batch);
  }

  @Override
  public void onChangesStored() {
    List<RecentQueue> sources = recentEntries.listQueues(0);
    appendStored(allEntries, sources);
    for (RecentQueue recent : sources) {
      if (recent.openCursor(0).hasEntryThrough(collectedSequence)) {
        appendStored(getQueue(recent.streamId, recent.isDeadLetter), List.of(recent));
        recentEntries.removeThrough(recent, collectedSequence);
      }
    }
  }

  private void appendStored(StoredQueue<Retained> queue, List<RecentQueue> sources) {
    long lastStoredSequence = 0;
    for (RecentQueue source : sources) {
      lastStoredSequence = Math.max(lastStoredSequence, source.findLastSequence(collectedSequence));
    }
    List<Retained> firstEntries =
        RecentEntries.mergeEntries(
            sources, 0, collectedSequence, StoredQueue.IDLE_WINDOW_COUNT + 1);
    firstEntries.replaceAll(Retained::withoutBody);
    queue.appendStored(
        firstEntries, Retained.createProbe(PartitionRequest.ALL_STREAMS, lastStoredSequence));
  }

  @Override
  public List<TableLoad> listLoads(int formatVersion) {
    if (formatVersion != 1) {
      return List.of();
    }
    // An interrupted conversion has left rows, which the removal of an unflushed entry would miss.
    queues.addDroppedRange(Table.STREAM_OUTPUTS.getRange());
    queues.addDroppedRange(Table.STREAM_DEAD_LETTERS.getRange());
    return List.of(new TableLoad(Table.RETAINED_INDEX, this::addToStreamIndex));
  }

  private void addToStreamIndex(KeyValue format1Row) {
    Retained entry = PARTITION_INDEX.decode(format1Row);
    getQueue(entry.streamId, entry.isDeadLetter).add(entry);
  }

  @Override
  public void onLoaded() {
    collectedSequence = lastSequence;
    if (hasEntries(streams.getTotal(), false) || hasEntries(streams.getTotal(), true)) {
      allEntries =
          new StoredQueue<>(
              queues,
              PARTITION_INDEX,
              Table.RETAINED_INDEX.getRange(),
              createGap(PartitionRequest.ALL_STREAMS));
    }
    for (StreamState stream : streams.listWithDropped()) {
      for (boolean isDeadLetter : List.of(false, true)) {
        if (hasEntries(stream.getUsage(), isDeadLetter)
            && findQueue(stream.getId(), isDeadLetter) == null) {
          addQueue(stream.getId(), isDeadLetter, createGap(stream.getId()));
        }
      }
      deleteReleased(stream);
    }
  }

  private static boolean hasEntries(ResourceUsage usage, boolean isDeadLetter) {
    return usage.get(isDeadLetter ? Resource.DEAD_LETTERS : Resource.BACKLOG_BYTES) > 0;
  }

  private StoredQueue.Gap<Retained> createGap(int streamId) {
    return new StoredQueue.Gap<>(
        Retained.createProbe(streamId, 0), Retained.createProbe(streamId, lastSequence));
  }
}
