package dev.pawl.server.config;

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
    Pool httpRequests,
    Pool httpBodies,
    Pool httpStreams,
    Pool httpOutputs,
    Pool httpHeads,
    Pool httpResponses) {
  public static final int MIN_HTTP_REQUESTS = 1536;
  public static final int MAX_HTTP_BODY_BYTES = 8 << 20;

  private static final int MAX_CATALOG_CALLS = 256;

  /** A connection's TLS buffers, and one read from its socket. */
  private static final long CONNECTION_BYTES = 128 << 10;

  /** An event stream's positions, requests and socket buffers, while it holds no output. */
  private static final long HTTP_STREAM_BYTES = 64 << 10;

  private static final int MAX_HTTP_STREAMS = 8192;

  public static Pools divideHeap(HeapPlan plan, OpenFiles files) {
    long heapBytes = plan.heapBytes();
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
        new Pool("frame_bytes", plan.getClientPoolBytes()),
        new Pool("call_bytes", plan.getClientPoolBytes()),
        new Pool("catalog_calls", MAX_CATALOG_CALLS),
        new Pool("reply_bytes", plan.getClientPoolBytes()),
        new Pool("module_bytes", plan.getModuleBytes()),
        // A tenant with its share of streams has requests left for sends and commits.
        new Pool(
            "http_requests",
            Math.min(Math.max(streamCount * 3 / 2, MIN_HTTP_REQUESTS), maxRequestCount)),
        new Pool("http_body_bytes", plan.getHttpBodyBytes()),
        new Pool("http_streams", streamCount),
        new Pool("http_output_bytes", plan.getHttpOutputBytes()),
        new Pool("http_head_bytes", plan.getHttpHeadBytes()),
        new Pool("http_response_bytes", plan.getHttpResponseBytes()));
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
        httpOutputs,
        httpHeads,
        httpResponses);
  }
}
