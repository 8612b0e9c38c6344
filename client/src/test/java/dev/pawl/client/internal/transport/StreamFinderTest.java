package dev.pawl.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StreamFinderTest extends FakeClusterTestBase {
  private ClusterClient finderClient;

  @BeforeEach
  void connectFinderClient() {
    finderClient = ClusterClient.connect(cluster.getOptions(), Duration.ofSeconds(30));
  }

  @AfterEach
  void closeFinderClient() {
    finderClient.close();
  }

  /** The reads stand for a partition that has not learned of a removal, and still answers. */
  @Test
  void readReturnsNothingOfAStreamThatTheCatalogHasRemovedOrReplaced() {
    finderClient.findStream("tenant", "stream");

    cluster.lookupScript = request -> FakeCluster.createStream(2);
    int readId = finderClient.readStream("tenant", "stream", streamId -> streamId);
    assertThat(readId).isEqualTo(2);

    cluster.lookupScript =
        request -> {
          throw new PawlException(ErrorCode.NOT_FOUND, "there is no such stream");
        };
    assertThatThrownBy(() -> finderClient.readStream("tenant", "stream", streamId -> streamId))
        .hasMessageContaining("no such stream");
  }

  @Test
  void refusedReadOfAReplacedStreamIsRepeated() {
    finderClient.findStream("tenant", "stream");
    cluster.lookupScript = request -> FakeCluster.createStream(2);
    List<Integer> readIds = new ArrayList<>();
    IntFunction<Integer> read =
        streamId -> {
          readIds.add(streamId);
          if (streamId == 1) {
            throw new PawlException(ErrorCode.NOT_FOUND, "there is no stream with id 1");
          }
          return streamId;
        };

    assertThat(finderClient.readStream("tenant", "stream", read)).isEqualTo(2);
    assertThat(finderClient.readStream("tenant", "stream", read)).isEqualTo(2);

    assertThat(readIds).containsExactly(1, 2, 2);
  }

  @Test
  void callersShareOnlyALookupThatStartsAfterThem() {
    StreamLookups lookups = new StreamLookups();
    StreamLookups.Name name = new StreamLookups.Name(null, "tenant", "stream");
    List<CompletableFuture<StreamDefinition>> started = new ArrayList<>();
    Supplier<CompletableFuture<StreamDefinition>> lookup =
        () -> {
          started.add(new CompletableFuture<>());
          return started.get(started.size() - 1);
        };

    var results = Stream.generate(() -> lookups.shareLookup(name, lookup)).limit(3).toList();
    started.get(0).complete(FakeCluster.createStream(1));
    started.get(1).complete(FakeCluster.createStream(2));

    assertThat(results).map(result -> result.join().id()).containsExactly(1, 2, 2);
    assertThat(started).hasSize(2);
    assertThat(lookups.shareLookup(name, lookup)).isNotDone();
    assertThat(started).hasSize(3);
  }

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
  void nameResolvesWhileEveryPartitionAnswersSlowly() {
    cluster.lookupScript =
        request -> {
          if (request instanceof DescribeStream) {
            throw new PawlException(ErrorCode.UNAVAILABLE, "no leader");
          }
          return FakeCluster.createStream(1);
        };
    cluster.script =
        request -> {
          LockSupport.parkNanos(Duration.ofMillis(800).toNanos());
          return new CheckedStream(FakeCluster.createStream(1));
        };

    assertThat(finderClient.findStream("tenant", "stream").id()).isEqualTo(1);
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
