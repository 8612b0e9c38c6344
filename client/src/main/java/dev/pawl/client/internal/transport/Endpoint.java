package dev.pawl.client.internal.transport;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A node's address and its current connection, which is opened on demand. Thread-safe. */
final class Endpoint {
  private static final int RECONNECT_INTERVAL_MILLIS = 100;
  private static final int HANDSHAKE_GRACE_MILLIS = 300;

  /** A node may refuse a new token until its copy of the catalog has caught up. */
  private static final int REFUSAL_GRACE_MILLIS = 1000;

  private final IntFunction<Connection> connector;
  private @Nullable Connection connection;
  private @Nullable Failure lastFailure;
  private long openedAtMillis;
  private long firstRefusedAtMillis = Long.MAX_VALUE;

  private int failureCount;

  /** {@code connector} takes the number of attempts that have failed in a row. */
  Endpoint(IntFunction<Connection> connector) {
    this.connector = connector;
  }

  /** Returns the connection if it is ready, and otherwise starts to connect if it is time to. */
  synchronized @Nullable Connection acquireConnection() {
    if (connection != null) {
      if (connection.isReady()) {
        lastFailure = null;
        failureCount = 0;
        firstRefusedAtMillis = Long.MAX_VALUE;
        return connection;
      }
      Failure cause = connection.getCloseCause();
      if (cause == null) {
        return null;
      }
      lastFailure = cause;
      firstRefusedAtMillis =
          Retries.isRetriable(cause.code())
              ? Long.MAX_VALUE
              : Math.min(firstRefusedAtMillis, openedAtMillis);
      if (Threads.getMonotonicMillis() - openedAtMillis < RECONNECT_INTERVAL_MILLIS) {
        return null;
      }
    }
    openedAtMillis = Threads.getMonotonicMillis();
    connection = connector.apply(connection == null ? 0 : ++failureCount);
    return null;
  }

  /** Returns the latest connection in any state, without opening one. */
  synchronized @Nullable Connection peekConnection() {
    return connection;
  }

  /** Returns whether a first handshake began so recently that it is worth waiting for. */
  synchronized boolean isConnecting() {
    return lastFailure == null
        && Threads.getMonotonicMillis() - openedAtMillis < HANDSHAKE_GRACE_MILLIS;
  }

  /** Returns why the last connection ended, unless a later one has been used. */
  synchronized @Nullable Failure findLastFailure() {
    return lastFailure;
  }

  /** Explains why there is no connection. The code is retriable unless the node keeps refusing. */
  synchronized Failure getFailure() {
    if (lastFailure == null) {
      return Failure.of(ErrorCode.UNAVAILABLE, "no node has answered the handshake");
    }
    boolean isFinal = openedAtMillis - REFUSAL_GRACE_MILLIS >= firstRefusedAtMillis;
    return isFinal || Retries.isRetriable(lastFailure.code())
        ? lastFailure
        : Failure.of(ErrorCode.UNAVAILABLE, lastFailure.message());
  }
}
