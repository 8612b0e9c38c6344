package dev.pawl.server.config;

import dev.pawl.protocol.Limits;
import dev.pawl.protocol.Pool;
import java.util.List;

/**
 * The parts of a node's heap that clients can fill.
 *
 * @param frames frames from clients, from their allocation until an event loop takes them
 * @param calls requests other than sends, until they are answered
 * @param catalogCalls those among them that wait for the catalog, which one thread serves
 * @param replies replies that are being built, or that their client has not read
 * @param modules the binaries and compiled code of all versions
 * @param httpOutputs outputs that event streams have read and not yet written
 */
public record Pools(
    Pool connections,
    Pool frames,
    Pool calls,
    Pool catalogCalls,
    Pool replies,
    Pool modules,
    Pool httpRequests,
    Pool httpBodies,
    Pool httpStreams,
    Pool httpOutputs) {
  public static final int MIN_HTTP_REQUESTS = 1536;
  public static final int MAX_HTTP_BODY_BYTES = 8 << 20;

  private static final int MAX_CATALOG_CALLS = 256;

  /** A connection's TLS buffers, and one read from its socket. */
  private static final long CONNECTION_BYTES = 128 << 10;

  /** An event stream's positions, requests and socket buffers, while it holds no output. */
  private static final long HTTP_STREAM_BYTES = 64 << 10;

  private static final int MAX_HTTP_STREAMS = 8192;

  /** Two of the largest request fit, so that one tenant cannot hold a whole pool. */
  private static final long MIN_BYTES = 3L * Limits.MAX_CLIENT_FRAME_BYTES;

  public static Pools divideHeap(long heapBytes, OpenFiles files) {
    long maxRequestCount = files.getMaxHttpRequestCount();
    long streamCount =
        Math.clamp(
            heapBytes / 8 / HTTP_STREAM_BYTES,
            1,
            Math.min(MAX_HTTP_STREAMS, maxRequestCount * 2 / 3));
    return new Pools(
        new Pool(
            "connections",
            Math.min(Math.max(heapBytes / 4 / CONNECTION_BYTES, 1024), files.getMaxClientCount())),
        new Pool("frame_bytes", Math.max(heapBytes / 16, MIN_BYTES)),
        new Pool("call_bytes", Math.max(heapBytes / 16, MIN_BYTES)),
        new Pool("catalog_calls", MAX_CATALOG_CALLS),
        new Pool("reply_bytes", Math.max(heapBytes / 16, MIN_BYTES)),
        new Pool("module_bytes", Math.max(heapBytes / 4 - 128 * Resources.MIB, heapBytes / 8)),
        // A tenant with its share of streams has requests left for sends and commits.
        new Pool(
            "http_requests",
            Math.min(Math.max(streamCount * 3 / 2, MIN_HTTP_REQUESTS), maxRequestCount)),
        new Pool("http_body_bytes", Math.max(heapBytes / 32, 2L * MAX_HTTP_BODY_BYTES)),
        new Pool("http_streams", streamCount),
        new Pool("http_output_bytes", Math.max(heapBytes / 8, MIN_BYTES)));
  }

  public List<Pool> toList() {
    return List.of(
        connections,
        frames,
        calls,
        catalogCalls,
        replies,
        modules,
        httpRequests,
        httpBodies,
        httpStreams,
        httpOutputs);
  }
}
