package dev.pawl.server.transport;

import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds out whether a peer is the process that listens at the address which it claims. */
record CloneProbe(PeerGreeting claim, CompletableFuture<Boolean> isClone)
    implements Connection.Listener {
  private static final long TIMEOUT_MILLIS = 2_000;

  /** The result completes on {@code ioThread}, and is false if nothing answers at that address. */
  static CompletableFuture<Boolean> start(
      Transport transport, PeerGreeting claim, EventLoop ioThread) {
    CompletableFuture<Boolean> isClone = new CompletableFuture<>();
    transport.connect(
        claim.address(),
        ioThread,
        connection -> {
          connection.setListener(new CloneProbe(claim, isClone));
          connection.writeHandshakeFrame(transport.createGreeting().frame());
          var _ = isClone.thenRun(() -> connection.abort("the probe has ended"));
        },
        _ -> isClone.complete(false));
    var _ = ioThread.schedule(() -> isClone.complete(false), TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    return isClone;
  }

  @Override
  public void onFrame(byte[] frame) {
    PeerGreeting listener = PeerGreeting.decode(frame);
    isClone.complete(
        listener.nodeId() == claim.nodeId() && listener.processId() != claim.processId());
  }

  @Override
  public void onClosed(@Nullable String failure) {
    isClone.complete(false);
  }
}
