package dev.pawl.server.http;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.ClientOptions;
import dev.pawl.protocol.Pool;
import dev.pawl.server.config.NodeConfig;
import dev.pawl.server.config.TlsFiles;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The clients of recently used tokens. A client has threads and connections, so their number is
 * bounded, and an idle one is closed. Thread-safe.
 */
final class ClientCache {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private static final class Entry {
    final TokenClient client;
    int userCount;
    long releasedAtNanos;

    Entry(TokenClient client) {
      this.client = client;
    }
  }

  private final NodeConfig config;
  private final LongSupplier clusterId;
  private final Pool activeTokens;
  private final Map<String, Entry> entriesByToken = new HashMap<>();

  ClientCache(NodeConfig config, LongSupplier clusterId, Pool activeTokens) {
    this.activeTokens = activeTokens;
    this.config = config;
    this.clusterId = clusterId;
  }

  /** Returns the token's client, which stays open until the matching {@link #release}. */
  synchronized TokenClient acquire(String token, int tenantId) {
    Entry entry = entriesByToken.get(token);
    if (entry == null || entry.userCount == 0) {
      activeTokens.acquire(tenantId, 1);
    }
    if (entry == null) {
      if (entriesByToken.size() == activeTokens.getCapacity()) {
        evictLeastRecentlyUsed();
      }
      TlsFiles tls = config.tls();
      entry =
          new Entry(
              new TokenClient(
                  ClientOptions.of(List.of(config.address().toString()), token)
                      .withCaCertificate(tls == null ? null : tls.caCertificate())
                      .withTimeout(REQUEST_TIMEOUT),
                  clusterId));
      entriesByToken.put(token, entry);
      scheduleExpiry(token, entry);
    }
    entry.userCount++;
    return entry.client;
  }

  synchronized void release(String token, int tenantId) {
    Entry entry = requireNonNull(entriesByToken.get(token));
    if (--entry.userCount == 0) {
      activeTokens.release(tenantId, 1);
    }
    entry.releasedAtNanos = System.nanoTime();
  }

  private void evictLeastRecentlyUsed() {
    long nowNanos = System.nanoTime();
    Map.Entry<String, Entry> oldest =
        entriesByToken.entrySet().stream()
            .filter(candidate -> candidate.getValue().userCount == 0)
            .min(
                Comparator.comparingLong(
                    candidate -> candidate.getValue().releasedAtNanos - nowNanos))
            .orElseThrow();
    evict(oldest.getKey(), oldest.getValue());
  }

  private void scheduleExpiry(String token, Entry entry) {
    CompletableFuture.delayedExecutor(
            IDLE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS, Thread::startVirtualThread)
        .execute(() -> expireIfIdle(token, entry));
  }

  private synchronized void expireIfIdle(String token, Entry entry) {
    if (entry.userCount == 0
        && System.nanoTime() - entry.releasedAtNanos >= IDLE_TIMEOUT.toNanos()) {
      evict(token, entry);
    } else {
      scheduleExpiry(token, entry);
    }
  }

  private void evict(String token, Entry entry) {
    if (entriesByToken.remove(token, entry)) {
      Thread.startVirtualThread(entry.client::close);
    }
  }
}
