package dev.pawl.client;

import dev.pawl.client.internal.transport.Threads;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.wire.WireWriter;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** The sockets of one scripted node, which passes each frame to its {@link FakeCluster}. */
public final class FakeNode {
  /** A client's connection. */
  final class Session {
    private final Socket socket;
    private final BlockingQueue<Byte> unsentBytes = new LinkedBlockingQueue<>();

    Session(Socket socket) {
      this.socket = socket;
    }

    synchronized void send(byte[] frame) {
      WireWriter writer = new WireWriter().writeInt(frame.length).writeRaw(frame, 0, frame.length);
      try {
        if (segmentBytes == 0) {
          socket.getOutputStream().write(writer.getArray(), 0, writer.getSize());
        } else {
          for (byte value : writer.toByteArray()) {
            unsentBytes.add(value);
          }
        }
      } catch (IOException e) {
        close();
      }
    }

    private void writeSegments() {
      try {
        while (!socket.isClosed()) {
          WireWriter segment = new WireWriter();
          while (segment.getSize() < segmentBytes && !unsentBytes.isEmpty()) {
            segment.writeByte(unsentBytes.remove());
          }
          socket.getOutputStream().write(segment.toByteArray());
          Thread.sleep(10);
        }
      } catch (IOException | InterruptedException e) {
        close();
      }
    }

    void close() {
      closeSocket(socket);
    }
  }

  final int id;
  final AtomicInteger acceptedCount = new AtomicInteger();
  volatile boolean isPaused;

  /** Whether it answers only handshakes and pings, as a node whose loops are blocked does. */
  volatile boolean isBlocked;

  private volatile int segmentBytes;
  private final FakeCluster cluster;
  private final ServerSocket listener;
  private final List<Session> sessions = new CopyOnWriteArrayList<>();

  FakeNode(int id, FakeCluster cluster, ServerSocket listener) {
    this.id = id;
    this.cluster = cluster;
    this.listener = listener;
    Threads.startDaemon("fake-accept-" + id, this::acceptConnections);
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  void kill() {
    closeSocket(listener);
    isPaused = false;
    closeSessions();
  }

  /** Makes the open sessions write {@code byteCount} bytes every 10 ms. */
  void limitRate(int byteCount) {
    segmentBytes = byteCount;
    sessions.forEach(session -> Threads.startDaemon("fake-writer-" + id, session::writeSegments));
  }

  public void closeSessions() {
    sessions.forEach(Session::close);
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        socket.setTcpNoDelay(true);
        acceptedCount.incrementAndGet();
        Session session = new Session(socket);
        sessions.add(session);
        Threads.startDaemon("fake-session-" + id, () -> serve(session));
      }
    } catch (IOException e) {
      kill();
    }
  }

  private void serve(Session session) {
    try {
      DataInputStream input =
          new DataInputStream(new BufferedInputStream(session.socket.getInputStream()));
      while (!session.socket.isClosed()) {
        byte[] frame = new byte[Integer.reverseBytes(input.readInt())];
        input.readFully(frame);
        while (isPaused) {
          Thread.sleep(5);
        }
        if (!isBlocked || Frames.getRequestId(frame) == 0) {
          cluster.handleFrame(id, session, frame);
        }
      }
    } catch (IOException | InterruptedException e) {
      session.close();
    }
  }

  private static void closeSocket(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
