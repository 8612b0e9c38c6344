package dev.pawl.server.http;

import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Pool;
import dev.pawl.server.config.Pools;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Charges a response to its tenant from before it is built until it is written. Thread-safe. */
final class ResponseMemory {
  /** One instance or definition, as a reply and twice as JSON. */
  static final long OBJECT_BYTES = 512 << 10;

  /** The same for a page of 1 MiB and one more item, or for a list from the catalog. */
  static final long PAGE_BYTES = 8 << 20;

  /** The same for a replay, or for a report to which every partition contributes. */
  static final long REPORT_BYTES = 16 << 20;

  private static final Duration ACQUIRE_TIMEOUT = Duration.ofSeconds(5);

  interface ResponseFactory {
    FullHttpResponse createResponse() throws IOException;
  }

  private final Pools pools;

  /**
   * Tenants whose wait has timed out. They are refused at once until one of their responses ends.
   */
  private final Set<Integer> refusedTenantIds = ConcurrentHashMap.newKeySet();

  ResponseMemory(Pools pools) {
    this.pools = pools;
  }

  /** Acquires {@code reservedBytes} or throws, and then answers an admitted request. */
  void respond(Exchange exchange, long reservedBytes, ResponseFactory factory) throws IOException {
    Pool pool = pools.httpResponses();
    int tenantId = exchange.getPrincipal().tenantId();
    if (reservedBytes > 0) {
      acquireBytes(pool, tenantId, reservedBytes);
    }
    long heldBytes = reservedBytes;
    try {
      FullHttpResponse response = factory.createResponse();
      heldBytes = response.content().readableBytes();
      pool.charge(tenantId, heldBytes - reservedBytes);
      exchange.respond(response);
    } finally {
      pool.release(tenantId, heldBytes);
      refusedTenantIds.remove(tenantId);
    }
  }

  private void acquireBytes(Pool pool, int tenantId, long sizeBytes) throws InterruptedIOException {
    try {
      pool.acquire(
          tenantId,
          sizeBytes,
          refusedTenantIds.contains(tenantId) ? Duration.ZERO : ACQUIRE_TIMEOUT);
    } catch (PawlException e) {
      refusedTenantIds.add(tenantId);
      throw e;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(
          "the wait for the pool " + pool.getName() + " was interrupted");
    }
  }
}
