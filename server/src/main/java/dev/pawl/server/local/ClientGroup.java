package dev.pawl.server.local;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.server.config.Address;
import dev.pawl.server.transport.Signatures;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The client processes that share one run of {@code pawl bench} or {@code pawl verify faults}. They
 * exchange JSON values through client 0, which listens only until all have joined. One thread at a
 * time calls it.
 */
public final class ClientGroup implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(2);
  private static final int GREETING_TIMEOUT_MILLIS = 10_000;
  private static final int MAX_VALUE_BYTES = 64 << 20;

  private record Greeting(int clientIndex, int clientCount, String proof) {}

  private final int clientIndex;
  private final int clientCount;

  /** At client 0, every other client's socket. Elsewhere, that of client 0. */
  private final Map<Integer, Socket> socketsByClient = new TreeMap<>();

  private ClientGroup(int clientIndex, int clientCount) {
    this.clientIndex = clientIndex;
    this.clientCount = clientCount;
  }

  public static ClientGroup ofOneClient() {
    return new ClientGroup(0, 1);
  }

  /** Client 0 listens at {@code coordinator}, and admits the clients that have its token. */
  public static ClientGroup join(
      Address coordinator, int clientIndex, int clientCount, String token) throws IOException {
    var group = new ClientGroup(clientIndex, clientCount);
    var address = new InetSocketAddress(coordinator.host(), coordinator.port());
    try {
      if (address.isUnresolved()) {
        throw new IOException("the host is unknown");
      } else if (clientIndex == 0) {
        group.acceptClients(address, token);
      } else if (!Polling.waitUntil(JOIN_TIMEOUT, () -> group.tryConnect(address, token))) {
        throw new IOException("client 0 did not listen within " + JOIN_TIMEOUT.toSeconds() + " s");
      }
      return group;
    } catch (IOException e) {
      group.close();
      throw new IOException("coordinator " + coordinator + ": " + e.getMessage(), e);
    }
  }

  public int getClientIndex() {
    return clientIndex;
  }

  public int getClientCount() {
    return clientCount;
  }

  /** Waits until every client has called this, and returns their values by client index. */
  public <T> List<T> exchange(T value, Class<T> type) throws IOException {
    if (clientCount == 1) {
      return List.of(value);
    }
    List<T> values = new ArrayList<>();
    try {
      if (clientIndex == 0) {
        values.add(value);
        for (Socket socket : socketsByClient.values()) {
          values.add(readValue(socket, type));
        }
        for (Socket socket : socketsByClient.values()) {
          writeValues(socket, values);
        }
      } else {
        Socket socket = socketsByClient.values().iterator().next();
        writeValues(socket, List.of(value));
        while (values.size() < clientCount) {
          values.add(readValue(socket, type));
        }
      }
    } catch (IOException e) {
      throw new IOException("another client has left the run: " + e.getMessage(), e);
    }
    return values;
  }

  /** Waits until every client has called this. */
  public void awaitClients() throws IOException {
    var _ = exchange(clientIndex, Integer.class);
  }

  /** Waits until every client has called this, and throws unless all have equal options. */
  public void requireEqualOptions(Record options) throws IOException {
    List<String> distinct = exchange(options.toString(), String.class).stream().distinct().toList();
    if (distinct.size() > 1) {
      throw new IOException("all clients need the same options, but they have " + distinct);
    }
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : socketsByClient.values()) {
      socket.close();
    }
  }

  // Sockets come from channels, so that an interrupt ends a wait.
  private void acceptClients(InetSocketAddress address, String token) throws IOException {
    long deadlineNanos = System.nanoTime() + JOIN_TIMEOUT.toNanos();
    try (ServerSocketChannel listener = ServerSocketChannel.open().bind(address, clientCount)) {
      while (socketsByClient.size() < clientCount - 1) {
        long remainingMillis = Duration.ofNanos(deadlineNanos - System.nanoTime()).toMillis();
        if (remainingMillis <= 0) {
          throw new SocketTimeoutException();
        }
        listener.socket().setSoTimeout((int) remainingMillis);
        Socket socket = listener.socket().accept();
        try {
          Greeting greeting = authenticateClient(socket, token);
          if (greeting == null) {
            socket.close();
          } else {
            addClient(socket, greeting);
            writeValues(socket, List.of(true));
            deadlineNanos = System.nanoTime() + JOIN_TIMEOUT.toNanos();
          }
        } catch (IOException e) {
          socket.close();
          throw e;
        }
      }
    } catch (SocketTimeoutException e) {
      throw new IOException(
          "of %d other clients, only %s joined within %d s"
              .formatted(clientCount - 1, socketsByClient.keySet(), JOIN_TIMEOUT.toSeconds()),
          e);
    }
  }

  /** Returns null unless the peer proves that it has {@code token}. */
  private static @Nullable Greeting authenticateClient(Socket socket, String token) {
    String nonce = UUID.randomUUID().toString();
    try {
      socket.setSoTimeout(GREETING_TIMEOUT_MILLIS);
      writeValues(socket, List.of(nonce));
      Greeting greeting = readValue(socket, Greeting.class);
      // A nonce allows one attempt, so the time of the comparison reveals nothing of use.
      return greeting != null && computeProof(token, nonce).equals(greeting.proof())
          ? greeting
          : null;
    } catch (IOException _) {
      return null;
    }
  }

  private static String computeProof(String token, String nonce) {
    return HexFormat.of()
        .formatHex(
            Signatures.computeMac(
                token, new WireWriter().writeString("CLIENT_GROUP").writeString(nonce)));
  }

  private void greetCoordinator(Socket socket, String token) throws IOException {
    try {
      String proof = computeProof(token, readValue(socket, String.class));
      writeValues(socket, List.of(new Greeting(clientIndex, clientCount, proof)));
      var _ = readValue(socket, Boolean.class);
    } catch (IOException e) {
      throw new IOException(
          "client 0 did not admit this client; all need the same token and --client-count: "
              + e.getMessage(),
          e);
    }
  }

  private void addClient(Socket socket, Greeting greeting) throws IOException {
    int index = greeting.clientIndex();
    if (greeting.clientCount() != clientCount || socketsByClient.containsKey(index)) {
      throw new IOException(
          "expected %d clients with distinct indexes, but after %s came client %d of %d"
              .formatted(clientCount, socketsByClient.keySet(), index, greeting.clientCount()));
    }
    addSocket(index, socket);
  }

  private boolean tryConnect(InetSocketAddress address, String token) throws IOException {
    try {
      Socket socket = SocketChannel.open(address).socket();
      addSocket(0, socket);
      greetCoordinator(socket, token);
      return true;
    } catch (ConnectException _) {
      return false;
    }
  }

  private void addSocket(int index, Socket socket) throws IOException {
    socketsByClient.put(index, socket);
    socket.setSoTimeout(0);
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
  }

  private static void writeValues(Socket socket, List<?> values) throws IOException {
    var output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    for (Object value : values) {
      byte[] json = JSON.writeValueAsBytes(value);
      output.writeInt(json.length);
      output.write(json);
    }
    output.flush();
  }

  private static <T> T readValue(Socket socket, Class<T> type) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    try {
      int length = input.readInt();
      if (length < 0 || length > MAX_VALUE_BYTES) {
        throw new IOException("value length %d is not in 0..%d".formatted(length, MAX_VALUE_BYTES));
      }
      return JSON.readValue(input.readNBytes(length), type);
    } catch (EOFException e) {
      throw new IOException(socket.getRemoteSocketAddress() + " closed the connection", e);
    }
  }
}
