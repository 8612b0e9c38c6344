package dev.pawl.server.core;

import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The session of one call, whose answer goes to {@code onReply} if it passes {@code filter}. */
record ReplyInterceptor(ClientSession delegate, Predicate<byte[]> filter, Consumer<byte[]> onReply)
    implements ClientSession {
  /** Intercepts a REPLY frame, and no failure. */
  ReplyInterceptor(ClientSession delegate, Consumer<byte[]> onReply) {
    this(delegate, frame -> Frames.getType(frame) == Frames.REPLY, onReply);
  }

  @Override
  public void send(byte[] frame) {
    if (filter.test(frame)) {
      onReply.accept(frame);
    } else {
      delegate.send(frame);
    }
  }

  @Override
  public Principal getPrincipal() {
    return delegate.getPrincipal();
  }

  @Override
  public @Nullable String findTokenId() {
    return delegate.findTokenId();
  }

  @Override
  public @Nullable Failure checkToken() {
    return delegate.checkToken();
  }

  @Override
  public @Nullable Failure reserveReply(long requestId, long sizeBytes) {
    return delegate.reserveReply(requestId, sizeBytes);
  }

  @Override
  public boolean isOpen() {
    return delegate.isOpen();
  }
}
