package dev.pawl.control.rpc;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.replication.Replica;
import dev.pawl.replication.transport.PeerTransport;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The control loop's links to its peers, which it shares with the catalog's replica. Only that loop
 * calls this object.
 *
 * <pre>
 * | 0 | the sender's catalog version u64 | a frame of the replica host |
 * | 1 | the sender's catalog version u64 | one turn's {@link ControlMessage}s for that peer |
 * </pre>
 */
public final class PeerMessenger {
  private static final byte REPLICATION_FRAME = 0;
  private static final byte CONTROL_FRAME = 1;
  private static final int VERSION_OFFSET = 1;
  private static final int HEADER_BYTES = VERSION_OFFSET + Long.BYTES;
  private static final int SENDS_PER_CALL = 3;
  private static final long MAX_RESEND_INTERVAL_MILLIS = 500;

  /** Receives what is not the answer to a call. */
  public interface Handler {
    /** Precedes each frame from a node of this cluster, with the version of that node's catalog. */
    void onContact(int fromNodeId, long catalogVersion);

    void onReplicationFrame(int fromNodeId, byte[] frame);

    void onCall(int fromNodeId, String fromAddress, ClientSession session, byte[] frame);

    void onInvitation(ControlMessage.Invitation invitation);

    void onReport(int fromNodeId, ControlMessage.Report report);

    void onReportRequest(Route route, ControlMessage.ReportRequest request);

    void onMembershipRequest(int fromNodeId, ControlMessage.MembershipRequest request);

    void onMembershipResponse(int fromNodeId, ControlMessage.MembershipResponse response);

    void onMembershipNotice(ControlMessage.MembershipNotice notice);

    void onDiskMarkNotice(int fromNodeId, ControlMessage.DiskMarkNotice notice);
  }

  /** Timers cannot be cancelled, so they hold only its id, and its answer frees the request. */
  private record PendingCall(
      int nodeId, Consumer<byte[]> onAnswer, Consumer<Failure> onFailure, Runnable send) {}

  private final NodeSpec self;
  private final Executor loopExecutor;
  private final Timers timers;
  private final PeerTransport transport;
  private final Handler handler;
  private final Map<Integer, WireWriter> outboxes = new TreeMap<>();
  private final Map<Long, PendingCall> pendingCalls = new HashMap<>();
  private long nextRequestId;
  private long catalogVersion;

  /** Request ids start at {@code bootId}, so that no answer to an earlier boot matches one. */
  public PeerMessenger(
      NodeSpec self,
      long bootId,
      Executor loopExecutor,
      Timers timers,
      PeerTransport transport,
      Handler handler) {
    this.self = self;
    this.nextRequestId = bootId;
    this.loopExecutor = loopExecutor;
    this.timers = timers;
    this.transport = transport;
    this.handler = handler;
  }

  /** Sets the version that this node's frames announce, or 0 while its copy is not trusted. */
  public void setCatalogVersion(long version) {
    catalogVersion = version;
  }

  public void sendReplicationFrame(int nodeId, byte[] frame) {
    byte[] tagged = new byte[HEADER_BYTES + frame.length];
    tagged[0] = REPLICATION_FRAME;
    System.arraycopy(frame, 0, tagged, HEADER_BYTES, frame.length);
    transmit(nodeId, tagged);
  }

  /** Queues a message for a node, which may be this one. */
  public void send(int nodeId, ControlMessage message) {
    if (nodeId == self.id()) {
      loopExecutor.execute(() -> dispatch(nodeId, Replica.NO_NODE, message));
    } else {
      WireWriter outbox =
          outboxes.computeIfAbsent(
              nodeId, id -> new WireWriter().writeByte(CONTROL_FRAME).writeLong(0));
      RecordCodec.write(outbox, ControlMessage.class, message);
    }
  }

  /**
   * Makes an idempotent call, which is repeated while it has no answer. Exactly one callback runs,
   * later; a timeout fails with {@link ErrorCode#UNAVAILABLE}.
   */
  public <R extends Record> void call(
      int nodeId,
      int groupId,
      Request<R> request,
      long timeoutMillis,
      Consumer<R> onReply,
      Consumer<Failure> onFailure) {
    call(Route.direct(nodeId), groupId, request, timeoutMillis, onReply, onFailure);
  }

  /** Like the other {@code call}, but the request and its answer may pass through a third node. */
  public <R extends Record> void call(
      Route route,
      int groupId,
      Request<R> request,
      long timeoutMillis,
      Consumer<R> onReply,
      Consumer<Failure> onFailure) {
    int nodeId = route.nodeId();
    long requestId = nextRequestId++;
    Consumer<byte[]> onAnswer =
        frame -> {
          if (Frames.getType(frame) == Frames.REPLY) {
            onReply.accept(Frames.decodeReply(frame, request));
          } else {
            onFailure.accept(Frames.decodeFailure(frame));
          }
        };
    ControlMessage message =
        new ControlMessage.Call(self.address(), Frames.encodeCall(requestId, groupId, request));
    pendingCalls.put(
        requestId, new PendingCall(nodeId, onAnswer, onFailure, () -> send(route, message)));
    send(route, message);
    timers.repeatWhile(
        Math.min(timeoutMillis / SENDS_PER_CALL + 1, MAX_RESEND_INTERVAL_MILLIS),
        () -> pendingCalls.containsKey(requestId),
        () -> requireNonNull(pendingCalls.get(requestId)).send().run());
    timers.schedule(
        timeoutMillis,
        () -> {
          PendingCall call = pendingCalls.remove(requestId);
          if (call != null) {
            String reason = "node %d did not answer within %d ms".formatted(nodeId, timeoutMillis);
            call.onFailure().accept(Failure.of(ErrorCode.UNAVAILABLE, reason));
          }
        });
  }

  /** Calls several nodes at once, and passes the replies of those that gave one, by node id. */
  public <R extends Record> void callAll(
      Collection<Integer> nodeIds,
      NodeRequest<R> request,
      long timeoutMillis,
      Consumer<Map<Integer, R>> onDone) {
    Map<Integer, R> replies = new TreeMap<>();
    Set<Integer> remainingIds = new HashSet<>(nodeIds);
    for (int nodeId : nodeIds) {
      Runnable onAnswered =
          () -> {
            if (remainingIds.remove(nodeId) && remainingIds.isEmpty()) {
              onDone.accept(replies);
            }
          };
      Consumer<R> onReply =
          reply -> {
            replies.put(nodeId, reply);
            onAnswered.run();
          };
      call(nodeId, Frames.NO_GROUP, request, timeoutMillis, onReply, failure -> onAnswered.run());
    }
  }

  /** Sends each peer one frame with the messages queued for it. */
  public void flush() {
    outboxes.forEach((nodeId, outbox) -> transmit(nodeId, outbox.toByteArray()));
    outboxes.clear();
  }

  /**
   * Handles a peer's frame.
   *
   * @param isSameCluster false if either node has no cluster, which excludes replication
   */
  public void onFrame(int fromNodeId, boolean isSameCluster, byte[] frame) {
    WireReader reader = new WireReader(frame);
    int tag = reader.readByte();
    if (tag != CONTROL_FRAME && tag != REPLICATION_FRAME) {
      throw new MalformedDataException("unknown frame tag " + tag);
    }
    long peerVersion = reader.readLong();
    if (isSameCluster) {
      handler.onContact(fromNodeId, peerVersion);
    }
    if (tag == CONTROL_FRAME) {
      while (reader.hasRemaining()) {
        ControlMessage message = RecordCodec.read(reader, ControlMessage.class);
        if (isSameCluster || !(message instanceof ControlMessage.Relay)) {
          dispatch(fromNodeId, Replica.NO_NODE, message);
        }
      }
    } else if (isSameCluster) {
      handler.onReplicationFrame(fromNodeId, Arrays.copyOfRange(frame, HEADER_BYTES, frame.length));
    }
  }

  private void transmit(int nodeId, byte[] frame) {
    Bytes.putLong(frame, VERSION_OFFSET, catalogVersion);
    transport.send(nodeId, frame);
  }

  public void send(Route route, ControlMessage message) {
    if (route.relayId() == Replica.NO_NODE || route.relayId() == self.id()) {
      send(route.nodeId(), message);
    } else {
      byte[] encoded = RecordCodec.encode(ControlMessage.class, message);
      send(route.relayId(), new ControlMessage.Relay(self.id(), route.nodeId(), encoded));
    }
  }

  private void onRelay(int fromNodeId, ControlMessage.Relay relay) {
    if (relay.targetId() == self.id()) {
      dispatch(
          relay.originId(), fromNodeId, RecordCodec.decode(ControlMessage.class, relay.message()));
    } else {
      send(relay.targetId(), relay);
    }
  }

  private void dispatch(int fromNodeId, int relayId, ControlMessage message) {
    switch (message) {
      case ControlMessage.Call(String address, byte[] frame) ->
          handler.onCall(
              fromNodeId,
              address,
              new PeerSession(new Route(fromNodeId, relayId)),
              requireHeader(frame));
      case ControlMessage.Relay relay -> onRelay(fromNodeId, relay);
      case ControlMessage.Reply(byte[] frame) -> onReply(fromNodeId, requireHeader(frame));
      case ControlMessage.Invitation invitation -> handler.onInvitation(invitation);
      case ControlMessage.Report report -> handler.onReport(fromNodeId, report);
      case ControlMessage.ReportRequest request ->
          handler.onReportRequest(new Route(fromNodeId, relayId), request);
      case ControlMessage.MembershipRequest request ->
          handler.onMembershipRequest(fromNodeId, request);
      case ControlMessage.MembershipResponse response ->
          handler.onMembershipResponse(fromNodeId, response);
      case ControlMessage.MembershipNotice notice -> handler.onMembershipNotice(notice);
      case ControlMessage.DiskMarkNotice notice -> handler.onDiskMarkNotice(fromNodeId, notice);
    }
  }

  private void onReply(int fromNodeId, byte[] frame) {
    long requestId = Frames.getRequestId(frame);
    PendingCall call = pendingCalls.get(requestId);
    if (call != null && call.nodeId() == fromNodeId) {
      pendingCalls.remove(requestId);
      call.onAnswer().accept(frame);
    }
  }

  private static byte[] requireHeader(byte[] frame) {
    if (frame.length < Frames.HEADER_BYTES) {
      throw new MalformedDataException("a frame of " + frame.length + " bytes has no header");
    }
    return frame;
  }

  /** The session of a peer's call. Any loop may answer it. */
  final class PeerSession implements ClientSession {
    private final Route route;

    private PeerSession(Route route) {
      this.route = route;
    }

    @Override
    public Principal getPrincipal() {
      return Principal.OPERATOR;
    }

    @Override
    public void send(byte[] frame) {
      loopExecutor.execute(() -> PeerMessenger.this.send(route, new ControlMessage.Reply(frame)));
    }

    @Override
    public boolean isOpen() {
      return true;
    }
  }
}
