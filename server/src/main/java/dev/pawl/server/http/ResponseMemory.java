package dev.pawl.server.http;

import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.node.Pool;
import dev.pawl.server.rendering.Row;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Charges a response to its tenant from before it is built until it is written. Thread-safe. */
final class ResponseMemory {
  /** One instance or definition, as a reply and twice as JSON. */
  static final long OBJECT_BYTES = 512 << 10;

  /** The same for a page of 1 MiB and one more item. */
  static final long PAGE_BYTES = 8 << 20;

  /** The same for a list or a configuration, which waits for no partition. */
  static final long CATALOG_BYTES = 7 << 20;

  /** The steps of a replay, whose JSON is written in chunks. */
  static final long REPLAY_BYTES = 6 << 20;

  /** A report to which every partition contributes, and twice its JSON. */
  static final long REPORT_BYTES = 16 << 20;

  private static final Duration ACQUIRE_TIMEOUT = Duration.ofSeconds(5);

  interface ResponseFactory {
    FullHttpResponse createResponse() throws IOException;
  }

  private interface Action<R> {
    R run() throws IOException;
  }

  private final Pool responses;

  /** The part of {@link #responses} that reads may hold while a partition is unavailable. */
  private final Pool partitionReads;

  /**
   * Tenants whose wait has timed out. They are refused at once until one of their responses ends.
   */
  private final Set<Integer> refusedTenantIds = ConcurrentHashMap.newKeySet();

  ResponseMemory(Pool responses) {
    this.responses = responses;
    partitionReads = new Pool(responses.getName(), responses.getCapacity() - PAGE_BYTES);
  }

  /** Acquires {@code reservedBytes} or throws, and then answers an admitted request. */
  void respond(Exchange exchange, long reservedBytes, ResponseFactory factory) throws IOException {
    int tenantId = exchange.getPrincipal().tenantId();
    FullHttpResponse response = buildResponse(tenantId, reservedBytes, factory);
    long sizeBytes = response.content().readableBytes();
    try {
      exchange.respond(response);
    } finally {
      releaseBytes(tenantId, sizeBytes);
    }
  }

  /** Like {@link #respond}, for a body that takes {@code reservedBytes} until it is written. */
  void respondInChunks(Exchange exchange, long reservedBytes, Supplier<Row> body)
      throws IOException {
    runWithReservation(
        exchange.getPrincipal().tenantId(),
        reservedBytes,
        () -> {
          exchange.respondInChunks(body.get());
          return exchange;
        });
  }

  /** The response's size stays charged. */
  FullHttpResponse buildResponse(int tenantId, long reservedBytes, ResponseFactory factory)
      throws IOException {
    return runWithReservation(
        tenantId,
        reservedBytes,
        () -> {
          FullHttpResponse response = factory.createResponse();
          responses.charge(tenantId, response.content().readableBytes());
          return response;
        });
  }

  private <R> R runWithReservation(int tenantId, long reservedBytes, Action<R> action)
      throws IOException {
    long partitionBytes = reservedBytes == CATALOG_BYTES ? 0 : reservedBytes;
    acquireBytes(partitionReads, tenantId, partitionBytes);
    try {
      acquireBytes(responses, tenantId, reservedBytes);
      try {
        return action.run();
      } finally {
        releaseBytes(tenantId, reservedBytes);
      }
    } finally {
      partitionReads.release(tenantId, partitionBytes);
    }
  }

  private void releaseBytes(int tenantId, long sizeBytes) {
    responses.release(tenantId, sizeBytes);
    refusedTenantIds.remove(tenantId);
  }

  private void acquireBytes(Pool pool, int tenantId, long sizeBytes) throws InterruptedIOException {
    if (sizeBytes == 0) {
      return;
    }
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
