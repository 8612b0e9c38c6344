package dev.pawl.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.pawl.protocol.wire.Bytes;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/**
 * Forwards clients to one node, and replaces the node's advertised address by its own in every
 * reply. A member's address never changes, so this lets a stored catalog run on any port.
 */
final class AddressProxy implements AutoCloseable {
  /** As long as the proxy's own address, so that the replacement changes no length field. */
  static final String ADVERTISED_ADDRESS = "pawl.invalid:10";

  private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

  private final ServerSocket listener;
  private final int nodePort;

  interface Transfer {
    void run() throws IOException;
  }

  /** {@code port} must have five digits. */
  AddressProxy(int port, int nodePort) throws IOException {
    this.nodePort = nodePort;
    listener = new ServerSocket(port, 0, HOST);
    startThread(this::acceptClients, listener);
  }

  String getAddress() {
    return HOST.getHostAddress() + ":" + listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptClients() throws IOException {
    while (true) {
      Socket client = listener.accept();
      Socket node = new Socket(HOST, nodePort);
      startThread(() -> client.getInputStream().transferTo(node.getOutputStream()), node);
      startThread(() -> forwardReplies(node, client), client);
    }
  }

  private void forwardReplies(Socket node, Socket client) throws IOException {
    DataInputStream input = new DataInputStream(node.getInputStream());
    client.setTcpNoDelay(true);
    byte[] length = new byte[Integer.BYTES];
    while (true) {
      input.readFully(length);
      String frame = new String(input.readNBytes(Bytes.getInt(length, 0)), ISO_8859_1);
      client.getOutputStream().write(length);
      client
          .getOutputStream()
          .write(frame.replace(ADVERTISED_ADDRESS, getAddress()).getBytes(ISO_8859_1));
    }
  }

  static void startThread(Transfer transfer, AutoCloseable destination) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try (destination) {
                transfer.run();
              } catch (Exception _) {
                // A socket has closed, which ends the transfer.
              }
            });
  }
}
