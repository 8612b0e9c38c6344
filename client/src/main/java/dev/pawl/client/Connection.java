package dev.pawl.client;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Frames;
import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.NodeRequest.Hello;
import dev.pawl.protocol.NodeRequest.Ping;
import dev.pawl.protocol.NodeRequest.Welcome;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.WireWriter;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * One authenticated socket to a node, with a reader thread and a writer thread. Thread-safe, and no
 * method blocks on the network. A closed connection is never reopened.
 */
final class Connection {
  /** Receives the answers to one request, usually on the reader thread. It must not block. */
  interface Handler {
    /** Handles a frame, and returns whether it was the request's last. */
    boolean onFrame(byte[] frame);

    /** Reports that no more frames will arrive. The node may have received the request. */
    void onClose(Failure cause);
  }

  static final int LIVENESS_CHECK_INTERVAL_MILLIS = 100;

  private static final int SILENT_CHECKS_BEFORE_PING = 2;
  private static final int SILENT_CHECKS_BEFORE_CLOSE = 9;
  private static final int MAX_REPLY_BYTES = 256 << 20;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_RETAINED_BUFFER_BYTES = 8 << 20;

  /** The id of the handshake and of pings, which have no handler. */
  private static final long UNTRACKED_REQUEST_ID = 0;

  private final String address;
  private final Socket socket = new Socket();
  private final Map<Long, Handler> handlersByRequestId = new ConcurrentHashMap<>();

  private WireWriter outbound = new WireWriter(BUFFER_BYTES);
  private long lastRequestId = UNTRACKED_REQUEST_ID;
  private int silentCheckCount;

  private volatile boolean hasReceived;
  private volatile long clockOffsetMillis;
  private volatile @Nullable Welcome welcome;
  private volatile @Nullable Failure closeCause;

  private Connection(String address) {
    this.address = address;
  }

  /** Starts to connect. {@code onReady} runs on the reader thread after the handshake. */
  static Connection open(String address, String token, Dialer dialer, Runnable onReady) {
    Connection connection = new Connection(address);
    Threads.startDaemon("pawl-read-" + address, () -> connection.runReader(dialer, token, onReady));
    return connection;
  }

  boolean isReady() {
    return welcome != null && closeCause == null;
  }

  /** Returns the node's reply to the handshake, or null if there has been none. */
  @Nullable Welcome getWelcome() {
    return welcome;
  }

  @Nullable Failure getCloseCause() {
    return closeCause;
  }

  /** Returns the node's wall-clock time minus {@link Threads#getMonotonicMillis}. */
  long getClockOffsetMillis() {
    return clockOffsetMillis;
  }

  /** Queues a copy of a request. Returns false, with no effect, if the connection is closed. */
  synchronized boolean send(int type, int groupId, WireWriter body, Handler handler) {
    if (closeCause != null) {
      return false;
    }
    handlersByRequestId.put(++lastRequestId, handler);
    outbound.writeInt(Frames.HEADER_BYTES + body.getSize());
    Frames.writeHeader(outbound, type, lastRequestId, groupId)
        .writeRaw(body.getArray(), 0, body.getSize());
    notifyAll();
    return true;
  }

  /**
   * Pings a silent node, and closes the connection if it stays silent. Silence is measured in
   * checks, not in elapsed time, so a pause of this process counts as one check; and any received
   * byte ends it, so a busy node does not have to reach the ping in its queue.
   */
  void checkLiveness() {
    if (!isReady()) {
      return;
    }
    try {
      if (socket.getInputStream().available() > 0 || hasReceived) {
        hasReceived = false;
        silentCheckCount = 0;
      } else if (++silentCheckCount == SILENT_CHECKS_BEFORE_PING) {
        sendPing();
      } else if (silentCheckCount == SILENT_CHECKS_BEFORE_CLOSE) {
        close(ErrorCode.UNAVAILABLE, "no answer to a ping");
      }
    } catch (IOException e) {
      close(ErrorCode.UNAVAILABLE, e.toString());
    }
  }

  void close(ErrorCode code, String reason) {
    Failure cause = Failure.of(code, "node " + address + ": " + reason);
    synchronized (this) {
      if (closeCause != null) {
        return;
      }
      closeCause = cause;
      notifyAll();
    }
    try {
      // Closing the TLS socket instead would wait for a blocked write.
      socket.close();
    } catch (IOException ignored) {
      // The descriptor is released either way, and the reader thread reports the first cause.
    }
  }

  private synchronized void sendPing() {
    writeUntracked(outbound, new Ping());
    notifyAll();
  }

  private static WireWriter writeUntracked(WireWriter writer, NodeRequest<?> request) {
    byte[] frame = Frames.encodeCall(UNTRACKED_REQUEST_ID, Frames.NO_GROUP, request);
    return writer.writeInt(frame.length).writeRaw(frame, 0, frame.length);
  }

  private void runReader(Dialer dialer, String token, Runnable onReady) {
    try {
      Socket channel = dialer.connect(socket, address);
      InputStream input = new BufferedInputStream(channel.getInputStream(), BUFFER_BYTES);
      OutputStream output = channel.getOutputStream();
      authenticate(input, output, token);
      socket.setSoTimeout(0);
      Threads.startDaemon("pawl-write-" + address, () -> runWriter(output));
      onReady.run();
      while (true) {
        dispatchFrame(readFrame(input));
      }
    } catch (PawlException e) {
      close(e.getCode(), String.valueOf(e.getMessage()));
    } catch (SSLHandshakeException e) {
      boolean isUntrusted = e.getCause() instanceof CertificateException;
      close(isUntrusted ? ErrorCode.UNAUTHENTICATED : ErrorCode.UNAVAILABLE, e.toString());
    } catch (IOException | RuntimeException e) {
      close(ErrorCode.UNAVAILABLE, e.getMessage() == null ? e.toString() : e.getMessage());
    } finally {
      close(ErrorCode.UNAVAILABLE, "the reader thread failed");
      Failure cause = requireNonNull(closeCause);
      handlersByRequestId.values().forEach(handler -> handler.onClose(cause));
      handlersByRequestId.clear();
    }
  }

  private void authenticate(InputStream input, OutputStream output, String token)
      throws IOException {
    Hello hello = new Hello(Frames.PROTOCOL_VERSION, token);
    output.write(writeUntracked(new WireWriter(), hello).toByteArray());
    byte[] frame = readFrame(input);
    if (Frames.getType(frame) == Frames.FAILURE) {
      throw Frames.decodeFailure(frame).toException();
    }
    Welcome reply = Frames.decodeReply(frame, hello);
    clockOffsetMillis = reply.timeMillis() - Threads.getMonotonicMillis();
    welcome = reply;
  }

  private void dispatchFrame(byte[] frame) {
    Long requestId = Frames.getRequestId(frame);
    Handler handler = handlersByRequestId.get(requestId);
    if (handler != null && handler.onFrame(frame)) {
      handlersByRequestId.remove(requestId);
    }
  }

  private byte[] readFrame(InputStream input) throws IOException {
    int length = Bytes.getInt(readFully(input, Integer.BYTES), 0);
    if (length < Frames.HEADER_BYTES || length > MAX_REPLY_BYTES) {
      throw new IOException("invalid frame length " + length + "; check the port and TLS setting");
    }
    return readFully(input, length);
  }

  private byte[] readFully(InputStream input, int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int offset = 0; offset < length; ) {
      int count = input.read(bytes, offset, length - offset);
      if (count < 0) {
        throw new EOFException("connection closed");
      }
      offset += count;
      hasReceived = true;
    }
    return bytes;
  }

  /** Writes everything that was queued during the previous write with one call. */
  private void runWriter(OutputStream output) {
    WireWriter spare = new WireWriter(BUFFER_BYTES);
    try {
      for (WireWriter frames; (frames = swapOutbound(spare)) != null; ) {
        output.write(frames.getArray(), 0, frames.getSize());
        frames.truncate(0);
        boolean isOversized = frames.getArray().length > MAX_RETAINED_BUFFER_BYTES;
        spare = isOversized ? new WireWriter(BUFFER_BYTES) : frames;
      }
    } catch (IOException | InterruptedException e) {
      close(ErrorCode.UNAVAILABLE, e.toString());
    }
  }

  /** Waits for queued frames and returns them, or null once the connection is closed. */
  private synchronized @Nullable WireWriter swapOutbound(WireWriter replacement)
      throws InterruptedException {
    while (outbound.getSize() == 0 && closeCause == null) {
      wait();
    }
    WireWriter frames = outbound;
    outbound = replacement;
    return closeCause == null ? frames : null;
  }
}
