package dev.pawl.server.transport;

import dev.pawl.protocol.NodeRequest.SignedEpoch;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.server.config.Address;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;

/**
 * The handshake of a peer connection, in which both nodes prove that they hold the cluster secret.
 *
 * <pre>
 * connector -> acceptor   greeting, with a random nonce
 * connector <- acceptor   greeting, with a random nonce
 * connector -> acceptor   HMAC(secret, CONNECTOR | both greetings)
 * connector <- acceptor   HMAC(secret, ACCEPTOR  | both greetings)
 *
 * greeting: | type u8 | version u32 | node id u32 | loop count u32 | cluster id u64 | address | nonce |
 *           | process id u64 | signed epochs, until the end |
 * </pre>
 *
 * @param processId random for each start; 0 from a node that sends none
 * @param retainedEpochs the newest of a connector's {@link RetainedEpochs}
 * @param frame the encoded greeting
 */
record PeerGreeting(
    int nodeId,
    int loopCount,
    long clusterId,
    Address address,
    long processId,
    List<SignedEpoch> retainedEpochs,
    byte[] frame) {
  /** Distinct from every client frame type. */
  static final int FRAME_TYPE = 0x40;

  /** Release 0.1.0 has 1. Later changes are gated on the cluster version instead. */
  private static final int PROTOCOL_VERSION = 2;

  private static final int NONCE_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** The end of the connection that sends a proof. */
  enum Side {
    CONNECTOR,
    ACCEPTOR
  }

  static PeerGreeting create(
      TransportConfig config,
      int loopCount,
      long clusterId,
      long processId,
      List<SignedEpoch> retainedEpochs) {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    WireWriter writer =
        new WireWriter()
            .writeByte(FRAME_TYPE)
            .writeInt(PROTOCOL_VERSION)
            .writeInt(config.nodeId())
            .writeInt(loopCount)
            .writeLong(clusterId)
            .writeString(config.address().toString())
            .writeSized(nonce)
            .writeLong(processId);
    List<SignedEpoch> sentEpochs = new ArrayList<>();
    for (SignedEpoch epoch : retainedEpochs) {
      byte[] encoded = RecordCodec.encode(SignedEpoch.class, epoch);
      if (writer.getSize() + encoded.length <= FrameReader.MAX_HANDSHAKE_FRAME_BYTES) {
        writer.writeRaw(encoded, 0, encoded.length);
        sentEpochs.add(epoch);
      }
    }
    return new PeerGreeting(
        config.nodeId(),
        loopCount,
        clusterId,
        config.address(),
        processId,
        sentEpochs,
        writer.toByteArray());
  }

  static PeerGreeting decode(byte[] frame) {
    WireReader reader = new WireReader(frame);
    if (reader.readByte() != FRAME_TYPE) {
      throw new MalformedDataException("the first frame is not the greeting of a Pawl node");
    }
    int version = reader.readInt();
    if (version != PROTOCOL_VERSION) {
      throw new MalformedDataException(
          "the peer has protocol version %d, but this node has %d"
              .formatted(version, PROTOCOL_VERSION));
    }
    int nodeId = reader.readInt();
    int loopCount = reader.readInt();
    long clusterId = reader.readLong();
    try {
      Address address = Address.parse(reader.readString());
      reader.skip(reader.readCount());
      long processId = reader.hasRemaining() ? reader.readLong() : 0;
      List<SignedEpoch> epochs = new ArrayList<>();
      while (reader.hasRemaining()) {
        epochs.add(RecordCodec.read(reader, SignedEpoch.class));
      }
      return new PeerGreeting(nodeId, loopCount, clusterId, address, processId, epochs, frame);
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("node " + nodeId + " sent an invalid address");
    }
  }

  /** Throws {@link IllegalStateException} unless {@code remote} can be a peer of this node. */
  void requireCompatible(PeerGreeting remote) {
    if (remote.nodeId == nodeId || remote.nodeId < 1) {
      throw new IllegalStateException(
          "the peer has node-id %d, which must be positive and not this node's"
              .formatted(remote.nodeId));
    }
    if (remote.loopCount != loopCount) {
      throw new IllegalStateException(
          "node %d has loop-count %d, but this node has %d"
              .formatted(remote.nodeId, remote.loopCount, loopCount));
    }
    if (remote.clusterId != clusterId
        && remote.clusterId != NodeStatus.NO_CLUSTER
        && clusterId != NodeStatus.NO_CLUSTER) {
      throw new IllegalStateException(
          "node %d belongs to cluster %016x, but this node to %016x"
              .formatted(remote.nodeId, remote.clusterId, clusterId));
    }
  }

  static byte[] computeProof(
      String secret, Side side, PeerGreeting connector, PeerGreeting acceptor) {
    return Signatures.computeMac(
        secret,
        new WireWriter()
            .writeString(side.name())
            .writeSized(connector.frame)
            .writeSized(acceptor.frame));
  }

  /** Returns the one of {@code secrets} that made the proof, or throws. */
  static String verifyProof(
      byte[] proof,
      List<String> secrets,
      Side side,
      PeerGreeting connector,
      PeerGreeting acceptor) {
    int nodeId = (side == Side.CONNECTOR ? connector : acceptor).nodeId;
    return secrets.stream()
        .filter(
            secret -> MessageDigest.isEqual(proof, computeProof(secret, side, connector, acceptor)))
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException("node " + nodeId + " has a different cluster-secret"));
  }
}
