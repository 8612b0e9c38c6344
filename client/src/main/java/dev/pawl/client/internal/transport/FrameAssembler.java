package dev.pawl.client.internal.transport;

import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.wire.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Splits a connection's input into length-prefixed frames. Only the I/O thread calls it. */
final class FrameAssembler {
  private static final int MAX_FRAME_BYTES = 256 << 20;

  private final byte[] lengthPrefix = new byte[Integer.BYTES];

  /** The length prefix, or the frame that follows it, which is always longer. */
  private byte[] target = lengthPrefix;

  private int filledBytes;

  /** Consumes {@code input} up to the end of the next frame. Returns null if it is incomplete. */
  byte @Nullable [] readFrame(ByteBuffer input) throws IOException {
    while (input.hasRemaining()) {
      int count = Math.min(input.remaining(), target.length - filledBytes);
      input.get(target, filledBytes, count);
      filledBytes += count;
      if (filledBytes == target.length) {
        filledBytes = 0;
        byte[] filled = target;
        if (filled.length > Integer.BYTES) {
          target = lengthPrefix;
          return filled;
        }
        target = new byte[parseLength()];
      }
    }
    return null;
  }

  /** Returns whether some bytes of a frame or of its length have arrived, but not all. */
  boolean hasPartialFrame() {
    return target.length > Integer.BYTES || filledBytes > 0;
  }

  private int parseLength() throws IOException {
    int length = Bytes.getInt(lengthPrefix, 0);
    if (length < Frames.HEADER_BYTES || length > MAX_FRAME_BYTES) {
      throw new IOException(
          "invalid frame length "
              + length
              + "; check the TLS setting, and that the port is the node's address and not its HTTP API");
    }
    return length;
  }
}
