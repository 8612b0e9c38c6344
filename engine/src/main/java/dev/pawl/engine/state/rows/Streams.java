package dev.pawl.engine.state.rows;

import dev.pawl.engine.state.memory.ResourceUsage;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A partition's {@link StreamState}s and resource usage. A stream appears with its first record.
 *
 * <pre>
 * row: | tenant | last trimmed sequence | last trim position | last dropped sequence |
 *      | is dropped u8 | count, then module id and usage | usage |
 *      | subscription id and cursor, until the end |
 * </pre>
 *
 * <p>Format 1 lacks the third to fifth field.
 */
public final class Streams implements RowKind {
  /** About the memory of a stream with its cursor and its tenant's usage. */
  private static final long STREAM_BYTES = 640;

  /** The same for a module's usage, version counts and layouts. */
  private static final long MODULE_BYTES = 320;

  private static final ResourceUsage NO_USAGE = new ResourceUsage(null);

  private final ResourceUsage total = new ResourceUsage(null);
  private final Int2ObjectHashMap<StreamState> streamsById = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<ResourceUsage> usagesByTenantId = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<ResourceUsage> usagesByModuleId = new Int2ObjectHashMap<>();
  private final List<StreamState> dirtyStreams = new ArrayList<>();

  /** Holds the cursors of the subscriptions that cover all streams. */
  private final StreamState allStreams = getOrCreate(0, PartitionRequest.ALL_STREAMS);

  public @Nullable StreamState find(int streamId) {
    return streamsById.get(streamId);
  }

  public StreamState getAllStreams() {
    return allStreams;
  }

  /** Returns every real stream that has not been dropped. */
  public List<StreamState> list() {
    return listWithDropped().stream().filter(stream -> !stream.isDropped).toList();
  }

  /** Returns what {@link #list} has of one stream, or of {@link PartitionRequest#ALL_STREAMS}. */
  public List<StreamState> select(int streamId) {
    return streamId == PartitionRequest.ALL_STREAMS
        ? list()
        : Stream.ofNullable(find(streamId)).filter(stream -> !stream.isDropped).toList();
  }

  public List<StreamState> listWithDropped() {
    List<StreamState> streams = new ArrayList<>(streamsById.values());
    streams.remove(allStreams);
    return streams;
  }

  public ResourceUsage getTotal() {
    return total;
  }

  public ResourceUsage getTenantUsage(int tenantId) {
    return usagesByTenantId.getOrDefault(tenantId, NO_USAGE);
  }

  /** Returns the position at which a module last gained an instance since the state was loaded. */
  public long getLastCreationPosition(int moduleId) {
    return usagesByModuleId.getOrDefault(moduleId, NO_USAGE).lastCreationPosition;
  }

  public boolean hasModule(int moduleId) {
    return usagesByModuleId.containsKey(moduleId);
  }

  /** Returns a stream that a record is about to change. */
  public StreamState edit(int tenantId, int streamId) {
    StreamState stream = edit(getOrCreate(tenantId, streamId));
    // A catalog that has lost its last changes may define a dropped stream again.
    stream.isDropped = false;
    return stream;
  }

  public StreamState edit(StreamState stream) {
    if (!stream.isDirty) {
      stream.isDirty = true;
      dirtyStreams.add(stream);
    }
    return stream;
  }

  private StreamState getOrCreate(int tenantId, int streamId) {
    StreamState stream = streamsById.get(streamId);
    if (stream == null) {
      ResourceUsage tenantUsage =
          usagesByTenantId.computeIfAbsent(tenantId, (int _) -> new ResourceUsage(total));
      stream = new StreamState(streamId, tenantId, new ResourceUsage(tenantUsage));
      streamsById.put(streamId, stream);
      tenantUsage.streamCount++;
      total.streamCount++;
    }
    return stream;
  }

  /** Reads the first {@code count} streams and modules' usages, and returns a value from them. */
  public int touchUsages(int[] streamIds, int[] moduleIds, int count) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      StreamState stream = streamsById.get(streamIds[index]);
      sum += stream == null ? 0 : stream.getTenantId();
    }
    ResourceUsage[] usages = new ResourceUsage[count];
    for (int index = 0; index < count; index++) {
      usages[index] = usagesByModuleId.getOrDefault(moduleIds[index], NO_USAGE);
    }
    return sum + ResourceUsage.touchAll(usages);
  }

  /** The rows of keys' sequences count as the instances of a module with a negative id. */
  public static boolean isSequenceOwnerId(int moduleId) {
    return moduleId < 0;
  }

  public ResourceUsage getModuleUsage(StreamState stream, int moduleId) {
    ResourceUsage usage = usagesByModuleId.get(moduleId);
    if (usage == null) {
      usage = new ResourceUsage(stream.getUsage());
      usage.isOfSequences = isSequenceOwnerId(moduleId);
      usagesByModuleId.put(moduleId, usage);
      stream.moduleIds.add(moduleId);
    }
    return usage;
  }

  @Override
  public void dropModule(StreamState stream, int moduleId) {
    getModuleUsage(stream, moduleId).clear();
    usagesByModuleId.remove(moduleId);
    stream.moduleIds.remove(Integer.valueOf(moduleId));
  }

  public void remove(StreamState stream) {
    stream.isDropped = false;
    edit(stream).getUsage().clear();
    if (streamsById.remove(stream.getId()) != null) {
      getTenantUsage(stream.getTenantId()).streamCount--;
      total.streamCount--;
    }
  }

  @Override
  public List<TableLoad> listLoads(int formatVersion) {
    return List.of(new TableLoad(Table.STREAMS, row -> load(row, formatVersion)));
  }

  private void load(KeyValue row, int formatVersion) {
    WireReader reader = new WireReader(row.value());
    StreamState stream = getOrCreate(reader.readCount(), (int) Table.readId(row.key()));
    stream.lastTrimmedSequence = reader.readVarint();
    if (formatVersion == 1) {
      // The next flush writes a newer header, and so must rewrite every row.
      edit(stream).lastTrimPosition = 1;
    } else {
      stream.lastTrimPosition = reader.readVarint();
      stream.lastDroppedSequence = reader.readVarint();
      stream.isDropped = reader.readBoolean();
    }
    for (int moduleCount = reader.readCount(); moduleCount > 0; moduleCount--) {
      getModuleUsage(stream, (int) reader.readVarint()).readFrom(reader, formatVersion);
    }
    stream.getUsage().readFrom(reader, formatVersion);
    while (reader.hasRemaining()) {
      stream.cursorsBySubscriptionId.put(reader.readCount(), reader.readVarint());
    }
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    for (StreamState stream : dirtyStreams) {
      stream.isDirty = false;
      byte[] rowKey = Table.STREAMS.createKey(stream.getId());
      if (streamsById.containsKey(stream.getId())) {
        batch.put(rowKey, encode(stream));
      } else {
        batch.delete(rowKey);
        // The last of its outputs may be deleted long after the stream was dropped.
        batch.requestPurge(WriteBatch.UNKNOWN_TIME);
      }
    }
    dirtyStreams.clear();
  }

  private byte[] encode(StreamState stream) {
    WireWriter row = new WireWriter().writeVarint(stream.getTenantId());
    row.writeVarint(stream.lastTrimmedSequence).writeVarint(stream.lastTrimPosition);
    row.writeVarint(stream.lastDroppedSequence).writeBoolean(stream.isDropped);
    row.writeVarint(stream.moduleIds.size());
    for (int moduleId : stream.moduleIds) {
      getModuleUsage(stream, moduleId).writeTo(row.writeVarint(moduleId));
    }
    stream.getUsage().writeTo(row);
    stream.cursorsBySubscriptionId.forEach((id, cursor) -> row.writeVarint(id).writeVarint(cursor));
    return row.toByteArray();
  }

  @Override
  public long getSizeBytes() {
    return STREAM_BYTES * streamsById.size() + MODULE_BYTES * usagesByModuleId.size();
  }
}
