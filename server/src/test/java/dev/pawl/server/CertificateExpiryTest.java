package dev.pawl.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.time.Clock;
import dev.pawl.server.config.Address;
import dev.pawl.server.config.CertificateValidity;
import dev.pawl.server.config.ClusterDirectory;
import dev.pawl.server.config.ClusterDirectory.NewNode;
import dev.pawl.server.config.NodeConfig;
import dev.pawl.server.local.ClusterOperator;
import dev.pawl.server.local.Polling;
import dev.pawl.server.local.Ports;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateExpiryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void nodeBeginsHandoverAndReportsItAtExpiry(@TempDir Path root) throws Exception {
    ClusterDirectory directory = new ClusterDirectory(root);
    NewNode node = new NewNode(new Address("127.0.0.1", Ports.findFreeRange(1)), "", "data");
    Map<String, String> settings = Map.of("core-count", "1", "memory-mib", "256", "log-mib", "16");
    NodeConfig config = directory.addNodes(List.of(node), true, settings).getFirst();
    AtomicLong epochMillis =
        new AtomicLong(CertificateValidity.read(config.tls()).end().toEpochMilli());
    Clock clock =
        new Clock() {
          @Override
          public long getMonotonicNanos() {
            return System.nanoTime();
          }

          @Override
          public long getEpochMillis() {
            return epochMillis.get();
          }
        };
    CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    try (NodeServer server = new NodeServer(config, clock, fatalError::complete)) {
      server.start();
      ClusterOperator operator = new ClusterOperator(directory.readCredentials());
      operator.initialize(1);
      assertThat(operator.waitUntilReady(TIMEOUT, () -> {}).problems())
          .noneMatch(CertificateExpiryTest::reportsExpiry);

      epochMillis.incrementAndGet();

      Polling.waitUntil(
          TIMEOUT,
          () ->
              operator.getStatus().problems().stream()
                  .anyMatch(CertificateExpiryTest::reportsExpiry));
      assertThat(operator.getStatus().problems()).anyMatch(CertificateExpiryTest::reportsExpiry);
    }
    assertThat(fatalError).isNotDone();
  }

  private static boolean reportsExpiry(String problem) {
    return problem.contains("certificate has expired");
  }
}
