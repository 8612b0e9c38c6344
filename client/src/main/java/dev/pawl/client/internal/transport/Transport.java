package dev.pawl.client.internal.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/** The byte stream of a non-blocking socket, plain or encrypted. Only the I/O thread calls it. */
interface Transport {
  /** The capacity that the destination of {@link #read} must have. */
  int READ_BUFFER_BYTES = 128 << 10;

  /** Reads from the socket once, and returns false at the end of the stream. */
  boolean read(ByteBuffer destination) throws IOException;

  /** Writes as much as possible, and returns whether the socket's send buffer is full. */
  boolean write(ByteBuffer source) throws IOException;

  /** A transport without encryption. */
  record Plain(SocketChannel socket) implements Transport {
    /** The JDK copies all of a heap buffer before each write, however little the socket takes. */
    private static final int MAX_WRITE_BYTES = 512 << 10;

    @Override
    public boolean read(ByteBuffer destination) throws IOException {
      return socket.read(destination) >= 0;
    }

    @Override
    public boolean write(ByteBuffer source) throws IOException {
      while (source.hasRemaining()) {
        int length = Math.min(source.remaining(), MAX_WRITE_BYTES);
        int writtenCount = socket.write(source.slice(source.position(), length));
        source.position(source.position() + writtenCount);
        if (writtenCount < length) {
          return true;
        }
      }
      return false;
    }
  }
}
