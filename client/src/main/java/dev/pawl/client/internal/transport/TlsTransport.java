package dev.pawl.client.internal.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/**
 * TLS on a non-blocking socket. The handshake advances as a side effect of reads and writes, and a
 * read may produce records for the next write. Only the I/O thread calls it.
 */
final class TlsTransport implements Transport {
  /** Leaves room for one more record in the destination, which the engine insists on. */
  private static final int BUFFER_BYTES = READ_BUFFER_BYTES / 2;

  private final SocketChannel socket;
  private final SSLEngine engine;

  // Both hold encrypted bytes from index 0 to their position.
  private final ByteBuffer inbound = ByteBuffer.allocate(BUFFER_BYTES);
  private ByteBuffer outbound = ByteBuffer.allocate(BUFFER_BYTES);

  TlsTransport(SocketChannel socket, SSLEngine engine) {
    this.socket = socket;
    this.engine = engine;
  }

  @Override
  public boolean read(ByteBuffer destination) throws IOException {
    boolean isOpen = socket.read(inbound) >= 0;
    inbound.flip();
    SSLEngineResult result;
    do {
      result = engine.unwrap(inbound, destination);
      advanceHandshake();
    } while (result.getStatus() == SSLEngineResult.Status.OK && inbound.hasRemaining());
    inbound.compact();
    return isOpen && result.getStatus() != SSLEngineResult.Status.CLOSED;
  }

  @Override
  public boolean write(ByteBuffer source) throws IOException {
    while (true) {
      boolean isProducing = true;
      while (isProducing && source.hasRemaining() && hasRoomForRecord()) {
        isProducing = engine.wrap(source, outbound).bytesProduced() > 0;
        advanceHandshake();
      }
      if (outbound.position() == 0) {
        return false;
      }
      socket.write(outbound.flip());
      if (outbound.compact().position() > 0) {
        return true;
      }
    }
  }

  /** Does every step of a handshake or key update that needs no more input. */
  private void advanceHandshake() throws SSLException {
    while (true) {
      HandshakeStatus status = engine.getHandshakeStatus();
      if (status == HandshakeStatus.NEED_TASK) {
        engine.getDelegatedTask().run();
      } else if (status == HandshakeStatus.NEED_WRAP && !engine.isOutboundDone()) {
        if (!hasRoomForRecord()) {
          outbound = ByteBuffer.allocate(2 * outbound.capacity()).put(outbound.flip());
        }
        engine.wrap(ByteBuffer.allocate(0), outbound);
      } else {
        return;
      }
    }
  }

  private boolean hasRoomForRecord() {
    return outbound.remaining() >= engine.getSession().getPacketBufferSize();
  }
}
