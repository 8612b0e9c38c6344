package dev.pawl.control.rpc;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The address of one call's answer. */
public record Responder(ClientSession session, long requestId, int groupId) {
  public static Responder of(ClientSession session, byte[] callFrame) {
    return new Responder(session, Frames.getRequestId(callFrame), Frames.getGroupId(callFrame));
  }

  public Principal getPrincipal() {
    return session.getPrincipal();
  }

  /** Returns whether another node made the call, which is then never forwarded again. */
  public boolean isFromPeer() {
    return session instanceof PeerMessenger.PeerSession;
  }

  /** Returns a responder for the same call that also runs {@code onAnswered}. */
  public Responder whenAnswered(Runnable onAnswered) {
    return new Responder(new ObservedSession(session, onAnswered), requestId, groupId);
  }

  public void reply(Record result) {
    session.send(Frames.encodeReply(requestId, groupId, result));
  }

  /** Replies with a result that {@link dev.pawl.protocol.frames.RecordCodec} has encoded. */
  public void replyEncoded(byte[] result) {
    WireWriter frame = Frames.writeHeader(new WireWriter(), Frames.REPLY, requestId, groupId);
    session.send(frame.writeRaw(result, 0, result.length).toByteArray());
  }

  public void fail(Failure failure) {
    session.send(Frames.encodeFailure(requestId, groupId, failure));
  }

  public void fail(ErrorCode code, String message) {
    fail(Failure.of(code, message));
  }

  private record ObservedSession(ClientSession delegate, Runnable onSent) implements ClientSession {
    @Override
    public Principal getPrincipal() {
      return delegate.getPrincipal();
    }

    @Override
    public @Nullable String findTokenId() {
      return delegate.findTokenId();
    }

    @Override
    public void send(byte[] frame) {
      delegate.send(frame);
      onSent.run();
    }

    @Override
    public boolean isOpen() {
      return delegate.isOpen();
    }
  }
}
