package dev.pawl.client.internal.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.pawl.protocol.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A client's I/O thread, which serves all of its connections, and the few short-lived threads that
 * resolve host names. Thread-safe.
 */
final class IoLoop {
  private static final int MAX_RESOLVER_THREAD_COUNT = 4;

  private final Selector selector;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final ByteBuffer readBuffer = ByteBuffer.allocate(Transport.READ_BUFFER_BYTES);
  private final AtomicBoolean isAwake = new AtomicBoolean();
  private final ThreadPoolExecutor resolver =
      new ThreadPoolExecutor(
          MAX_RESOLVER_THREAD_COUNT,
          MAX_RESOLVER_THREAD_COUNT,
          1,
          SECONDS,
          new LinkedBlockingQueue<>(),
          task -> Threads.createDaemon("pawl-resolver", task),
          new ThreadPoolExecutor.DiscardPolicy());
  private final LinkQuality linkQuality = new LinkQuality();
  private volatile boolean isStopped;

  private IoLoop(Selector selector) {
    this.selector = selector;
    resolver.allowCoreThreadTimeOut(true);
  }

  static IoLoop start() {
    try {
      IoLoop loop = new IoLoop(Selector.open());
      Threads.startDaemon("pawl-io", loop::run);
      return loop;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open a selector", e);
    }
  }

  LinkQuality getLinkQuality() {
    return linkQuality;
  }

  /** Runs a task on the I/O thread. */
  void execute(Runnable task) {
    tasks.add(task);
    if (!isAwake.getAndSet(true)) {
      selector.wakeup();
    }
  }

  /** Tracks a new connection, and runs the blocking look-up of its host. */
  void add(Connection connection, Runnable resolveHost) {
    connections.add(connection);
    resolver.execute(resolveHost);
  }

  void remove(Connection connection) {
    connections.remove(connection);
  }

  /** For the I/O thread only. */
  SelectionKey register(SocketChannel socket, Connection connection) throws IOException {
    return socket.register(selector, SelectionKey.OP_CONNECT, connection);
  }

  /** Closes every connection, and ends the threads. */
  void stop() {
    isStopped = true;
    selector.wakeup();
  }

  private void run() {
    long nextCheckMillis = 0;
    try (selector) {
      try {
        while (!isStopped) {
          runTurn(Math.max(1, nextCheckMillis - Threads.getMonotonicMillis()));
          long nowMillis = Threads.getMonotonicMillis();
          if (nowMillis >= nextCheckMillis) {
            nextCheckMillis = nowMillis + Connection.LIVENESS_CHECK_INTERVAL_MILLIS;
            connections.forEach(Connection::checkLiveness);
          }
        }
      } finally {
        resolver.shutdownNow();
        for (Connection connection : List.copyOf(connections)) {
          connection.close(ErrorCode.UNAVAILABLE, "the client is closed");
          connection.release();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("the client's selector failed", e);
    }
  }

  private void runTurn(long timeoutMillis) throws IOException {
    isAwake.set(false);
    if (tasks.isEmpty()) {
      selector.select(this::onSelected, timeoutMillis);
    } else {
      selector.selectNow(this::onSelected);
    }
    isAwake.set(true);
    // Tasks that arrive meanwhile wait for the next turn, so that they cannot starve reads.
    for (int count = tasks.size(); count > 0; count--) {
      tasks.remove().run();
    }
  }

  private void onSelected(SelectionKey key) {
    isAwake.set(true);
    ((Connection) requireNonNull(key.attachment())).onSelected(readBuffer.clear());
  }
}
