package dev.pawl.server.transport;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.server.core.Authentication;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One frame that a gateway has sent for other tokens. A call has the rights of its one token. A
 * SEND frame has the messages of many, whose streams the gateway has checked. Thread-safe.
 *
 * <p>A token that this node lacks is either revoked or new. So the refusal is retriable, and the
 * gateway gives a token up once its own copy of the catalog lacks it too.
 */
final class DelegatedSession implements ClientSession {
  static final Failure UNKNOWN_TOKEN =
      Failure.of(
          ErrorCode.UNAVAILABLE,
          "a token is revoked, or the node that serves the request does not have it yet");

  private final ClientSession connection;
  private final FrameHandler node;
  private final List<String> tokenIds;
  private final Principal principal;
  private final int frameType;

  private DelegatedSession(
      ClientSession connection,
      FrameHandler node,
      List<String> tokenIds,
      Principal principal,
      int frameType) {
    this.connection = connection;
    this.node = node;
    this.tokenIds = tokenIds;
    this.principal = principal;
    this.frameType = frameType;
  }

  /** Returns the session of {@code frame}, or null if it is a call whose token is unknown. */
  static @Nullable DelegatedSession create(
      ClientSession connection, FrameHandler node, List<String> tokenIds, byte[] frame) {
    int frameType = Frames.getType(frame);
    if (frameType == Frames.SEND) {
      return new DelegatedSession(connection, node, tokenIds, connection.getPrincipal(), frameType);
    }
    if (tokenIds.size() != 1) {
      throw new MalformedDataException("a call has " + tokenIds.size() + " delegated tokens");
    }
    Authentication token = node.findToken(tokenIds.getFirst());
    return token == null
        ? null
        : new DelegatedSession(connection, node, tokenIds, token.principal(), frameType);
  }

  @Override
  public Principal getPrincipal() {
    return principal;
  }

  @Override
  public String findTokenId() {
    return tokenIds.getFirst();
  }

  @Override
  public @Nullable Failure checkToken() {
    for (String tokenId : tokenIds) {
      if (node.findToken(tokenId) == null) {
        return UNKNOWN_TOKEN;
      }
    }
    return null;
  }

  /** A long poll must not return what happened after its token was revoked. */
  @Override
  public void send(byte[] frame) {
    if (frameType == Frames.CALL && Frames.getType(frame) == Frames.REPLY && checkToken() != null) {
      Failure revoked =
          Failure.of(ErrorCode.OUTCOME_UNKNOWN, "the token was revoked during the request");
      connection.send(
          Frames.encodeFailure(Frames.getRequestId(frame), Frames.getGroupId(frame), revoked));
    } else {
      connection.send(frame);
    }
  }

  @Override
  public boolean isOpen() {
    return connection.isOpen();
  }

  @Override
  public void releaseFrame(byte[] frame) {
    connection.releaseFrame(frame);
  }

  @Override
  public @Nullable Failure reserveReply(long requestId, long sizeBytes) {
    return connection.reserveReply(requestId, sizeBytes);
  }
}
