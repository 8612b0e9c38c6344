package dev.pawl.server;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.wire.WireWriter;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Forwards clients to one node on loopback, and lets a test delay or fail their requests. */
final class RequestProxy implements AutoCloseable {
  enum Action {
    FORWARD,
    /** The request gets {@link ErrorCode#PERMISSION_DENIED}, and does not reach the node. */
    REFUSE,
    /** The node's answer is replaced with {@link ErrorCode#OUTCOME_UNKNOWN}. */
    LOSE_ANSWER
  }

  /** Sees each request to a group, in order. It delays those that follow while it runs. */
  volatile Function<Request<?>, Action> interceptor = _ -> Action.FORWARD;

  private final ExecutorService requestExecutor = Executors.newSingleThreadExecutor();
  private final String nodeAddress;
  private final ServerSocket listener;

  RequestProxy(String nodeAddress) throws IOException {
    this.nodeAddress = nodeAddress;
    listener = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
    AddressProxy.startThread(this::acceptClients, listener);
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    requestExecutor.close();
  }

  private void acceptClients() throws IOException {
    int nodePort = Integer.parseInt(nodeAddress.substring(nodeAddress.lastIndexOf(':') + 1));
    while (true) {
      Session session =
          new Session(listener.accept(), new Socket(listener.getInetAddress(), nodePort));
      AddressProxy.startThread(session::forwardRequests, session.node);
      AddressProxy.startThread(session::forwardAnswers, session.client);
    }
  }

  private static byte[] readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return input.readNBytes(Integer.reverseBytes(input.readInt()));
  }

  private synchronized void writeFrame(Socket socket, byte[] frame) {
    try {
      socket.setTcpNoDelay(true);
      socket
          .getOutputStream()
          .write(
              new WireWriter()
                  .writeInt(frame.length)
                  .writeRaw(frame, 0, frame.length)
                  .toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Session {
    final Socket client;
    final Socket node;
    private final Map<Long, UnaryOperator<byte[]>> answerEditsByRequestId =
        new ConcurrentHashMap<>();

    Session(Socket client, Socket node) {
      this.client = client;
      this.node = node;
    }

    void forwardRequests() throws IOException {
      while (true) {
        byte[] frame = readFrame(client);
        Request<?> request = Frames.decodeCall(frame);
        if (request instanceof GetRouting) {
          answerEditsByRequestId.put(Frames.getRequestId(frame), this::replaceAddress);
        }
        if (Frames.getGroupId(frame) == Frames.NO_GROUP) {
          writeFrame(node, frame);
        } else {
          requestExecutor.execute(() -> applyAction(interceptor.apply(request), frame));
        }
      }
    }

    void forwardAnswers() throws IOException {
      while (true) {
        byte[] frame = readFrame(node);
        UnaryOperator<byte[]> edit = answerEditsByRequestId.remove(Frames.getRequestId(frame));
        writeFrame(client, edit == null ? frame : edit.apply(frame));
      }
    }

    private void applyAction(Action action, byte[] frame) {
      if (action == Action.REFUSE) {
        writeFrame(client, encodeFailure(frame, ErrorCode.PERMISSION_DENIED));
        return;
      } else if (action == Action.LOSE_ANSWER) {
        answerEditsByRequestId.put(
            Frames.getRequestId(frame), answer -> encodeFailure(answer, ErrorCode.OUTCOME_UNKNOWN));
      }
      writeFrame(node, frame);
    }

    private byte[] replaceAddress(byte[] frame) {
      Routing routing = Frames.decodeReply(frame, new GetRouting());
      return Frames.encodeReply(
          Frames.getRequestId(frame),
          Frames.NO_GROUP,
          new Routing(
              routing.revision(),
              routing.partitioner(),
              List.of(new Routing.NodeAddress(1, getAddress())),
              routing.replicaIdsByGroup(),
              routing.lastUniformStreamId(),
              routing.clusterVersion()));
    }

    private static byte[] encodeFailure(byte[] frame, ErrorCode code) {
      return Frames.encodeFailure(
          Frames.getRequestId(frame),
          Frames.getGroupId(frame),
          Failure.of(code, "injected failure"));
    }
  }
}
