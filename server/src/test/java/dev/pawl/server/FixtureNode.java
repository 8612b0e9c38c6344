package dev.pawl.server;

import dev.pawl.client.ClientOptions;
import dev.pawl.client.PawlClient;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.protocol.time.Clock;
import dev.pawl.server.config.NodeConfig;
import dev.pawl.server.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A one-node cluster in this process, on free ports, whose wall clock the caller sets. */
final class FixtureNode implements AutoCloseable {
  static final String OPERATOR_TOKEN = "operator-token-of-the-fixture";

  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private final NodeServer server;
  private final AddressProxy proxy;
  private volatile long epochMillis = FormatFixture.CREATED_AT_MILLIS;

  /** Starts the node whose data is in {@code directory}. */
  FixtureNode(Path directory) throws IOException {
    int port = Ports.findFreeRange(2);
    String settings =
        """
        node-id=1
        address=%s
        bind-address=127.0.0.1:%d
        data-directory=.
        cluster-secret=cluster-secret-of-the-fixture
        operator-token=%s
        core-count=1
        loop-count=2
        memory-mib=256
        log-mib=16
        """
            .formatted(AddressProxy.ADVERTISED_ADDRESS, port, OPERATOR_TOKEN);
    NodeConfig config =
        NodeConfig.read(Files.writeString(directory.resolve("node.properties"), settings));
    Clock clock =
        new Clock() {
          @Override
          public long getMonotonicNanos() {
            return System.nanoTime();
          }

          @Override
          public long getEpochMillis() {
            return epochMillis;
          }
        };
    server = new NodeServer(config, clock, fatalError::complete);
    server.start();
    proxy = new AddressProxy(port + 1, port);
  }

  ClientOptions getClientOptions(String token) {
    return ClientOptions.of(List.of(proxy.getAddress()), token).withTimeout(Duration.ofMinutes(2));
  }

  PawlClient connect(String token) {
    return PawlClient.connect(getClientOptions(token));
  }

  Catalog getCatalog() {
    return server.getCatalog();
  }

  void setEpochMillis(long epochMillis) {
    this.epochMillis = epochMillis;
  }

  Throwable awaitFatalError() throws Exception {
    return fatalError.get();
  }

  @Override
  public void close() throws IOException {
    proxy.close();
    server.close();
  }
}
