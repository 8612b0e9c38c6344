package dev.pawl.server.http;

import dev.pawl.client.ClientOptions;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.ProducerOptions;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The client and the producer of one token, each created on first use. Thread-safe. */
final class TokenClient implements AutoCloseable {
  private static final long PRODUCER_BUFFER_BYTES = 4L * Exchange.MAX_BODY_BYTES;

  private final ClientOptions options;
  private final LongSupplier clusterId;
  private @Nullable PawlClient client;
  private @Nullable Producer producer;

  /** {@code clusterId} supplies the cluster of the node that has authenticated the token. */
  TokenClient(ClientOptions options, LongSupplier clusterId) {
    this.options = options;
    this.clusterId = clusterId;
  }

  synchronized PawlClient getClient() {
    if (client == null) {
      PawlClient connected = PawlClient.connect(options);
      if (connected.getClusterId() != clusterId.getAsLong()) {
        connected.close();
        throw new PawlException(
            ErrorCode.CLUSTER_MISMATCH,
            "this node's address %s reaches a node of cluster %016x, which is not its own"
                .formatted(options.addresses().getFirst(), connected.getClusterId()));
      }
      client = connected;
    }
    return client;
  }

  synchronized Producer getProducer() {
    if (producer == null) {
      producer =
          getClient()
              .createProducer(
                  ProducerOptions.DEFAULT
                      .withDeliveryTimeout(options.timeout())
                      .withBufferBytes(PRODUCER_BUFFER_BYTES));
    }
    return producer;
  }

  /**
   * Looks up the stream that the request's path names. The id is never cached, because a partition
   * may still accept a removed stream's id after another stream has taken its name.
   */
  int findStreamId(Exchange exchange) {
    return getClient()
        .findStream(exchange.getPathParameter("tenant"), exchange.getPathParameter("stream"))
        .id();
  }

  /** Also drops the buffers, because the cache's expiry task may still refer to this object. */
  @Override
  public synchronized void close() {
    if (producer != null) {
      producer.abort();
      producer = null;
    }
    if (client != null) {
      client.close();
      client = null;
    }
  }
}
