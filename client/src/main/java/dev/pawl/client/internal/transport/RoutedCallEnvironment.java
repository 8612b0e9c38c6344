package dev.pawl.client.internal.transport;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs a call on a client's connections and threads, and tells the router what its attempts show.
 */
public record RoutedCallEnvironment(
    Router router,
    Scheduler scheduler,
    int groupId,
    Supplier<Router.Route> routeSupplier,
    @Nullable DelegatedToken delegation,
    long overdueMillis)
    implements CallEnvironment {
  @Override
  public Link selectLink() {
    Router.Route route = routeSupplier.get();
    return (frameType, body, handler) -> send(route, frameType, body, handler);
  }

  @Override
  public Runnable schedule(Runnable task, long delayMillis) {
    Future<?> timer = scheduler.schedule(task, delayMillis);
    return () -> timer.cancel(false);
  }

  @Override
  public void executeCallback(Runnable task) {
    scheduler.executeCallback(task);
  }

  @Override
  public RandomGenerator getRandom() {
    return ThreadLocalRandom.current();
  }

  @Override
  public boolean isTransferSlow() {
    return router.getLinkQuality().isTransferSlow();
  }

  private @Nullable Failure send(
      Router.Route route, int frameType, WireWriter body, AnswerHandler handler) {
    Connection connection = route.connection();
    Set<String> tokenIds = delegation == null ? Set.of() : Set.of(delegation.getTokenId());
    if (delegation != null && delegation.isRevoked()) {
      return Retries.REVOKED;
    } else if (connection == null) {
      return route.failure();
    } else if (!connection.enqueue(
        frameType, groupId, tokenIds, body, adapt(route.nodeId(), handler))) {
      return Failure.of(ErrorCode.UNAVAILABLE, "the connection closed");
    }
    connection.flush();
    return null;
  }

  private Connection.Handler adapt(int nodeId, AnswerHandler handler) {
    return new Connection.Handler() {
      @Override
      public boolean onFrame(byte[] frame) {
        if (Frames.getType(frame) == Frames.FAILURE) {
          onFailure(Frames.decodeFailure(frame));
        } else {
          handler.onReply(frame);
        }
        return true;
      }

      @Override
      public void onClose(Failure cause) {
        onFailure(Failure.of(ErrorCode.OUTCOME_UNKNOWN, cause.message()));
      }

      @Override
      public long getOverdueMillis() {
        return overdueMillis;
      }

      private void onFailure(Failure failure) {
        if (groupId != Frames.NO_GROUP && Retries.isRetriable(failure.code())) {
          router.onFailure(groupId, nodeId, failure);
        }
        router.getStreamCache().onFailure(failure);
        handler.onFailure(router.explainFailure(failure));
      }
    };
  }
}
