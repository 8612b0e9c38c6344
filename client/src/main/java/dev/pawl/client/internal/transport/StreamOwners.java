package dev.pawl.client.internal.transport;

import dev.pawl.protocol.StreamDefinition;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The tenants of the streams that a client has looked up, which share buffers. Thread-safe. */
public final class StreamOwners {
  /** Bounds the memory at about 7 MB. */
  private static final int MAX_STREAM_COUNT = 100_000;

  private final Map<Integer, Integer> tenantIdsByStreamId = new ConcurrentHashMap<>();

  public void addStream(StreamDefinition stream) {
    if (!tenantIdsByStreamId.containsKey(stream.id())) {
      if (tenantIdsByStreamId.size() >= MAX_STREAM_COUNT) {
        tenantIdsByStreamId.clear();
      }
      tenantIdsByStreamId.put(stream.id(), stream.tenantId());
    }
  }

  /** Returns the id of the stream's tenant or, if that is unknown, the negated {@code streamId}. */
  public Integer getOwnerId(int streamId) {
    return tenantIdsByStreamId.getOrDefault(streamId, -streamId);
  }
}
