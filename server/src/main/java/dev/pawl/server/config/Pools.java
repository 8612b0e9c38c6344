package dev.pawl.server.config;

import dev.pawl.protocol.node.Pool;
import java.util.List;

/**
 * The parts of a node's heap that clients can fill.
 *
 * @param frames frames from clients, from their allocation until an event loop takes them
 * @param calls requests other than sends, until they are answered
 * @param catalogCalls those among them that wait for the catalog, which one thread serves
 * @param replies replies that are being built, or that their client has not read
 * @param modules the binaries and compiled code of all versions
 * @param httpConnections in use or idle. {@code httpRequests} bounds their number.
 * @param httpOutputs outputs that event streams have read and not yet written
 * @param httpHeads large request heads, and pipelined requests
 * @param httpResponses other responses, from before they are built until they are written
 */
public record Pools(
    Pool connections,
    Pool frames,
    Pool calls,
    Pool catalogCalls,
    Pool replies,
    Pool modules,
    Pool httpConnections,
    Pool httpRequests,
    Pool httpBodies,
    Pool httpStreams,
    Pool httpOutputs,
    Pool httpHeads,
    Pool httpResponses) {
  public static final int MIN_HTTP_REQUESTS = 1536;

  /** HTTP connections beyond the limit on requests, so that some are always idle. */
  public static final int SPARE_HTTP_CONNECTIONS = 512;

  /** An event stream takes one unit of {@link #httpStreams} for each this many partitions. */
  public static final int PARTITIONS_PER_STREAM_UNIT = 256;

  public static final int MAX_HTTP_BODY_BYTES = 8 << 20;

  /** Returns the pools that share the memory for clients' requests. */
  public List<Pool> listClientPools() {
    return List.of(
        connections,
        frames,
        calls,
        replies,
        httpBodies,
        httpStreams,
        httpOutputs,
        httpHeads,
        httpResponses);
  }

  public List<Pool> toList() {
    return List.of(
        connections,
        frames,
        calls,
        catalogCalls,
        replies,
        modules,
        httpConnections,
        httpRequests,
        httpBodies,
        httpStreams,
        httpOutputs,
        httpHeads,
        httpResponses);
  }
}
