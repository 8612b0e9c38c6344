package dev.pawl.server.core;

import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The session of one call, whose REPLY frame goes to {@code onReply} instead of the client. */
record ReplyInterceptor(ClientSession delegate, Consumer<byte[]> onReply) implements ClientSession {
  @Override
  public void send(byte[] frame) {
    if (Frames.getType(frame) == Frames.REPLY) {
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
