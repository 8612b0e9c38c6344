package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.ExportCatalog;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupCommandVersionTest {
  @ParameterizedTest
  @CsvSource({"3, 0, true", "4, 0, false", "4, 5, true", "5, 5, true", "6, 5, false", "6, 6, true"})
  void refusesACommandThatWouldDropFields(int clusterVersion, int clientVersion, boolean isServed) {
    TestCluster cluster = new TestCluster(0);
    cluster.maxClusterVersionsByNode.put(1, clusterVersion);
    cluster.start(1);
    cluster.callNode(1, TestCluster.createInit(1, 1));
    cluster.waitUntilHealthy();
    Session session = new Session(clientVersion, new CompletableFuture<>());

    cluster
        .findProcess(1)
        .node
        .onClientFrame(session, Frames.encodeCall(1, Routing.CATALOG_GROUP, new ExportCatalog()));

    assertThat(Frames.getType(cluster.await(session.answer())))
        .isEqualTo(isServed ? Frames.REPLY : Frames.FAILURE);
  }

  private record Session(int maxClusterVersion, CompletableFuture<byte[]> answer)
      implements ClientSession {
    @Override
    public Principal getPrincipal() {
      return Principal.OPERATOR;
    }

    @Override
    public int getMaxClusterVersion() {
      return maxClusterVersion;
    }

    @Override
    public void send(byte[] frame) {
      answer.complete(frame);
    }

    @Override
    public boolean isOpen() {
      return true;
    }
  }
}
