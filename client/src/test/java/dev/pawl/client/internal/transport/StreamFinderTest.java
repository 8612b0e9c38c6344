package dev.pawl.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.FakeCluster;
import dev.pawl.client.FakeClusterTestBase;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.NodeRequest.FindStream;
import dev.pawl.protocol.PartitionRequest.CheckStream;
import dev.pawl.protocol.PartitionRequest.CheckedStream;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.StreamDefinition;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class StreamFinderTest extends FakeClusterTestBase {
  @Test
  void staleCopyDoesNotResolveANameToARemovedStream() {
    AtomicBoolean isCopyRead = new AtomicBoolean();
    cluster.lookupScript =
        request -> {
          if (request instanceof FindStream) {
            isCopyRead.set(true);
            return FakeCluster.createStream(1);
          } else if (!isCopyRead.get()) {
            throw new PawlException(ErrorCode.UNAVAILABLE, "no leader");
          }
          return FakeCluster.createStream(2);
        };
    cluster.script =
        request -> {
          throw new PawlException(ErrorCode.NOT_FOUND, "there is no stream with id 1");
        };

    assertThat(client.findStream("tenant", "stream").id()).isEqualTo(2);
    assertThat(cluster.receivedRequests).contains(new CheckStream(1));
  }

  @Test
  void nameResolvesWhileTheCatalogAndSomePartitionsAreUnavailable() {
    cluster.unreadablePartitions.add(1);
    cluster.unreadablePartitions.add(2);
    cluster.lookupScript =
        request -> {
          if (request instanceof DescribeStream) {
            throw new PawlException(ErrorCode.UNAVAILABLE, "no leader");
          }
          return FakeCluster.createStream(1);
        };
    cluster.script = request -> new Done(); // As release 0.2.0 answers.

    assertThat(client.findStream("tenant", "stream").id()).isEqualTo(1);
  }

  @Test
  void partitionsDefinitionReplacesThatOfAStaleCopy() {
    cluster.lookupScript =
        request -> {
          if (request instanceof DescribeStream) {
            throw new PawlException(ErrorCode.UNAVAILABLE, "no leader");
          }
          return FakeCluster.createStream(1);
        };
    List<ModuleDefinition> modules = List.of(new ModuleDefinition(7, "added", List.of()));
    cluster.script =
        request ->
            new CheckedStream(
                new StreamDefinition(1, 1, "tenant", "stream", false, modules, List.of()));

    assertThat(client.findStream("tenant", "stream").modules()).isEqualTo(modules);
  }
}
