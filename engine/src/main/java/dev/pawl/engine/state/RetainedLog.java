package dev.pawl.engine.state;

import static dev.pawl.engine.state.RetainedRows.DEAD_LETTER_INDEX;
import static dev.pawl.engine.state.RetainedRows.OUTPUT_INDEX;
import static dev.pawl.engine.state.RetainedRows.PARTITION_INDEX;
import static java.util.Objects.requireNonNull;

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
import dev.pawl.replication.Replica;
import dev.pawl.storage.KeyValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A partition's outputs and dead letters, which share one rising sequence. Each is in two {@link
 * StoredQueue}s: the partition's, and one of its stream's.
 *
 * <p>A record that trims or drops a stream releases its entries at once, and no read returns them
 * afterwards. Each replica then deletes them and lowers the stream's usage: at once if they are in
 * memory, and otherwise as it loads them.
 */
public final class RetainedLog implements RowKind {
  /** The entries that follow a sequence, up to and including {@code throughSequence}. */
  public record Page(List<Retained> entries, long throughSequence) {
    public long getSizeBytes() {
      return entries.stream().mapToLong(Retained::getChargedBytes).sum();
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
  private StoredQueue<Retained> allEntries;
  long lastSequence;

  RetainedLog(Replica replica, Streams streams, StoredQueues queues, Runnable onHeadLoaded) {
    this.replica = replica;
    this.streams = streams;
    this.queues = queues;
    this.onHeadLoaded = onHeadLoaded;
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

  void appendOutput(StreamState stream, byte[] body) {
    append(stream, false, Retained.UNKNOWN_MODULE_ID, body);
  }

  void appendDeadLetter(StreamState stream, int moduleId, DeadLetterBody body) {
    append(stream, true, moduleId, RetainedBodies.encodeDeadLetter(body));
  }

  void append(StreamState stream, boolean isDeadLetter, int moduleId, byte[] body) {
    Retained entry =
        new Retained(++lastSequence, stream.getId(), isDeadLetter, body.length, moduleId);
    entry.body = body;
    allEntries.add(entry);
    getQueue(stream.getId(), isDeadLetter).add(entry);
    charge(stream, entry, 1);
  }

  private void remove(StreamState stream, Retained entry) {
    allEntries.remove(entry);
    getQueue(stream.getId(), entry.isDeadLetter).remove(entry);
    charge(streams.edit(stream), entry, -1);
  }

  private static void charge(StreamState stream, Retained entry, long sign) {
    ResourceUsage usage = stream.getUsage();
    if (!entry.isDeadLetter) {
      usage.add(Resource.BACKLOG_BYTES, sign * entry.getChargedBytes());
      return;
    }
    usage.add(Resource.DEAD_LETTERS, sign);
    usage.add(
        Resource.DEAD_LETTER_BYTES,
        usage.get(Resource.DEAD_LETTERS) == 0
            ? -usage.get(Resource.DEAD_LETTER_BYTES)
            : sign * entry.getChargedBytes());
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
    Retained entry =
        getQueue(stream.getId(), isDeadLetter)
            .findInMemory(Retained.createProbe(stream.getId(), sequence));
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
    remove(stream, entry);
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
    StoredQueue<Retained> queue = findQueue(stream.getId(), isDeadLetter);
    if (queue == null) {
      return true;
    }
    long throughSequence = stream.getLastReleasedSequence(isDeadLetter);
    for (Retained first = queue.findFirst();
        first != null && first.sequence <= throughSequence;
        first = queue.findFirst()) {
      remove(stream, first);
    }
    return requestHead(stream, queue, throughSequence);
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

  /** Returns the last of a stream's first outputs up to a sequence that is in memory, or 0. */
  public long findLastLoadedOutput(StreamState stream, long throughSequence) {
    long lastFound = 0;
    for (Retained entry : getQueue(stream.getId(), false).getHead()) {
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
    return requestHead(stream, getQueue(stream.getId(), false), throughSequence);
  }

  /** Returns false only if no output of a stream, or of all streams, follows a sequence. */
  public boolean mayHaveOutputsAfter(int streamId, long sequence) {
    StoredQueue<Retained> queue = findOutputs(streamId);
    return queue != null && queue.mayHaveAfter(Retained.createProbe(streamId, sequence));
  }

  /** Lists outputs of a stream, or of all streams: at once if they are in memory. */
  public void listOutputs(int streamId, long afterSequence, int maxCount, Consumer<Page> callback) {
    list(
        findOutputs(streamId),
        Retained.createProbe(streamId, afterSequence),
        false,
        maxCount,
        callback);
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
    listOutputs(
        PartitionRequest.ALL_STREAMS,
        afterSequence,
        Math.clamp(throughSequence - afterSequence, 1, SCAN_PAGE_COUNT),
        page -> {
          for (Retained entry : page.entries()) {
            if (entry.sequence <= throughSequence) {
              streamIds.add(entry.streamId);
            }
          }
          if (page.throughSequence() < throughSequence) {
            addStreamIds(streamIds, page.throughSequence(), throughSequence, onDone);
          } else {
            onDone.accept(streamIds);
          }
        });
  }

  /** Lists dead letters of a stream: at once if they are in memory. */
  public void listDeadLetters(
      int streamId, long afterSequence, int maxCount, Consumer<Page> callback) {
    list(
        findQueue(streamId, true),
        Retained.createProbe(streamId, afterSequence),
        true,
        maxCount,
        callback);
  }

  private void list(
      @Nullable StoredQueue<Retained> queue,
      Retained after,
      boolean isDeadLetter,
      int maxCount,
      Consumer<Page> callback) {
    if (queue == null) {
      callback.accept(new Page(List.of(), lastSequence));
      return;
    }
    queue.list(
        after,
        maxCount,
        page ->
            callback.accept(
                new Page(
                    page.entries().stream()
                        .filter(entry -> entry.isDeadLetter == isDeadLetter && !isReleased(entry))
                        .toList(),
                    page.isLast() ? lastSequence : page.entries().getLast().sequence)));
  }

  /** Returns whether a trim or a drop has covered an entry. Its stream must still have rows. */
  public boolean isReleased(Retained entry) {
    StreamState stream = requireNonNull(streams.find(entry.streamId));
    return entry.sequence <= stream.getLastReleasedSequence(entry.isDeadLetter);
  }

  /** Passes the bodies of entries that were just listed to {@code callback}. */
  public void readOutputs(List<Retained> entries, Consumer<List<OutputBody>> callback) {
    RetainedBodies.read(replica.getStore(), entries, RetainedBodies::decodeOutput, callback);
  }

  /** Like {@link #readOutputs}. */
  public void readDeadLetters(List<Retained> entries, Consumer<List<DeadLetterBody>> callback) {
    RetainedBodies.read(replica.getStore(), entries, RetainedBodies::decodeDeadLetter, callback);
  }

  /** Like {@link #readOutputs}, for the keys of outputs or dead letters. */
  public void readKeys(List<Retained> entries, Consumer<List<String>> callback) {
    RetainedBodies.read(replica.getStore(), entries, RetainedBodies::decodeKey, callback);
  }

  private @Nullable StoredQueue<Retained> findOutputs(int streamId) {
    return streamId == PartitionRequest.ALL_STREAMS ? allEntries : findQueue(streamId, false);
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
    RetainedRows.StreamIndex index = isDeadLetter ? DEAD_LETTER_INDEX : OUTPUT_INDEX;
    StoredQueue<Retained> queue = new StoredQueue<>(queues, index, index.getRange(streamId), gap);
    (isDeadLetter ? deadLettersByStreamId : outputsByStreamId).put(streamId, queue);
    return queue;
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
