package dev.pawl.engine.state;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.RecordCodec;
import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import dev.pawl.sandbox.Callback;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.StoreReader;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A partition's outputs and dead letters, which share one rising sequence. */
public final class RetainedLog {
  /** The body of an output. */
  public record OutputBody(
      String module, String key, long generation, long timeMillis, byte[] payload) {}

  /** The body of a dead letter. */
  public record DeadLetterBody(
      String module,
      String key,
      int moduleVersion,
      Callback callback,
      int argument,
      long timeMillis,
      byte[] input,
      String reason) {}

  /** Bounds the count of range deletions, each of which slows reads until it is compacted. */
  private static final long MIN_RANGE_DELETION_BYTES = 64 << 10;

  private final StoreReader store;
  private final Streams streams;
  private final List<Retained> removedSinceFlush = new ArrayList<>();
  private List<Retained> addedSinceFlush = new ArrayList<>();
  private List<Retained> flushing = List.of();
  private boolean hasDroppedStream;
  long lastSequence;

  RetainedLog(StoreReader store, Streams streams) {
    this.store = store;
    this.streams = streams;
  }

  public long getLastSequence() {
    return lastSequence;
  }

  void append(StreamState stream, Record body) {
    WireWriter encoded = new WireWriter();
    RecordCodec.write(encoded, body.getClass(), body);
    Retained entry =
        new Retained(
            ++lastSequence, stream.getId(), body instanceof DeadLetterBody, encoded.getSize());
    entry.body = encoded.toByteArray();
    addedSinceFlush.add(entry);
    addToLists(stream, entry);
    charge(stream, entry, 1);
  }

  private void addToLists(StreamState stream, Retained entry) {
    if (entry.isDeadLetter) {
      stream.getDeadLetters().add(entry);
    } else {
      stream.getOutputs().add(entry);
      streams.getAllStreams().getOutputs().add(entry);
    }
  }

  private void charge(StreamState stream, Retained entry, long sign) {
    if (entry.isDeadLetter) {
      stream.getTally().add(Resource.DEAD_LETTERS, sign);
    }
    Resource resource = entry.isDeadLetter ? Resource.DEAD_LETTER_BYTES : Resource.BACKLOG_BYTES;
    stream.getTally().add(resource, sign * entry.getChargedBytes());
  }

  /**
   * Removes the entries of {@code list}, one of the stream's, in ({@code after}, {@code through}].
   */
  void remove(StreamState stream, RetainedList list, long after, long through) {
    for (Retained entry : list.listAfter(after, through, Long.MAX_VALUE)) {
      entry.isRemoved = true;
      list.onRemoved();
      if (!entry.isDeadLetter) {
        streams.getAllStreams().getOutputs().onRemoved();
      }
      if (entry.isCollected) {
        removedSinceFlush.add(entry);
      }
      entry.body = null;
      charge(stream, entry, -1);
    }
  }

  void dropStream(StreamState stream) {
    remove(stream, stream.getOutputs(), 0, Long.MAX_VALUE);
    remove(stream, stream.getDeadLetters(), 0, Long.MAX_VALUE);
    hasDroppedStream = true;
  }

  /** Passes the bodies of {@code entries} to {@code callback}: at once if all are in memory. */
  public <B> void readBodies(
      List<Retained> entries, Class<B> bodyType, Consumer<List<B>> callback) {
    List<byte @Nullable []> cached = new ArrayList<>();
    entries.forEach(entry -> cached.add(entry.body));
    if (!cached.contains(null)) {
      callback.accept(
          cached.stream().map(body -> RecordCodec.decode(bodyType, requireNonNull(body))).toList());
      return;
    }
    store.read(
        view -> {
          List<B> bodies = new ArrayList<>();
          for (Retained entry : entries) {
            byte[] body = cached.get(bodies.size());
            if (body == null) {
              body = requireNonNull(view.get(Table.RETAINED_BODIES.createKey(entry.sequence)));
            }
            bodies.add(RecordCodec.decode(bodyType, body));
          }
          return bodies;
        },
        callback);
  }

  void load(KeyValue indexRow) {
    WireReader reader = new WireReader(indexRow.value());
    Retained entry =
        new Retained(
            Table.readId(indexRow.key()),
            reader.readCount(),
            reader.readBoolean(),
            reader.readCount());
    entry.isCollected = true;
    addToLists(requireNonNull(streams.find(entry.streamId)), entry);
  }

  void collectChanges(WriteBatch batch) {
    flushing = addedSinceFlush;
    addedSinceFlush = new ArrayList<>();
    for (Retained entry : flushing) {
      if (entry.body != null) {
        WireWriter index = new WireWriter().writeVarint(entry.streamId);
        index.writeBoolean(entry.isDeadLetter).writeVarint(entry.bodyBytes);
        batch.put(Table.RETAINED_INDEX.createKey(entry.sequence), index.toByteArray());
        batch.put(Table.RETAINED_BODIES.createKey(entry.sequence), entry.body);
        entry.isCollected = true;
      }
    }
    if (hasDroppedStream) {
      deleteRuns(removedSinceFlush, batch);
    } else {
      deleteRows(removedSinceFlush, batch);
    }
    hasDroppedStream = false;
    removedSinceFlush.clear();
  }

  /**
   * Deletes large runs of consecutive sequences as ranges, because only range deletions make an
   * idle store compact. Sorts {@code entries}.
   */
  static void deleteRuns(List<Retained> entries, WriteBatch batch) {
    entries.sort(Comparator.comparingLong(entry -> entry.sequence));
    int start = 0;
    for (int end = 1; end <= entries.size(); end++) {
      if (end == entries.size() || entries.get(end).sequence != entries.get(end - 1).sequence + 1) {
        deleteRun(entries.subList(start, end), batch);
        start = end;
      }
    }
  }

  private static void deleteRun(List<Retained> run, WriteBatch batch) {
    if (run.stream().mapToLong(entry -> entry.bodyBytes).sum() < MIN_RANGE_DELETION_BYTES) {
      deleteRows(run, batch);
      return;
    }
    for (Table table : List.of(Table.RETAINED_INDEX, Table.RETAINED_BODIES)) {
      batch.deleteRange(
          new KeyRange(
              table.createKey(run.getFirst().sequence),
              table.createKey(run.getLast().sequence + 1)));
    }
  }

  private static void deleteRows(List<Retained> entries, WriteBatch batch) {
    for (Retained entry : entries) {
      batch.delete(Table.RETAINED_INDEX.createKey(entry.sequence));
      batch.delete(Table.RETAINED_BODIES.createKey(entry.sequence));
    }
  }

  void onChangesStored() {
    flushing.forEach(entry -> entry.body = null);
    flushing = List.of();
  }
}
