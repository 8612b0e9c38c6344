package dev.pawl.connectors.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.backup.Backups;
import dev.pawl.backup.ClusterAccess;
import dev.pawl.backup.repository.ObjectStore;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.protocol.CatalogRequest.AddPartitions;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.GetHistoryEpoch;
import dev.pawl.protocol.PartitionRequest.HistoryEpoch;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(180)
class SourceOpenerTest {
  private static final String MODULE =
      "(module (memory (export \"memory\") 1) (func (export \"on_message\")))";

  @Test
  void historyIdOfEveryStreamIsTheClustersAfterARestore(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.startTemporary(
                LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(2));
        PawlClient client = cluster.connect();
        Producer producer = client.createProducer()) {
      int originalId = createNarrowStream(client, "original");
      createNarrowStream(client, "filler");
      client.call(Routing.CATALOG_GROUP, new AddPartitions(4)).join();
      int removedId = createNarrowStream(client, "restored");
      SourceContext context =
          new SourceContext(client, producer, null, null, null, new Semaphore(1), new HashMap<>());
      SourceOpener restoredOpener = new SourceOpener(context, "restored");
      SourceOpener originalOpener = new SourceOpener(context, "original");
      assertThat(fetchHistoryId(restoredOpener, removedId)).isZero();
      assertThat(fetchHistoryId(originalOpener, originalId)).isZero();

      Backups backups = new Backups(ObjectStore.open(directory.toString()));
      String backupId = backups.createBackup(ClusterAccess.of(client), false).id();
      client.getAdmin().removeTenant("restored", /* discardsUnread= */ true);
      backups.restoreBackup(ClusterAccess.of(client), backupId, "restored");

      int restoredId = client.findStream("restored", "events").id();
      assertThat(client.listPartitions(restoredId)).allMatch(partition -> partition > 2);
      long expectedId =
          client.callPartitions(new GetHistoryEpoch()).join().stream()
              .mapToLong(HistoryEpoch::epoch)
              .sum();
      assertThat(expectedId).isPositive();
      assertThat(fetchHistoryId(restoredOpener, restoredId)).isEqualTo(expectedId);
      assertThat(fetchHistoryId(originalOpener, originalId)).isEqualTo(expectedId);
    }
  }

  private static int createNarrowStream(PawlClient client, String tenant) throws Exception {
    byte[] wasm = WatCompiler.compile(MODULE);
    client.getAdmin().createTenant(tenant);
    client
        .getAdmin()
        .deployVersion(new DeployModule(tenant, "events", "m", wasm, false).withSliceCount(1));
    return client.findStream(tenant, "events").id();
  }

  /** Retries as a {@link StreamSender} does. */
  private static long fetchHistoryId(SourceOpener opener, int streamId)
      throws InterruptedException {
    while (true) {
      var opened = opener.tryOpen(streamId, /* isAfterFailure= */ false);
      try {
        if (opened != null) {
          return opener.computeHistoryId(PawlClient.await(opened));
        }
      } catch (PawlException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
      }
      Thread.sleep(1);
    }
  }
}
