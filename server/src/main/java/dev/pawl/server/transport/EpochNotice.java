package dev.pawl.server.transport;

import dev.pawl.protocol.NodeRequest.Hello;
import dev.pawl.protocol.NodeRequest.SignedEpoch;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.server.config.Address;
import io.netty.channel.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Presents an epoch in a client's handshake, to a node that refuses this one as a peer. */
record EpochNotice(Connection connection) implements Connection.Listener {
  /**
   * A failure is ignored, because the next refused peer handshake sends another notice.
   *
   * @param fingerprints if not empty, those of the certificates to accept in place of the
   *     authority's
   */
  static void sendEpoch(
      Transport transport,
      Address address,
      List<String> fingerprints,
      EventLoop ioThread,
      SignedEpoch epoch) {
    transport.connect(
        address,
        fingerprints,
        ioThread,
        connection -> {
          connection.setListener(new EpochNotice(connection));
          connection.writeHandshakeFrame(
              Frames.encodeCall(1, Frames.NO_GROUP, new Hello(Frames.PROTOCOL_VERSION, "", epoch)));
        },
        _ -> {});
  }

  @Override
  public void onFrame(byte[] frame) {
    connection.abort("the epoch was delivered");
  }

  @Override
  public void onClosed(@Nullable String failure) {}
}
