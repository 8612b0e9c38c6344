package dev.pawl.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.pawl.protocol.ClientSession;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Frames;
import dev.pawl.protocol.MalformedDataException;
import dev.pawl.protocol.NodeRequest.Ping;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request.Done;
import dev.pawl.server.core.Authentication;
import io.netty.channel.Channel;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An authenticated client. The node stops reading from it while the loops are behind with its
 * requests or it is behind with its replies, and closes it if the replies to the requests that were
 * already read exceed the queue's bound. Any thread calls the {@link ClientSession} methods.
 */
final class ClientConnection implements ClientSession, Connection.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
  private static final long PING_REQUEST_ID = 0;
  private static final int PING_BYTES = encodePing(PING_REQUEST_ID).length;
  private static final int HEARTBEAT_INTERVAL_MILLIS = 200;

  private static final Failure REVOKED =
      Failure.of(ErrorCode.UNAUTHENTICATED, "the token was revoked");

  private final Transport transport;
  private final Connection connection;
  private final Channel channel;
  private final Authentication authentication;
  private final FrameQueue replies;
  private final ReadWindow readWindow;

  /** A token may revoke itself, so these requests are answered before the connection closes. */
  private final Set<Long> unansweredChangeIds = new HashSet<>();

  private volatile boolean isOpen = true;
  private boolean isHeartbeatScheduled;

  ClientConnection(Transport transport, Connection connection, Authentication authentication) {
    this.transport = transport;
    this.connection = connection;
    this.authentication = authentication;
    channel = connection.getChannel();
    replies = new FrameQueue(channel.eventLoop(), this::writeReplies);
    readWindow =
        new ReadWindow(
            TransportConfig.CLIENT_READ_WINDOW_BYTES,
            transport.getLoops(),
            channel.eventLoop(),
            this::updateReading);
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
  public void send(byte[] frame) {
    if (Frames.getGroupId(frame) == Frames.CATALOG_GROUP) {
      channel.eventLoop().execute(() -> sendCatalogAnswer(frame));
    } else if (isOpen) {
      replies.addClientFrame(frame);
    }
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  /** Any thread may call it. */
  void closeIfRevoked() {
    if (!transport.getHandler().isValid(authentication)) {
      isOpen = false;
      channel.eventLoop().execute(this::closeIfAnswered);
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
    } else if (!isOpen) {
      replies.addClientFrame(Frames.encodeFailure(requestId, Frames.getGroupId(frame), REVOKED));
    } else {
      if (Frames.getType(frame) == Frames.CHANGE
          && Frames.getGroupId(frame) == Frames.CATALOG_GROUP) {
        unansweredChangeIds.add(requestId);
      }
      transport.getHandler().onClientFrame(this, frame);
      readWindow.onFrameSubmitted(frame.length);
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
    long maxQueuedBytes = transport.getConfig().maxQueuedBytes();
    if (replies.getQueuedBytes() > maxQueuedBytes) {
      connection.abort("it has not read more than " + maxQueuedBytes + " bytes of replies");
    }
    updateReading();
  }

  private void updateReading() {
    channel.config().setAutoRead(readWindow.isOpen() && channel.isWritable());
    if (!readWindow.isOpen() && !isHeartbeatScheduled && isOpen) {
      isHeartbeatScheduled = true;
      var _ =
          channel
              .eventLoop()
              .schedule(this::sendHeartbeat, HEARTBEAT_INTERVAL_MILLIS, MILLISECONDS);
    }
  }

  /**
   * Answers the ping that backpressure may keep this node from reading. Otherwise the client would
   * reconnect, and send everything again to a node that is already behind.
   */
  private void sendHeartbeat() {
    isHeartbeatScheduled = false;
    if (isOpen) {
      sendPingReply(PING_REQUEST_ID);
    }
    updateReading();
  }

  private void sendPingReply(long requestId) {
    replies.addClientFrame(Frames.encodeReply(requestId, Frames.NO_GROUP, new Done()));
  }
}
