package dev.pawl.server.transport;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest.Hello;
import dev.pawl.protocol.NodeRequest.SignedEpoch;
import dev.pawl.protocol.NodeRequest.Welcome;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.server.core.Authentication;
import dev.pawl.server.transport.PeerGreeting.Side;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Authenticates an accepted connection as a client or as a peer, on its I/O thread. */
final class InboundHandshake implements Connection.Listener {
  private final Transport transport;
  private final Connection connection;
  private final String remoteAddress;
  private Consumer<byte[]> nextStep = this::onFirstFrame;

  InboundHandshake(Transport transport, Connection connection) {
    this.transport = transport;
    this.connection = connection;
    remoteAddress = String.valueOf(connection.getChannel().remoteAddress());
  }

  @Override
  public void onFrame(byte[] frame) {
    nextStep.accept(frame);
  }

  @Override
  public void onClosed(@Nullable String failure) {
    transport.removeHandshake(connection);
    if (failure != null) {
      transport.logRefusal(remoteAddress, failure);
    }
  }

  private void onFirstFrame(byte[] frame) {
    if (Frames.getType(frame) == PeerGreeting.FRAME_TYPE) {
      onPeerGreeting(frame);
    } else if (Frames.getType(frame) == Frames.CALL
        && frame.length > Frames.HEADER_BYTES
        && Frames.decodeCall(frame) instanceof Hello hello) {
      onClientHello(Frames.getRequestId(frame), hello);
    } else {
      throw new MalformedDataException("the first frame is not a Hello");
    }
  }

  private void onPeerGreeting(byte[] frame) {
    // The answer comes before the checks, so that the other node can log the mismatch too.
    PeerGreeting local = transport.createGreeting();
    connection.writeHandshakeFrame(local.frame());
    PeerGreeting remote = PeerGreeting.decode(frame);
    local.requireCompatible(remote);
    transport.requireNoRegisteredConnection(remote);
    nextStep =
        proof -> {
          String secret =
              PeerGreeting.verifyProof(
                  proof, transport.getConfig().clusterSecrets(), Side.CONNECTOR, remote, local);
          byte[] answer = PeerGreeting.computeProof(secret, Side.ACCEPTOR, remote, local);
          if (transport.isKnownProcess(remote)) {
            acceptPeer(remote, answer);
          } else {
            acceptUnlessClone(remote, answer);
          }
        };
  }

  /** A new process of a node is a restart, unless another one listens at its address. */
  private void acceptUnlessClone(PeerGreeting remote, byte[] proof) {
    nextStep = _ -> connection.abort("a frame arrived before the end of the handshake");
    var _ =
        CloneProbe.start(transport, remote, connection.getChannel().eventLoop())
            .thenAccept(
                isClone -> {
                  if (isClone) {
                    connection.abort(
                        "another process runs as node %d at %s, so this one is a clone and must be stopped"
                            .formatted(remote.nodeId(), remote.address()));
                  } else if (connection.getChannel().isActive()) {
                    acceptPeer(remote, proof);
                  }
                });
  }

  private void acceptPeer(PeerGreeting remote, byte[] proof) {
    connection.writeHandshakeFrame(proof);
    transport.acceptPeer(remote, connection);
  }

  private void onClientHello(long requestId, Hello hello) {
    if (hello.protocolVersion() != Frames.PROTOCOL_VERSION) {
      refuseClient(
          requestId,
          new PawlException(
              ErrorCode.INVALID_ARGUMENT,
              "the client has protocol version %d, but the node has %d"
                  .formatted(hello.protocolVersion(), Frames.PROTOCOL_VERSION)));
      return;
    }
    passOnEpoch(hello.epoch());
    int clusterVersion = transport.getHandler().getClusterVersion();
    if (!ClusterFeature.acceptsClient(clusterVersion, hello.maxClusterVersion())) {
      refuseClient(
          requestId,
          new PawlException(
              ErrorCode.INVALID_ARGUMENT,
              "the cluster has version %d, which refuses clients of this release; upgrade the client to the nodes' release"
                  .formatted(clusterVersion)));
      return;
    }
    nextStep = _ -> connection.abort("a frame arrived before the reply to Hello");
    var _ =
        transport
            .getHandler()
            .authenticate(hello.token())
            .whenCompleteAsync(
                (authentication, error) -> {
                  if (authentication != null) {
                    acceptClient(requestId, authentication, hello.maxClusterVersion());
                  } else {
                    refuseClient(requestId, requireNonNull(error));
                  }
                },
                connection.getChannel().eventLoop());
  }

  private void acceptClient(long requestId, Authentication authentication, int maxClusterVersion) {
    if (connection.getChannel().isActive()) {
      Failure refusal =
          transport
              .getPools()
              .connections()
              .acquireOrRefuse(authentication.principal().tenantId(), 1);
      if (refusal != null) {
        transport.getHandler().onSenderRefused(authentication.principal());
        refuseClient(requestId, refusal.toException());
        return;
      }
      Welcome welcome =
          new Welcome(
              transport.getConfig().nodeId(),
              transport.getHandler().getClusterId(),
              authentication.principal(),
              transport.findSignedEpoch(),
              transport.getHandler().getIncarnations());
      connection.writeHandshakeFrame(Frames.encodeReply(requestId, Frames.NO_GROUP, welcome));
      transport.acceptClient(authentication, connection, welcome.incarnations(), maxClusterVersion);
    }
  }

  /** It needs no valid token: an obsolete cluster does not know the current ones. */
  private void passOnEpoch(@Nullable SignedEpoch signed) {
    FrameHandler handler = transport.getHandler();
    if (signed != null
        && Signatures.isAuthentic(
            transport.getConfig().clusterSecrets(), handler.getClusterId(), signed)) {
      handler.onClusterEpoch(signed.epoch());
    }
  }

  private void refuseClient(long requestId, Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    if (cause instanceof PawlException refusal) {
      connection.refuse(
          Frames.encodeFailure(requestId, Frames.NO_GROUP, refusal.toFailure()),
          Connection.describe(refusal));
    } else {
      connection.abort("authentication failed: " + cause);
    }
  }
}
