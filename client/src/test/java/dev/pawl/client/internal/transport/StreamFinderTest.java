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
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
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

  @Test
  void readsShareOneLookupUntilTheStreamIsReplaced() {
    AtomicInteger currentId = new AtomicInteger(1);
    AtomicInteger lookupCount = new AtomicInteger();
    cluster.lookupScript =
        request -> {
          lookupCount.incrementAndGet();
          return FakeCluster.createStream(currentId.get());
        };
    IntFunction<Integer> read =
        streamId -> {
          if (streamId != currentId.get()) {
            throw new PawlException(ErrorCode.NOT_FOUND, "there is no stream with id " + streamId);
          }
          return streamId;
        };
    StreamFinder finder = createFinder(() -> 0);

    assertThat(finder.readStream("tenant", "stream", read)).isEqualTo(1);
    assertThat(finder.readStream("tenant", "stream", read)).isEqualTo(1);
    assertThat(lookupCount).hasValue(1);
    currentId.set(2);
    assertThat(finder.readStream("tenant", "stream", read)).isEqualTo(2);
    assertThat(finder.readStream("tenant", "stream", read)).isEqualTo(2);
    assertThat(lookupCount).hasValue(2);
  }

  /** The reads stand for a partition that has missed the removal, and still answers for id 1. */
  @Test
  void idThatExpiresBeforeOrDuringAReadIsLookedUpAgain() {
    AtomicLong nowNanos = new AtomicLong();
    StreamFinder finder = createFinder(nowNanos::get);
    finder.findStream("tenant", "stream");

    cluster.lookupScript = request -> FakeCluster.createStream(2);
    nowNanos.addAndGet(RecentStreamIds.MAX_AGE_NANOS);
    int expiredResult = finder.readStream("tenant", "stream", streamId -> streamId);
    assertThat(expiredResult).isEqualTo(2);

    cluster.lookupScript = request -> FakeCluster.createStream(3);
    IntFunction<Integer> slowRead =
        streamId -> {
          nowNanos.addAndGet(RecentStreamIds.MAX_AGE_NANOS);
          return streamId;
        };
    assertThat(finder.readStream("tenant", "stream", slowRead)).isEqualTo(3);
  }

  @Test
  void readDoesNotReachAStreamThatALookupHasFoundRemoved() {
    StreamFinder finder = createFinder(() -> 0);
    finder.findStream("tenant", "stream");
    cluster.lookupScript =
        request -> {
          throw new PawlException(ErrorCode.NOT_FOUND, "there is no such stream");
        };

    assertThatThrownBy(() -> finder.findStream("tenant", "stream"))
        .hasMessageContaining("no such stream");
    assertThatThrownBy(() -> finder.readStream("tenant", "stream", streamId -> streamId))
        .hasMessageContaining("no such stream");
  }

  private StreamFinder createFinder(LongSupplier clock) {
    return new StreamFinder(finderClient, new RecentStreamIds(clock), Duration.ofSeconds(30));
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

    assertThat(createFinder(() -> 0).findStream("tenant", "stream").id()).isEqualTo(1);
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
