package dev.pawl.server.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.NodeRequest.Ping;
import dev.pawl.protocol.NodeRequest.ReportRefusal;
import dev.pawl.protocol.PartitionRequest.ClaimIdempotencyKey;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.PartitionRequest.OpenMarks;
import dev.pawl.protocol.PartitionRequest.OpenSource;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.values.Incarnation;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.server.config.Pools;
import dev.pawl.server.core.Authentication;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An authenticated client, whose frames, calls and replies are charged to its tenant's share of the
 * node's {@link Pools}. The node stops reading from it while its next frame does not fit or it is
 * behind with its replies, and closes it if its unread replies exceed their bound. Any thread calls
 * the {@link ClientSession} methods.
 */
final class ClientConnection implements ClientSession, Connection.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
  private static final long PING_REQUEST_ID = 0;
  private static final int PING_BYTES = encodePing(PING_REQUEST_ID).length;
  private static final int HEARTBEAT_INTERVAL_MILLIS = 200;
  private static final int POOL_RETRY_MILLIS = 10;

  /** Bounds the decoding of a refused call. */
  private static final int MAX_SENDER_CALL_BYTES = 4 << 10;

  /** What a queued frame costs besides its bytes, so that small frames are bounded too. */
  private static final int FRAME_OVERHEAD_BYTES = 256;

  /** Longer than a call waits for anything. Some calls of a closed connection get no answer. */
  private static final int ABANDONED_CALL_MILLIS = 60_000;

  private static final Failure REVOKED =
      Failure.of(ErrorCode.UNAUTHENTICATED, "the token was revoked");

  private final Transport transport;
  private final Connection connection;
  private final Channel channel;
  private final Authentication authentication;

  /** Those that the handshake has named. */
  private final List<Incarnation> incarnations;

  private final int maxClusterVersion;
  private final FrameQueue replies;
  private final Pools pools;
  private final int tenantId;
  private final OpenCalls calls;

  /** The charge for the frames that no event loop has taken yet. */
  private final AtomicLong queuedFrameBytes = new AtomicLong();

  private final AtomicBoolean isWaitingForLoops = new AtomicBoolean();

  /** A token may revoke itself, so these requests are answered before the connection closes. */
  private final Set<Long> unansweredChangeIds = new HashSet<>();

  private volatile boolean isOpen = true;
  private volatile boolean isRevoked;

  /** From a DELEGATE frame, for the frame that follows it. */
  private @Nullable List<String> delegatedTokenIds;

  private boolean isPaused;
  private boolean isRetryScheduled;
  private int retryCount;

  /** For how long the next frame has waited for room. */
  private long pausedMillis;

  private long arrivingFrameNumber;
  private long nextHeartbeatNanos;
  private long partialFrameBytes;
  private long admittedFrameCount;
  private boolean isFrameCheckScheduled;
  private long unreadReplyBytes;

  ClientConnection(
      Transport transport,
      Connection connection,
      Authentication authentication,
      List<Incarnation> incarnations,
      int maxClusterVersion) {
    this.maxClusterVersion = maxClusterVersion;
    this.incarnations = incarnations;
    this.transport = transport;
    this.connection = connection;
    this.authentication = authentication;
    channel = connection.getChannel();
    replies = new FrameQueue(channel.eventLoop(), this::writeReplies);
    pools = transport.getPools();
    tenantId = authentication.principal().tenantId();
    calls = new OpenCalls(pools);
  }

  @Override
  public Principal getPrincipal() {
    return authentication.principal();
  }

  @Override
  public @Nullable String findTokenId() {
    return authentication.equals(Authentication.OPERATOR) ? null : authentication.tokenId();
  }

  @Override
  public int getMaxClusterVersion() {
    return maxClusterVersion;
  }

  @Override
  public void send(byte[] frame) {
    if (Frames.getType(frame) != Frames.SEND_RESULT) {
      calls.markAnswered(Frames.getRequestId(frame));
    }
    if (Frames.getGroupId(frame) == Routing.CATALOG_GROUP) {
      channel.eventLoop().execute(() -> sendCatalogAnswer(frame));
    } else if (isOpen) {
      replies.addClientFrame(frame);
    }
    if (!isOpen) {
      calls.releaseAnswered();
    }
  }

  @Override
  public void releaseFrame(byte[] frame) {
    pools.frames().release(tenantId, frame.length + FRAME_OVERHEAD_BYTES);
    queuedFrameBytes.addAndGet(-(frame.length + FRAME_OVERHEAD_BYTES));
    if (isWaitingForLoops.get() && isWaitingForLoops.getAndSet(false)) {
      channel.eventLoop().execute(this::resumeReading);
    }
  }

  @Override
  public @Nullable Failure reserveReply(long requestId, long sizeBytes) {
    return calls.reserveReply(requestId, sizeBytes);
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public @Nullable Failure checkToken() {
    return isRevoked ? REVOKED : null;
  }

  /** Any thread may call it. */
  void closeIfRevoked() {
    if (!transport.getHandler().isValid(authentication)) {
      isRevoked = true;
      isOpen = false;
      channel.eventLoop().execute(this::closeIfAnswered);
    }
  }

  /** Any thread may call it. */
  void closeAsOutdated() {
    isOpen = false;
    channel
        .eventLoop()
        .execute(() -> connection.abort("the cluster's version refuses the client's release"));
  }

  String describeClient() {
    String tokenId = findTokenId();
    return "%s with %s"
        .formatted(
            channel.remoteAddress() instanceof InetSocketAddress address
                ? address.getHostString()
                : "an unknown host",
            tokenId == null ? "the operator-token" : "token " + tokenId);
  }

  /** Charges a frame before it is allocated, or pauses the connection. */
  boolean tryAdmitFrame(int length) {
    long costBytes = (long) length + FRAME_OVERHEAD_BYTES;
    long queuedBytes = queuedFrameBytes.get();
    if ((queuedBytes == 0 || queuedBytes + costBytes <= TransportConfig.CLIENT_READ_WINDOW_BYTES)
        && pools.frames().tryAcquire(tenantId, costBytes)) {
      partialFrameBytes = costBytes;
      admittedFrameCount++;
      pausedMillis = 0;
      scheduleFrameCheck();
      return true;
    }
    isPaused = true;
    isWaitingForLoops.set(true);
    updateReading();
    return false;
  }

  private void scheduleFrameCheck() {
    if (!isFrameCheckScheduled) {
      isFrameCheckScheduled = true;
      long frameNumber = admittedFrameCount;
      var _ =
          channel
              .eventLoop()
              .schedule(
                  () -> checkPartialFrame(frameNumber),
                  transport.getConfig().handshakeTimeoutMillis(),
                  MILLISECONDS);
    }
  }

  /** A slow upload is closed only while it may be keeping the frames of others from being read. */
  private void checkPartialFrame(long frameNumber) {
    isFrameCheckScheduled = false;
    Pool pool = pools.frames();
    if (partialFrameBytes == 0) {
      return;
    } else if (frameNumber == admittedFrameCount
        && pool.getUsedAmount() > pool.getCapacity() * 3 / 4) {
      connection.abort(
          "it has not finished a frame of "
              + partialFrameBytes
              + " bytes, while the pool "
              + pool.getName()
              + " is nearly full");
    } else {
      scheduleFrameCheck();
    }
  }

  @Override
  public void onFrame(byte[] frame) {
    if (frame.length < Frames.HEADER_BYTES) {
      throw new MalformedDataException(
          "frame length %d is less than %d".formatted(frame.length, Frames.HEADER_BYTES));
    }
    long requestId = Frames.getRequestId(frame);
    if (frame.length == PING_BYTES && Arrays.equals(frame, encodePing(requestId))) {
      // Answered here, so that a client does not take a busy loop for a dead node.
      sendPingReply(requestId);
    } else if (!incarnations.equals(transport.getHandler().getIncarnations())) {
      connection.abort("the cluster has a new incarnation, which the client must check");
    } else if (Frames.getType(frame) == Frames.DELEGATE) {
      if (!authentication.equals(Authentication.OPERATOR)) {
        throw new MalformedDataException("only operator-token may send a DELEGATE frame");
      }
      delegatedTokenIds = Frames.decodeDelegation(frame);
    } else {
      ClientSession session = takeSession(frame);
      Failure refusal =
          session == null ? DelegatedSession.UNKNOWN_TOKEN : checkRequest(session, frame);
      if (refusal == null) {
        submitFrame(requireNonNull(session), frame);
        return;
      }
      if (session != null && isOpen && isSendersCall(session.getPrincipal(), frame)) {
        transport.getHandler().onSenderRefused(session.getPrincipal());
      }
      calls.markAnswered(requestId);
      replies.addClientFrame(Frames.encodeFailure(requestId, Frames.getGroupId(frame), refusal));
    }
    releasePartialFrame();
  }

  /** Returns whether messages wait for the call in {@code frame}. */
  private static boolean isSendersCall(Principal principal, byte[] frame) {
    if (frame.length > MAX_SENDER_CALL_BYTES) {
      return false;
    }
    try {
      return switch (Frames.decodeRequest(frame, principal).request()) {
        case GetSourceEpoch _, ClaimIdempotencyKey _, OpenSource _, OpenMarks _, ReportRefusal _ ->
            true;
        default -> false;
      };
    } catch (MalformedDataException | PawlException _) {
      return false;
    }
  }

  private @Nullable ClientSession takeSession(byte[] frame) {
    List<String> tokenIds = delegatedTokenIds;
    delegatedTokenIds = null;
    return tokenIds == null
        ? this
        : DelegatedSession.create(this, transport.getHandler(), tokenIds, frame);
  }

  private @Nullable Failure checkRequest(ClientSession session, byte[] frame) {
    if (!isOpen) {
      return REVOKED;
    }
    boolean isCall = Frames.getType(frame) == Frames.CALL || Frames.getType(frame) == Frames.CHANGE;
    return isCall ? calls.openCall(session.getPrincipal().tenantId(), frame) : null;
  }

  private void submitFrame(ClientSession session, byte[] frame) {
    if (Frames.getType(frame) == Frames.CHANGE
        && Frames.getGroupId(frame) == Routing.CATALOG_GROUP) {
      unansweredChangeIds.add(Frames.getRequestId(frame));
    }
    queuedFrameBytes.addAndGet(partialFrameBytes);
    partialFrameBytes = 0;
    transport.getHandler().onClientFrame(session, frame);
  }

  private void releasePartialFrame() {
    pools.frames().release(tenantId, partialFrameBytes);
    partialFrameBytes = 0;
  }

  /** On a slow link, the client's ping waits behind the frame that is arriving. */
  @Override
  public void onBytesRead() {
    if (partialFrameBytes == 0 || !isOpen) {
      return;
    }
    long nowNanos = System.nanoTime();
    boolean isSameFrame = arrivingFrameNumber == admittedFrameCount;
    if (!isSameFrame || nowNanos - nextHeartbeatNanos >= 0) {
      arrivingFrameNumber = admittedFrameCount;
      nextHeartbeatNanos = nowNanos + MILLISECONDS.toNanos(HEARTBEAT_INTERVAL_MILLIS);
      if (isSameFrame) {
        sendPingReply(PING_REQUEST_ID);
      }
    }
  }

  @Override
  public void onWritabilityChanged() {
    writeReplies();
  }

  @Override
  public void onClosed(@Nullable String failure) {
    isOpen = false;
    replies.clear();
    releasePartialFrame();
    chargeUnreadReplies();
    pools.connections().release(tenantId, 1);
    if (calls.hasUnanswered()) {
      var _ = channel.eventLoop().schedule(calls::releaseAll, ABANDONED_CALL_MILLIS, MILLISECONDS);
    }
    transport.removeClient(this);
    if (failure != null) {
      LOG.info("Closed the client connection from {}: {}", channel.remoteAddress(), failure);
    }
  }

  private static byte[] encodePing(long requestId) {
    return Frames.encodeCall(requestId, Frames.NO_GROUP, new Ping());
  }

  private void sendCatalogAnswer(byte[] frame) {
    if ((unansweredChangeIds.remove(Frames.getRequestId(frame)) || isOpen) && channel.isOpen()) {
      replies.addClientFrame(frame);
      closeIfAnswered();
    }
  }

  private void closeIfAnswered() {
    if (!isOpen && unansweredChangeIds.isEmpty()) {
      replies.writeTo(channel);
      connection.abort(REVOKED.message());
    }
  }

  private void writeReplies() {
    replies.writeTo(channel);
    chargeUnreadReplies();
    if (replies.getQueuedBytes() > transport.getConfig().maxQueuedBytes()
        || (unreadReplyBytes > 0
            && pools.replies().getUsedAmount() > pools.replies().getCapacity())) {
      connection.abort("it has not read " + unreadReplyBytes + " bytes of replies");
    }
    updateReading();
  }

  /** Replaces the reservations of answered calls by what the socket has not taken. */
  private void chargeUnreadReplies() {
    long sizeBytes =
        channel.isWritable() || !channel.isActive()
            ? 0
            : replies.getQueuedBytes() + channel.bytesBeforeWritable();
    if (sizeBytes != unreadReplyBytes) {
      pools.replies().charge(tenantId, sizeBytes - unreadReplyBytes);
      unreadReplyBytes = sizeBytes;
    }
    calls.releaseAnswered();
  }

  private void updateReading() {
    channel.config().setAutoRead(!isPaused && channel.isWritable());
    if (isPaused && !isRetryScheduled && channel.isActive()) {
      isRetryScheduled = true;
      var _ = channel.eventLoop().schedule(this::retryReading, POOL_RETRY_MILLIS, MILLISECONDS);
    }
  }

  /**
   * Also answers the ping that the pause may keep this node from reading. Otherwise the client
   * would reconnect, and send everything again to a node that is already behind.
   */
  private void retryReading() {
    isRetryScheduled = false;
    if (++retryCount % (HEARTBEAT_INTERVAL_MILLIS / POOL_RETRY_MILLIS) == 0 && isOpen) {
      sendPingReply(PING_REQUEST_ID);
    }
    pausedMillis += POOL_RETRY_MILLIS;
    // One tenant's messages can fill a cluster-wide connection, and must not hold others' timers.
    if (pausedMillis >= HoldTimers.INTERVAL_MILLIS && tenantId != Principal.ALL_TENANTS && isOpen) {
      transport.getHandler().onSenderRefused(getPrincipal());
    }
    resumeReading();
  }

  private void resumeReading() {
    isPaused = false;
    try {
      connection.readFrames();
    } catch (RuntimeException e) {
      connection.abort(Connection.describe(e));
    }
    updateReading();
  }

  private void sendPingReply(long requestId) {
    replies.addClientFrame(Frames.encodeReply(requestId, Frames.NO_GROUP, new Done()));
  }
}
