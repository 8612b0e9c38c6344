package dev.pawl.engine.state;

import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A partition's {@link StreamState}s and resource usage. A stream appears with its first record.
 *
 * <pre>
 * row: | tenant | last trimmed sequence | count, then module id and tally | tally |
 *      | subscription id and cursor, until the end |
 * </pre>
 */
public final class Streams {
  private static final Tally NO_USAGE = new Tally(null);

  private final Tally total = new Tally(null);
  private final Int2ObjectHashMap<StreamState> streamsById = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<Tally> talliesByTenantId = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<Tally> talliesByModuleId = new Int2ObjectHashMap<>();
  private final List<StreamState> dirtyStreams = new ArrayList<>();

  /** Holds the outputs of all streams, and the cursors of the subscriptions that cover them all. */
  private final StreamState allStreams = getOrCreate(0, PartitionRequest.ALL_STREAMS);

  public @Nullable StreamState find(int streamId) {
    return streamsById.get(streamId);
  }

  public StreamState getAllStreams() {
    return allStreams;
  }

  /** Returns every real stream. */
  public List<StreamState> list() {
    List<StreamState> streams = new ArrayList<>(streamsById.values());
    streams.remove(allStreams);
    return streams;
  }

  public Tally getTotal() {
    return total;
  }

  public Tally getTenantTally(int tenantId) {
    return talliesByTenantId.getOrDefault(tenantId, NO_USAGE);
  }

  /** Returns the position at which a module last gained an instance since the state was loaded. */
  long getLastCreationPosition(int moduleId) {
    return talliesByModuleId.getOrDefault(moduleId, NO_USAGE).lastCreationPosition;
  }

  boolean hasModule(int moduleId) {
    return talliesByModuleId.containsKey(moduleId);
  }

  /** Returns a stream that the caller is about to change. */
  StreamState edit(int tenantId, int streamId) {
    return edit(getOrCreate(tenantId, streamId));
  }

  StreamState edit(StreamState stream) {
    if (!stream.isDirty) {
      stream.isDirty = true;
      dirtyStreams.add(stream);
    }
    return stream;
  }

  private StreamState getOrCreate(int tenantId, int streamId) {
    StreamState stream = streamsById.get(streamId);
    if (stream == null) {
      Tally tenantTally = talliesByTenantId.computeIfAbsent(tenantId, (int _) -> new Tally(total));
      stream = new StreamState(streamId, tenantId, new Tally(tenantTally));
      streamsById.put(streamId, stream);
    }
    return stream;
  }

  Tally getModuleTally(StreamState stream, int moduleId) {
    Tally tally = talliesByModuleId.get(moduleId);
    if (tally == null) {
      tally = new Tally(stream.getTally());
      talliesByModuleId.put(moduleId, tally);
      stream.moduleIds.add(moduleId);
    }
    return tally;
  }

  void removeModule(StreamState stream, int moduleId) {
    getModuleTally(stream, moduleId).clear();
    talliesByModuleId.remove(moduleId);
    stream.moduleIds.remove(Integer.valueOf(moduleId));
  }

  void remove(StreamState stream) {
    stream.getTally().clear();
    streamsById.remove(stream.getId());
  }

  void load(KeyValue row) {
    WireReader reader = new WireReader(row.value());
    StreamState stream = getOrCreate(reader.readCount(), (int) Table.readId(row.key()));
    stream.lastTrimmedSequence = reader.readVarint();
    for (int moduleCount = reader.readCount(); moduleCount > 0; moduleCount--) {
      getModuleTally(stream, reader.readCount()).readFrom(reader);
    }
    stream.getTally().readFrom(reader);
    while (reader.hasRemaining()) {
      stream.cursorsBySubscriptionId.put(reader.readCount(), reader.readVarint());
    }
  }

  void collectChanges(WriteBatch batch) {
    for (StreamState stream : dirtyStreams) {
      stream.isDirty = false;
      byte[] rowKey = Table.STREAMS.createKey(stream.getId());
      if (streamsById.containsKey(stream.getId())) {
        batch.put(rowKey, encode(stream));
      } else {
        batch.delete(rowKey);
      }
    }
    dirtyStreams.clear();
  }

  private byte[] encode(StreamState stream) {
    WireWriter row = new WireWriter().writeVarint(stream.getTenantId());
    row.writeVarint(stream.lastTrimmedSequence).writeVarint(stream.moduleIds.size());
    for (int moduleId : stream.moduleIds) {
      getModuleTally(stream, moduleId).writeTo(row.writeVarint(moduleId));
    }
    stream.getTally().writeTo(row);
    stream.cursorsBySubscriptionId.forEach((id, cursor) -> row.writeVarint(id).writeVarint(cursor));
    return row.toByteArray();
  }
}
