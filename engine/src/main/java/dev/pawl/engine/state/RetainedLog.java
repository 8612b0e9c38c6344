package dev.pawl.engine.state;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import dev.pawl.sandbox.Callback;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.StoreReader;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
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

  private final StoreReader store;
  private final Streams streams;
  private final List<Retained> removedSinceFlush = new ArrayList<>();
  private List<Retained> addedSinceFlush = new ArrayList<>();
  private List<Retained> flushing = List.of();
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
    RetainedBodies.write(encoded, body);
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

  /** Passes the bodies of {@code entries} to {@code callback}: at once if all are in memory. */
  public <B> void readBodies(
      List<Retained> entries, Class<B> bodyType, Consumer<List<B>> callback) {
    List<byte @Nullable []> cached = new ArrayList<>();
    entries.forEach(entry -> cached.add(entry.body));
    if (!cached.contains(null)) {
      callback.accept(
          cached.stream()
              .map(body -> RetainedBodies.decode(bodyType, requireNonNull(body)))
              .toList());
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
            bodies.add(RetainedBodies.decode(bodyType, body));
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
    for (Retained entry : removedSinceFlush) {
      batch.delete(Table.RETAINED_INDEX.createKey(entry.sequence));
      batch.delete(Table.RETAINED_BODIES.createKey(entry.sequence));
    }
    removedSinceFlush.clear();
  }

  void onChangesStored() {
    flushing.forEach(entry -> entry.body = null);
    flushing = List.of();
  }
}
