package dev.pawl.server.http;

import dev.pawl.control.catalog.Secrets;
import dev.pawl.protocol.node.Pool;
import dev.pawl.sandbox.tier.TieredRuntime;
import dev.pawl.server.config.Address;
import dev.pawl.server.config.CertificateValidity;
import dev.pawl.server.config.NodeConfig;
import dev.pawl.server.config.Pools;
import dev.pawl.server.core.Node;
import dev.pawl.server.heap.Account;
import dev.pawl.server.http.connection.ConnectionTable;
import dev.pawl.server.http.connection.HttpConnection;
import dev.pawl.server.http.connection.LimitedHeadersFactory;
import dev.pawl.server.http.metrics.Metrics;
import dev.pawl.server.http.metrics.ReplicaSampler;
import dev.pawl.server.transport.Sockets;
import dev.pawl.storage.node.NodeStorage;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A node's HTTP port. Each connection is served by a virtual thread, so handlers may block and the
 * network threads never do. A port without connections has no thread.
 */
public final class HttpServer {
  /** Holds a cursor of the largest cluster. */
  private static final int MAX_HEADER_BYTES = 64 << 10;

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

  private final Api api;
  private final ConnectionTable connections;
  private final Pool bodyBytes;

  /** {@code loops} are the executors of the node's loops, by index. */
  public HttpServer(
      NodeConfig config,
      Node node,
      List<? extends Executor> loops,
      NodeStorage storage,
      Pools pools,
      Account heap,
      @Nullable TieredRuntime nativeTier,
      @Nullable CertificateValidity certificate) {
    connections = new ConnectionTable(pools);
    bodyBytes = pools.httpBodies();
    ReplicaSampler sampler = new ReplicaSampler(node, loops);
    api =
        new Api(
            node,
            new GatewayClient(config, node::getClusterId, bodyBytes),
            sampler,
            new Metrics(node, loops.size(), sampler, storage, pools, heap, nativeTier, certificate),
            pools);
  }

  /**
   * Returns the token with which the nodes' HTTP ports reach each other as the operator. Unlike
   * {@code operator-token}, it is the same on all nodes even while that is being replaced.
   */
  public static String deriveGatewayToken(String clusterSecret) {
    return Secrets.computeSha256("pawl http gateway\n" + clusterSecret);
  }

  /** Serves {@code address} until {@code sockets} is closed. */
  public void listen(Sockets sockets, Address address) throws IOException {
    sockets.listen(address, this::accept);
  }

  private void accept(Channel channel) {
    HttpConnection connection = new HttpConnection(channel, WRITE_TIMEOUT);
    connections.add(connection);
    connection.setMemoryCheck(sizeBytes -> connections.tryChargeHeads(connection, sizeBytes));
    channel.config().setAutoRead(false);
    HttpDecoderConfig decoderConfig =
        new HttpDecoderConfig()
            .setHeadersFactory(
                new LimitedHeadersFactory(DefaultHttpHeadersFactory.headersFactory()))
            .setTrailersFactory(
                new LimitedHeadersFactory(DefaultHttpHeadersFactory.trailersFactory()))
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxInitialLineLength(MAX_HEADER_BYTES);
    channel.pipeline().addLast(new HttpServerCodec(decoderConfig), connection);
    Thread.ofVirtual().name("pawl-http").start(() -> serve(connection));
  }

  private void serve(HttpConnection connection) {
    try {
      boolean isReusable = true;
      while (isReusable) {
        try (Exchange exchange = new Exchange(connection, connections, bodyBytes)) {
          api.handle(exchange);
          isReusable = exchange.finishRequest();
        }
      }
    } catch (IOException _) {
      // The client has disconnected or timed out, so no response can be sent.
    } finally {
      connection.closeAfterWrite();
      connections.remove(connection);
    }
  }
}
