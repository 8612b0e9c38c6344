package dev.pawl.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** A proxy with the delay and the rate of one slow link, which all its connections share. */
final class SlowLink implements AutoCloseable {
  private static final int SEGMENT_BYTES = 4 << 10;

  private record Segment(byte[] bytes, long dueNanos) {}

  /** One direction of the link. */
  private final class Direction {
    private long freeAtNanos = System.nanoTime();

    synchronized long reserveTime(int byteCount) {
      freeAtNanos =
          Math.max(freeAtNanos, System.nanoTime()) + byteCount * 1_000_000_000L / bytesPerSecond;
      return freeAtNanos;
    }
  }

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final Direction upload = new Direction();
  private final Direction download = new Direction();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private volatile long bytesPerSecond = 1L << 30;
  private volatile Duration roundTrip = Duration.ZERO;

  SlowLink(int targetPort) throws IOException {
    startThread(
        () -> {
          while (true) {
            Socket client = listener.accept();
            connectionCount.incrementAndGet();
            try {
              Socket node = new Socket(InetAddress.getLoopbackAddress(), targetPort);
              forward(client, node, upload);
              forward(node, client, download);
            } catch (IOException _) {
              client.close();
            }
          }
        });
  }

  int getPort() {
    return listener.getLocalPort();
  }

  int getConnectionCount() {
    return connectionCount.get();
  }

  void setConditions(long bytesPerSecond, Duration roundTrip) {
    this.bytesPerSecond = bytesPerSecond;
    this.roundTrip = roundTrip;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void forward(Socket source, Socket target, Direction direction) {
    BlockingQueue<Segment> inFlight = new LinkedBlockingQueue<>();
    startThread(
        () -> {
          byte[] buffer = new byte[SEGMENT_BYTES];
          try {
            for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
              sleepUntil(direction.reserveTime(count));
              inFlight.add(
                  new Segment(
                      Arrays.copyOf(buffer, count), System.nanoTime() + roundTrip.toNanos() / 2));
            }
          } finally {
            inFlight.add(new Segment(new byte[0], 0));
          }
          return null;
        });
    startThread(
        () -> {
          try (target) {
            target.setTcpNoDelay(true);
            for (Segment next = inFlight.take(); next.bytes().length > 0; next = inFlight.take()) {
              sleepUntil(next.dueNanos());
              target.getOutputStream().write(next.bytes());
            }
          }
          return null;
        });
  }

  private static void sleepUntil(long timeNanos) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(timeNanos - System.nanoTime()));
  }

  /** A closed socket ends the task with an exception. */
  private static void startThread(Callable<?> task) {
    Thread.ofPlatform().daemon().start(new FutureTask<>(task));
  }
}
