package dev.pawl.verify.soak;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.client.ClientOptions;
import dev.pawl.protocol.NodeRequest.Hello;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.server.config.Address;
import dev.pawl.server.config.Pools;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The {@link Abuse}s of one tenant that open sockets, and then neither write nor read. */
final class SocketAbuses {
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final int MAX_IDLE_COUNT = 300;
  private static final int MAX_STALLED_COUNT = 20;
  private static final int RECEIVE_BUFFER_BYTES = 4096;
  private static final int PIPELINED_REQUEST_COUNT = 8;
  private static final Duration HOLD_TIME = Duration.ofMillis(200);

  private final String tenant;
  private final ClientOptions options;
  private final List<Address> httpAddresses;
  private final SplittableRandom random;
  private final List<Socket> sockets = new ArrayList<>();

  SocketAbuses(
      String tenant, ClientOptions options, List<Address> httpAddresses, SplittableRandom random) {
    this.tenant = tenant;
    this.options = options;
    this.httpAddresses = httpAddresses;
    this.random = random;
  }

  /** Opens the sockets of {@code abuse} unless they are open, and then waits briefly. */
  void openSockets(Abuse abuse, String module) throws IOException, InterruptedException {
    String stream = "/v1/tenants/%s/streams/%s".formatted(tenant, abuse.name());
    boolean isIdle = abuse.name().startsWith("IDLE_");
    while (sockets.size() < (isIdle ? MAX_IDLE_COUNT : MAX_STALLED_COUNT)) {
      switch (abuse) {
        case IDLE_CONNECTIONS -> openClientConnection();
        case STALLED_FRAMES ->
            openClientConnection()
                .getOutputStream()
                .write(new WireWriter().writeInt(Limits.MAX_CLIENT_FRAME_BYTES).toByteArray());
        case IDLE_HTTP_CONNECTIONS ->
            sendHttp(createHead("GET", "/v1/caller", "X-Padding: " + "x".repeat(4_000)));
        case STALLED_HTTP_BODIES -> {
          int bodyBytes = Pools.MAX_HTTP_BODY_BYTES / 8;
          sendHttp(
              createHead("POST", stream + "/messages", "Content-Length: " + bodyBytes)
                  + " ".repeat(bodyBytes - 1));
        }
        case UNREAD_HTTP_RESPONSES ->
            sendHttp(
                createHead("GET", stream + "/modules/" + module + "/instances", "Accept: */*")
                    .repeat(PIPELINED_REQUEST_COUNT));
        case IDLE_EVENT_STREAMS, UNREAD_EVENT_STREAMS ->
            sendHttp(createHead("GET", stream + "/outputs", "Accept: text/event-stream"));
        default -> throw new IllegalArgumentException(abuse + " opens no socket");
      }
    }
    Thread.sleep(HOLD_TIME);
  }

  void closeAll() throws IOException {
    while (!sockets.isEmpty()) {
      sockets.removeLast().close();
    }
  }

  private String createHead(String method, String path, String header) {
    return "%s %s HTTP/1.1\r\nHost: pawl\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n"
        .formatted(method, path, options.token(), header);
  }

  /** A node that refuses the request may close the connection before all of it is written. */
  private void sendHttp(String request) throws IOException {
    Socket socket = connect(httpAddresses.get(random.nextInt(httpAddresses.size())));
    Thread.startVirtualThread(
        () -> {
          try {
            socket.getOutputStream().write(request.getBytes(UTF_8));
          } catch (IOException _) {
            // The other sockets keep the load up.
          }
        });
  }

  private Socket openClientConnection() throws IOException {
    List<String> addresses = options.addresses();
    Socket socket = connect(Address.parse(addresses.get(random.nextInt(addresses.size()))));
    byte[] hello =
        Frames.encodeCall(1, Frames.NO_GROUP, new Hello(Frames.PROTOCOL_VERSION, options.token()));
    socket
        .getOutputStream()
        .write(
            new WireWriter().writeInt(hello.length).writeRaw(hello, 0, hello.length).toByteArray());
    DataInputStream input = new DataInputStream(socket.getInputStream());
    input.skipNBytes(Integer.reverseBytes(input.readInt()));
    return socket;
  }

  private Socket connect(Address address) throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket.connect(new InetSocketAddress(address.host(), address.port()), TIMEOUT_MILLIS);
    return socket;
  }
}
