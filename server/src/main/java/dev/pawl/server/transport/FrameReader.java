package dev.pawl.server.transport;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.MalformedDataException;
import io.netty.buffer.ByteBuf;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into frames, and copies each byte once. A connection's I/O thread calls it.
 *
 * <pre>
 * client, and any handshake:  | length u32 | frame |
 * peer:                       | length u32 | loop index u8 | cluster id u64 | frame |
 * </pre>
 */
final class FrameReader {
  /** The limit until the other side has authenticated. */
  static final int MAX_HANDSHAKE_FRAME_BYTES = 1024;

  static final int PEER_HEADER_BYTES = 13;

  private static final int LOOP_INDEX_OFFSET = 4;
  private static final int CLUSTER_ID_OFFSET = 5;

  private final byte[] header = new byte[PEER_HEADER_BYTES];
  private int headerBytes = Integer.BYTES;
  private int maxFrameBytes = MAX_HANDSHAKE_FRAME_BYTES;
  private byte @Nullable [] frame;
  private int filledBytes;
  private IntPredicate admission = _ -> true;

  /** No frame is allocated until {@code admission} accepts its length. */
  void expectClientFrames(int maxFrameBytes, IntPredicate admission) {
    this.admission = admission;
    this.maxFrameBytes = maxFrameBytes;
  }

  void expectPeerFrames(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
    headerBytes = header.length;
  }

  /**
   * Consumes {@code input} up to the end of the next frame, and returns that frame, or null if it
   * is incomplete. It leaves input unread without returning a frame only if that is not admitted.
   *
   * @throws MalformedDataException before any allocation, if the length is out of range
   */
  byte @Nullable [] read(ByteBuf input) {
    if (frame == null) {
      if (!fill(input, header, headerBytes)) {
        return null;
      }
      long length = Integer.toUnsignedLong(Bytes.getInt(header, 0));
      if (length == 0 || length > maxFrameBytes) {
        throw new MalformedDataException(
            "frame length %d is not in 1..%d".formatted(length, maxFrameBytes));
      }
      if (!admission.test((int) length)) {
        filledBytes = headerBytes;
        return null;
      }
      frame = new byte[(int) length];
    }
    byte[] current = frame;
    if (!fill(input, current, current.length)) {
      return null;
    }
    frame = null;
    return current;
  }

  /** A timer may refer to a closed connection, whose frame is no longer charged to any pool. */
  void discardPartialFrame() {
    frame = null;
  }

  /** Returns the loop index of the peer frame that {@link #read} has just returned. */
  int getLoopIndex() {
    return Byte.toUnsignedInt(header[LOOP_INDEX_OFFSET]);
  }

  /** Returns the sender's cluster id in the peer frame that {@link #read} has just returned. */
  long getClusterId() {
    return Bytes.getLong(header, CLUSTER_ID_OFFSET);
  }

  private boolean fill(ByteBuf input, byte[] destination, int length) {
    int count = Math.min(length - filledBytes, input.readableBytes());
    input.readBytes(destination, filledBytes, count);
    filledBytes += count;
    if (filledBytes < length) {
      return false;
    }
    filledBytes = 0;
    return true;
  }
}
