package dev.pawl.client.internal.transport;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.routing.StreamRouting;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The routings and tenants of the streams that a client has looked up. Thread-safe. */
public final class StreamCache {
  /** Bounds the memory at about 20 MB. */
  private static final int MAX_STREAM_COUNT = 100_000;

  private record Entry(StreamRouting routing, Integer ownerId) {}

  private final Map<Integer, Entry> entriesByStreamId = new ConcurrentHashMap<>();

  /** {@code partitioner} must have the stream's origin, if it was restored. */
  public StreamRouting addStream(Partitioner partitioner, StreamDefinition stream) {
    return addEntry(new Entry(StreamRouting.of(partitioner, stream), stream.tenantId()));
  }

  /** Adds a stream that has the original slices, and whose tenant is not known. */
  public StreamRouting addUniformStream(Partitioner partitioner, int streamId) {
    return addEntry(new Entry(StreamRouting.ofOriginalSlices(partitioner, streamId), -streamId));
  }

  private StreamRouting addEntry(Entry entry) {
    int streamId = entry.routing().streamId();
    if (!entry.equals(entriesByStreamId.get(streamId))) {
      if (entriesByStreamId.size() >= MAX_STREAM_COUNT) {
        entriesByStreamId.clear();
      }
      entriesByStreamId.put(streamId, entry);
    }
    return entry.routing();
  }

  public @Nullable StreamRouting findRouting(int streamId) {
    Entry entry = entriesByStreamId.get(streamId);
    return entry == null ? null : entry.routing();
  }

  /** Returns the id of the stream's tenant or, if that is unknown, the negated {@code streamId}. */
  public Integer getOwnerId(int streamId) {
    Entry entry = entriesByStreamId.get(streamId);
    return entry == null ? Integer.valueOf(-streamId) : entry.ownerId();
  }

  /** Makes the next use of a stream fetch its slices, if {@code failure} shows them outdated. */
  public void onFailure(Failure failure) {
    if (failure.code() == ErrorCode.MOVED) {
      entriesByStreamId.remove(failure.movedStreamId());
    }
  }
}
