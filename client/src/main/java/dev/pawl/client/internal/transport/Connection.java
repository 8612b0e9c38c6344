package dev.pawl.client.internal.transport;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.NodeRequest.Hello;
import dev.pawl.protocol.NodeRequest.Ping;
import dev.pawl.protocol.NodeRequest.Welcome;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.wire.WireWriter;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * One authenticated socket to a node. Any thread queues frames, and the I/O thread writes all that
 * are queued with one call. No method blocks. A closed connection is never reopened.
 */
public final class Connection {
  /** Receives the answers to one request, on the I/O thread. It must not block. */
  public interface Handler {
    /** Handles a frame, and returns whether it was the request's last. */
    boolean onFrame(byte[] frame);

    /** Reports that no more frames will arrive. The node may have received the request. */
    void onClose(Failure cause);

    /** Returns after how long with no answer another node may have to serve the request. */
    default long getOverdueMillis() {
      return OVERDUE_MILLIS;
    }
  }

  private record OpenRequest(Handler handler, int groupId, long queuedAtMillis) {}

  private interface IoAction {
    void run() throws IOException;
  }

  /** Longer than a failover. */
  public static final long OVERDUE_MILLIS = 1_500;

  public static final long NEVER_OVERDUE = Long.MAX_VALUE;

  static final int LIVENESS_CHECK_INTERVAL_MILLIS = 100;
  private static final int CHECKS_PER_OVERDUE_SCAN = 5;

  private static final int SILENT_CHECKS_BEFORE_PING = 2;
  private static final int SILENT_CHECKS_BEFORE_CLOSE = 9;
  private static final int CHECKS_BEFORE_CONNECT_TIMEOUT = 11;
  private static final int CHECKS_BEFORE_HANDSHAKE_TIMEOUT = 50;

  /** Before the client knows its round trip. */
  private static final int CHECKS_BEFORE_FIRST_CONNECT_TIMEOUT = 40;

  /** Each timeout also allows this many round trips, which cover a retransmission. */
  private static final int ALLOWED_ROUND_TRIPS = 4;

  /** If no read has ended between two frames for this long, the link is the limit. */
  private static final int SLOW_TRANSFER_MILLIS = 500;

  /** Without a pending request, only one in this many checks counts. */
  private static final int IDLE_CHECK_DIVISOR = 50;

  private static final int CONGESTED_BYTES = 2 << 20;
  private static final int MAX_RETAINED_BUFFER_BYTES = 8 << 20;

  /** The id of the handshake, of pings and of heartbeats, which have no handler. */
  private static final long UNTRACKED_REQUEST_ID = 0;

  private final String address;
  private final Hello hello;
  private final IoLoop loop;
  private final Consumer<Welcome> nodeCheck;
  private final ObjIntConsumer<Connection> overdueListener;
  private final Map<Long, OpenRequest> requestsById = new ConcurrentHashMap<>();

  // Guarded by this object's monitor.
  private WireWriter queued = new WireWriter();
  private long lastRequestId = UNTRACKED_REQUEST_ID;
  private boolean isWriteScheduled;

  // Used by the I/O thread only.
  private final FrameAssembler assembler = new FrameAssembler();
  private WireWriter writing = new WireWriter();
  private ByteBuffer unwritten = ByteBuffer.allocate(0);
  private @Nullable SocketChannel socket;
  private @Nullable SelectionKey key;
  private @Nullable Transport transport;
  private int silentCheckCount;
  private int idleCheckCount;
  private int activeCheckCount;
  private long dialedAtMillis;
  private long transferStartMillis;

  /** When a request was queued on an idle connection, until the next answer; otherwise -1. */
  private volatile long firstRequestAtMillis = -1;

  /** Until then, the {@link Router} prefers other nodes for requests that any node can answer. */
  volatile long avoidedUntilMillis;

  private volatile @Nullable Welcome welcome;
  private volatile @Nullable Failure closeCause;

  private Connection(
      String address,
      Hello hello,
      IoLoop loop,
      Consumer<Welcome> nodeCheck,
      ObjIntConsumer<Connection> overdueListener) {
    this.overdueListener = overdueListener;
    this.address = address;
    this.loop = loop;
    this.nodeCheck = nodeCheck;
    this.hello = hello;
    queueUntracked(hello);
  }

  /**
   * Starts to connect. {@code nodeCheck} runs on the I/O thread, and throws to fail the handshake.
   * {@code overdueListener} runs there too, repeatedly for each group id with an overdue request.
   */
  static Connection open(
      String address,
      int failureCount,
      Hello hello,
      Dialer dialer,
      IoLoop loop,
      Consumer<Welcome> nodeCheck,
      ObjIntConsumer<Connection> overdueListener) {
    Connection connection = new Connection(address, hello, loop, nodeCheck, overdueListener);
    loop.add(
        connection,
        () -> connection.runOrClose(() -> connection.resolveHost(dialer, failureCount)));
    return connection;
  }

  public boolean isReady() {
    return welcome != null && closeCause == null;
  }

  @Nullable Failure getCloseCause() {
    return closeCause;
  }

  /** Returns whether the node reads so slowly that a producer should keep its batches. */
  public synchronized boolean isCongested() {
    return queued.getSize() >= CONGESTED_BYTES;
  }

  /**
   * Queues a copy of a request for the next {@link #flush}. Returns false, with no effect, if the
   * connection is closed.
   *
   * @param tokenIds those of the request's {@code Delegation}s
   */
  public synchronized boolean enqueue(
      int type, int groupId, Set<String> tokenIds, WireWriter body, Handler handler) {
    if (closeCause != null) {
      return false;
    }
    if (!tokenIds.isEmpty()) {
      queueFrame(Frames.encodeDelegation(tokenIds));
    }
    long nowMillis = Threads.getMonotonicMillis();
    if (requestsById.isEmpty()) {
      firstRequestAtMillis = nowMillis;
    }
    requestsById.put(++lastRequestId, new OpenRequest(handler, groupId, nowMillis));
    queued.writeInt(Frames.HEADER_BYTES + body.getSize());
    Frames.writeHeader(queued, type, lastRequestId, groupId)
        .writeRaw(body.getArray(), 0, body.getSize());
    return true;
  }

  /** Has the I/O thread write the queued frames. */
  public void flush() {
    synchronized (this) {
      if (isWriteScheduled) {
        return;
      }
      isWriteScheduled = true;
    }
    loop.execute(() -> runOrClose(this::writeFrames));
  }

  void close(ErrorCode code, String reason) {
    synchronized (this) {
      if (closeCause != null) {
        return;
      }
      closeCause = Failure.of(code, "node " + address + ": " + reason);
    }
    loop.execute(this::release);
  }

  /** Frees the socket of a closed connection, and tells the handlers. For the I/O thread only. */
  void release() {
    loop.remove(this);
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException ignored) {
      // The descriptor is released either way, and the handlers get the first cause.
    }
    Failure cause = requireNonNull(closeCause);
    requestsById.values().forEach(request -> request.handler().onClose(cause));
    requestsById.clear();
  }

  /** Ends a group's requests that another node can serve. For the I/O thread only. */
  void abandonRequests(int groupId) {
    Failure cause = Failure.of(ErrorCode.UNAVAILABLE, "node " + address + " does not answer");
    for (Map.Entry<Long, OpenRequest> entry : new TreeMap<>(requestsById).entrySet()) {
      OpenRequest request = entry.getValue();
      if (request.groupId() == groupId && request.handler().getOverdueMillis() != NEVER_OVERDUE) {
        requestsById.remove(entry.getKey());
        request.handler().onClose(cause);
      }
    }
  }

  /** A node answers pings even while its loops are blocked, for example by its disk. */
  private void reportOverdueGroups() {
    long nowMillis =
        Threads.getMonotonicMillis()
            - ALLOWED_ROUND_TRIPS * loop.getLinkQuality().getRoundTripMillis();
    requestsById.values().stream()
        .filter(
            request -> nowMillis - request.queuedAtMillis() > request.handler().getOverdueMillis())
        .map(OpenRequest::groupId)
        .distinct()
        .toList()
        .forEach(groupId -> overdueListener.accept(this, groupId));
  }

  /**
   * Pings a silent node, and closes the connection if it stays silent. Silence is measured in
   * checks, not in elapsed time, so a pause of this process counts as one check. Any received byte
   * ends it, and a node sends heartbeats while it has stopped reading or a frame arrives slowly.
   * For the I/O thread only.
   */
  void checkLiveness() {
    LinkQuality link = loop.getLinkQuality();
    long networkCheckCount =
        ALLOWED_ROUND_TRIPS * link.getRoundTripMillis() / LIVENESS_CHECK_INTERVAL_MILLIS;
    if (socket == null) {
      return;
    } else if (welcome == null) {
      int connectCheckCount =
          link.hasRoundTrip() ? CHECKS_BEFORE_CONNECT_TIMEOUT : CHECKS_BEFORE_FIRST_CONNECT_TIMEOUT;
      boolean isConnected = socket.isConnected();
      if (++silentCheckCount
          >= (isConnected ? CHECKS_BEFORE_HANDSHAKE_TIMEOUT : connectCheckCount)
              + networkCheckCount) {
        close(ErrorCode.UNAVAILABLE, isConnected ? "handshake timed out" : "connect timed out");
      }
    } else if (!requestsById.isEmpty() || ++idleCheckCount % IDLE_CHECK_DIVISOR == 0) {
      if (++activeCheckCount % CHECKS_PER_OVERDUE_SCAN == 0) {
        reportOverdueGroups();
      }
      // The first check after a received byte does not end a whole interval of silence.
      int intervalCount = silentCheckCount++;
      if (intervalCount == SILENT_CHECKS_BEFORE_PING) {
        queueUntracked(new Ping());
        flush();
      } else if (intervalCount >= SILENT_CHECKS_BEFORE_CLOSE + networkCheckCount) {
        close(ErrorCode.UNAVAILABLE, "no answer to a ping");
      }
    }
  }

  /** Does what the socket is ready for. For the I/O thread only. */
  void onSelected(ByteBuffer readBuffer) {
    runOrClose(
        () -> {
          SelectionKey selected = requireNonNull(key);
          if (selected.isConnectable() && !requireNonNull(socket).finishConnect()) {
            return;
          }
          if (selected.isReadable()) {
            readFrames(readBuffer);
          }
          // A read can advance the TLS handshake, which then has something to write.
          writeFrames();
        });
  }

  private synchronized void queueUntracked(NodeRequest<?> request) {
    queueFrame(Frames.encodeCall(UNTRACKED_REQUEST_ID, Frames.NO_GROUP, request));
  }

  private void queueFrame(byte[] frame) {
    queued.writeInt(frame.length).writeRaw(frame, 0, frame.length);
  }

  private void runOrClose(IoAction action) {
    try {
      if (closeCause == null) {
        action.run();
      }
    } catch (PawlException e) {
      close(e.getCode(), String.valueOf(e.getMessage()));
    } catch (SSLHandshakeException e) {
      // Another node may serve the request, and this one will once its certificate is renewed.
      boolean isUntrusted = e.getCause() instanceof CertificateException && !isOutsideValidity(e);
      close(isUntrusted ? ErrorCode.UNAUTHENTICATED : ErrorCode.UNAVAILABLE, e.toString());
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      close(ErrorCode.UNAVAILABLE, e.getMessage() == null ? e.toString() : e.getMessage());
    }
  }

  private static boolean isOutsideValidity(@Nullable Throwable error) {
    return error != null
        && (error instanceof CertificateExpiredException
            || error instanceof CertificateNotYetValidException
            || isOutsideValidity(error.getCause()));
  }

  private void resolveHost(Dialer dialer, int failureCount) throws IOException {
    InetSocketAddress target = Dialer.resolveAddress(address, failureCount);
    loop.execute(() -> runOrClose(() -> connect(dialer, target)));
  }

  private void connect(Dialer dialer, InetSocketAddress target) throws IOException {
    dialedAtMillis = Threads.getMonotonicMillis();
    socket = SocketChannel.open();
    socket.configureBlocking(false);
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    transport = dialer.createTransport(socket, address);
    key = loop.register(socket, this);
    if (socket.connect(target)) {
      writeFrames();
    }
  }

  private void readFrames(ByteBuffer buffer) throws IOException {
    boolean isOpen = requireNonNull(transport).read(buffer);
    silentCheckCount = 0;
    buffer.flip();
    long nowMillis = Threads.getMonotonicMillis();
    if (!assembler.hasPartialFrame()) {
      transferStartMillis = nowMillis;
    } else if (nowMillis - transferStartMillis >= SLOW_TRANSFER_MILLIS) {
      loop.getLinkQuality().recordSlowTransfer(nowMillis);
    }
    for (byte[] frame; (frame = assembler.readFrame(buffer)) != null; ) {
      if (welcome == null) {
        finishHandshake(frame);
      } else {
        dispatchFrame(frame);
      }
    }
    if (!isOpen) {
      throw new EOFException("connection closed");
    }
  }

  private void finishHandshake(byte[] frame) {
    if (Frames.getType(frame) == Frames.FAILURE) {
      throw Frames.decodeFailure(frame).toException();
    }
    Welcome reply = Frames.decodeReply(frame, hello);
    nodeCheck.accept(reply);
    loop.getLinkQuality().recordRoundTrip(Threads.getMonotonicMillis() - dialedAtMillis);
    welcome = reply;
  }

  private void dispatchFrame(byte[] frame) {
    Long requestId = Frames.getRequestId(frame);
    OpenRequest request = requestsById.get(requestId);
    if (request != null && firstRequestAtMillis >= 0) {
      loop.getLinkQuality().recordRoundTrip(Threads.getMonotonicMillis() - firstRequestAtMillis);
      firstRequestAtMillis = -1;
    }
    if (request != null && request.handler().onFrame(frame)) {
      requestsById.remove(requestId);
    }
  }

  /** Continues the previous write, and then writes the frames of any flush since. */
  private void writeFrames() throws IOException {
    Transport output = requireNonNull(transport);
    boolean isBlocked = output.write(unwritten);
    if (!isBlocked && !unwritten.hasRemaining() && takeQueuedFrames()) {
      isBlocked = output.write(unwritten);
    }
    requireNonNull(key).interestOps(SelectionKey.OP_READ | (isBlocked ? SelectionKey.OP_WRITE : 0));
  }

  private synchronized boolean takeQueuedFrames() {
    if (!isWriteScheduled && welcome != null) {
      return false;
    }
    isWriteScheduled = false;
    WireWriter spare =
        writing.getArray().length > MAX_RETAINED_BUFFER_BYTES ? new WireWriter() : writing;
    spare.truncate(0);
    writing = queued;
    queued = spare;
    unwritten = ByteBuffer.wrap(writing.getArray(), 0, writing.getSize());
    return true;
  }
}
