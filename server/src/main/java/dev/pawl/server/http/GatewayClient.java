package dev.pawl.server.http;

import dev.pawl.client.ClientOptions;
import dev.pawl.client.OutputWatcher;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.ProducerOptions;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.node.Pool;
import dev.pawl.server.config.NodeConfig;
import dev.pawl.server.config.TlsFiles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The one client and producer through which a node serves all tokens. Thread-safe. */
final class GatewayClient {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  record Connected(PawlClient client, Producer producer, OutputWatcher watcher) {}

  private final ClientOptions options;
  private final LongSupplier clusterId;
  private final long bufferBytes;

  /** Requests that arrive together share one attempt to connect. */
  private volatile @Nullable CompletableFuture<Connected> attempt;

  /** {@code bodyBytes} bounds the pending messages, so the producer's buffer never fills. */
  GatewayClient(NodeConfig config, LongSupplier clusterId, Pool bodyBytes) {
    TlsFiles tls = config.tls();
    options =
        ClientOptions.of(
                List.of(config.address().toString()),
                HttpServer.deriveGatewayToken(config.clusterSecrets().getFirst()))
            .withCaCertificate(tls == null ? null : tls.caCertificate())
            .withTimeout(REQUEST_TIMEOUT);
    this.clusterId = clusterId;
    bufferBytes = 4 * bodyBytes.getCapacity();
  }

  /** Connects on first use, and again after a failure. */
  Connected getConnected() {
    CompletableFuture<Connected> current = attempt;
    return PawlClient.await(current == null || isUnusable(current) ? startAttempt() : current);
  }

  private static boolean isUnusable(CompletableFuture<Connected> attempt) {
    return attempt.isDone()
        && (attempt.isCompletedExceptionally() || attempt.join().client().isSuperseded());
  }

  private synchronized CompletableFuture<Connected> startAttempt() {
    CompletableFuture<Connected> current = attempt;
    if (current == null || isUnusable(current)) {
      if (current != null) {
        var _ = current.thenAcceptAsync(old -> old.client().close(), Thread::startVirtualThread);
      }
      current = CompletableFuture.supplyAsync(this::connect, Thread::startVirtualThread);
      attempt = current;
    }
    return current;
  }

  private Connected connect() {
    PawlClient client;
    try {
      client = PawlClient.connect(options);
    } catch (PawlException e) {
      // The caller's token is not what was refused.
      throw e.getCode() == ErrorCode.UNAUTHENTICATED
          ? new PawlException(
              ErrorCode.UNAVAILABLE,
              "this node cannot connect to its own address: " + e.getMessage())
          : e;
    }
    if (client.getClusterId() != clusterId.getAsLong()) {
      client.close();
      throw new PawlException(
          ErrorCode.CLUSTER_MISMATCH,
          "this node's address %s reaches a node of cluster %016x, which is not its own"
              .formatted(options.addresses().getFirst(), client.getClusterId()));
    }
    return new Connected(
        client,
        client.createProducer(
            ProducerOptions.DEFAULT
                .withDeliveryTimeout(REQUEST_TIMEOUT)
                .withBufferBytes(bufferBytes)),
        client.createWatcher());
  }
}
