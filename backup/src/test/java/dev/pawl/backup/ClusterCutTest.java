package dev.pawl.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.backup.repository.ObjectStore;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogRequest.ExportCatalog;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.CutHolder;
import dev.pawl.protocol.PartitionRequest.GetHistoryEpoch;
import dev.pawl.protocol.PartitionRequest.HistoryEpoch;
import dev.pawl.protocol.PartitionRequest.Pause;
import dev.pawl.protocol.PartitionRequest.PauseForwarding;
import dev.pawl.protocol.PartitionRequest.ResumeForwarding;
import dev.pawl.protocol.PartitionRequest.TakeCut;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Request.Done;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long partition 1 forwards nothing because of partition 2, in simulated seconds. */
class ClusterCutTest {
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);
  private static final int CALL_TIMEOUT_SECONDS = 30;

  private final FakeCluster cluster = new FakeCluster();

  @Test
  void partitionThatIsDownPausesNoOther(@TempDir Path directory) {
    cluster.isDown = true;
    Backups backups = new Backups(ObjectStore.open(directory.toString()));

    assertThatThrownBy(() -> backups.createBackup(cluster, false))
        .hasMessageContaining("no backup was made");

    assertThat(cluster.pausedSeconds).isZero();
  }

  @ParameterizedTest
  @ValueSource(classes = {PauseForwarding.class, TakeCut.class})
  void partitionThatFailsDuringTheCutPausesOthersForTwoTimeouts(Class<?> lastRequestType) {
    cluster.lastRequestType = lastRequestType;

    assertThatThrownBy(() -> ClusterCut.take(cluster, 1, PING_TIMEOUT))
        .isInstanceOf(PawlException.class);

    assertThat(cluster.pausedSeconds).isEqualTo(2 * PING_TIMEOUT.toSeconds());
  }

  @Test
  void slowFlushOfAResponsivePartitionCompletesTheCut() {
    cluster.flushSeconds = 20;

    try (ClusterCut cut = ClusterCut.take(cluster, 1, PING_TIMEOUT)) {
      assertThat(cut.listPartitions()).containsExactly(1, 2);
    }
  }

  private static final class FakeCluster implements ClusterAccess {
    private final List<LongConsumer> tickListeners = new ArrayList<>();
    private long nowSeconds;
    private boolean isPaused;
    long pausedSeconds;
    long flushSeconds;
    boolean isDown;
    Class<?> lastRequestType = Void.class;

    @Override
    @SuppressWarnings("unchecked")
    public <R extends Record> CompletableFuture<R> call(int groupId, Request<R> request) {
      CompletableFuture<R> result = new CompletableFuture<>();
      isDown |= groupId == 2 && lastRequestType.isInstance(request);
      if (groupId == 1) {
        isPaused =
            request instanceof PauseForwarding
                || (isPaused && !(request instanceof ResumeForwarding));
      }
      if (groupId == 2 && isDown) {
        schedule(
            CALL_TIMEOUT_SECONDS,
            () -> result.completeExceptionally(new PawlException(ErrorCode.UNAVAILABLE, "down")));
      } else if (request instanceof TakeCut && flushSeconds > 0) {
        schedule(flushSeconds, () -> result.complete((R) createReply(request)));
      } else {
        result.complete((R) createReply(request));
      }
      return result;
    }

    private static Record createReply(Request<?> request) {
      return switch (request) {
        case GetHistoryEpoch _ -> new HistoryEpoch(0, 0);
        case PauseForwarding _ -> new Pause(0);
        case TakeCut _ -> new CutHolder(1, 0, 0);
        case ExportCatalog _ ->
            new CatalogBackup(
                new Partitioner(1, 2, 2),
                Quotas.DEFAULT,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                0,
                List.of(),
                null);
        default -> new Done();
      };
    }

    private void schedule(long delaySeconds, Runnable task) {
      long dueSeconds = nowSeconds + delaySeconds;
      tickListeners.add(
          seconds -> {
            if (seconds == dueSeconds) {
              task.run();
            }
          });
    }

    @Override
    public <R extends Record> CompletableFuture<R> callReplica(
        int nodeId, int partition, Request<R> request) {
      return call(partition, request);
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
      while (!future.isDone()) {
        nowSeconds++;
        pausedSeconds += isPaused ? 1 : 0;
        List.copyOf(tickListeners).forEach(listener -> listener.accept(nowSeconds));
      }
      return PawlClient.await(future);
    }

    @Override
    public Runnable repeatTask(Duration interval, Runnable task) {
      long startSeconds = nowSeconds;
      LongConsumer listener =
          seconds -> {
            if ((seconds - startSeconds) % interval.toSeconds() == 0) {
              task.run();
            }
          };
      tickListeners.add(listener);
      return () -> tickListeners.remove(listener);
    }

    @Override
    public int getPartitionCount() {
      return 2;
    }

    @Override
    public long getEpochMillis() {
      return 1_000 * nowSeconds;
    }
  }
}
