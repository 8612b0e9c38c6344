package dev.pawl.verify.simulation.driver;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.NodeProcess;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One client process: it speaks the wire protocol, and keeps its own idea of who leads each group.
 * So some clients stay with a deposed leader while others have found the new one.
 */
public final class Client {
  private static final long MAX_RETRY_DELAY_MILLIS = 100;
  private static final long LONGER_THAN_ANY_RUN_MILLIS = 3_600_000;
  private static final double FORGET_LEADER_PROBABILITY = 0.1;
  private static final Set<ErrorCode> RETRYABLE_CODES =
      EnumSet.of(
          ErrorCode.NOT_LEADER,
          ErrorCode.OUTCOME_UNKNOWN,
          ErrorCode.UNAVAILABLE,
          ErrorCode.NOT_INITIALIZED,
          ErrorCode.CHANGE_EXPIRED,
          ErrorCode.QUOTA_EXCEEDED);

  /** Receives the answers to one request. */
  public interface Exchange {
    /** Returns whether {@code frame} is the last answer. */
    boolean onFrame(byte[] frame);

    /** A timeout is {@link ErrorCode#OUTCOME_UNKNOWN}. */
    void onFailure(Failure failure);
  }

  private record Pending(int groupId, int nodeId, Exchange exchange) {}

  private final Environment environment;
  private final Cluster cluster;
  private final Principal principal;
  private final Map<Integer, ClientConnection> connectionsByNode = new TreeMap<>();
  private final Map<Integer, Integer> leaderIdsByGroup = new HashMap<>();
  private final Map<Long, Pending> pendingByRequestId = new HashMap<>();
  private long lastRequestId;
  private long minTimeoutMillis;
  private boolean isClosed;

  public Client(Environment environment, Cluster cluster) {
    this(environment, cluster, Principal.OPERATOR);
  }

  public Client(Environment environment, Cluster cluster, Principal principal) {
    this.principal = principal;
    this.environment = environment;
    this.cluster = cluster;
  }

  /** Ends the run unless the code is retryable or among {@code expectedCodes}. */
  public static void requireExpected(Object request, Failure failure, ErrorCode... expectedCodes) {
    Invariant.NO_UNEXPECTED_ERROR.require(
        RETRYABLE_CODES.contains(failure.code()) || List.of(expectedCodes).contains(failure.code()),
        "%s failed with %s",
        request,
        failure);
  }

  /** Ends the process: no callback runs any more. */
  public void close() {
    isClosed = true;
    connectionsByNode.values().forEach(ClientConnection::close);
    pendingByRequestId.clear();
  }

  boolean isClosed() {
    return isClosed;
  }

  /**
   * Makes attempts and calls wait at least this long. The client library repeats an unanswered
   * request only if its connection closes or another node leads.
   */
  public void setMinTimeoutMillis(long minTimeoutMillis) {
    this.minTimeoutMillis = minTimeoutMillis;
  }

  private long drawTimeoutMillis(long maxMillis) {
    return Math.max(minTimeoutMillis, environment.drawLogUniform(300, maxMillis));
  }

  public void setLeader(int groupId, int nodeId) {
    leaderIdsByGroup.put(groupId, nodeId);
  }

  /** Runs {@code task} after a random delay, unless this client is closed by then. */
  public void scheduleWithin(long maxDelayMillis, Runnable task) {
    environment.scheduleWithin(
        maxDelayMillis,
        () -> {
          if (!isClosed) {
            task.run();
          }
        });
  }

  public void scheduleRetry(Runnable task) {
    scheduleWithin(MAX_RETRY_DELAY_MILLIS, task);
  }

  /** Makes one attempt or, for a change, as many as the client library makes. */
  public <R extends Record> void call(
      int groupId, Request<R> request, Consumer<R> onReply, Consumer<Failure> onFailure) {
    if (request.isChange()) {
      callWithRetries(groupId, request, onReply, onFailure);
      return;
    }
    send(
        groupId,
        requestId -> Frames.encodeCall(requestId, groupId, request),
        new Exchange() {
          @Override
          public boolean onFrame(byte[] frame) {
            R reply = Frames.decodeReply(frame, request);
            cluster.getRoutings().onReply(reply);
            onReply.accept(reply);
            return true;
          }

          @Override
          public void onFailure(Failure failure) {
            onFailure.accept(failure);
          }
        });
  }

  /** Calls through the client library's retry logic, with a timeout that faults often outlast. */
  public <R extends Record> void callWithRetries(
      int groupId, Request<R> request, Consumer<R> onReply, Consumer<Failure> onFailure) {
    new UnreliableCalls(environment, cluster, this, groupId)
        .call(request, drawTimeoutMillis(10_000), onReply, onFailure);
  }

  public <R extends Record> void callUntilSuccess(
      int groupId, Request<R> request, Consumer<R> onReply) {
    Consumer<Failure> onFailure =
        failure -> {
          requireExpected(request, failure);
          scheduleRetry(() -> callUntilSuccess(groupId, request, onReply));
        };
    if (request.isChange()) {
      callUntilDecided(groupId, request, onReply, onFailure);
    } else {
      call(groupId, request, onReply, onFailure);
    }
  }

  /** Runs the simulation until a request has succeeded. */
  public <R extends Record> R callAndWait(int groupId, Request<R> request, Waiter waiter) {
    List<R> replies = new ArrayList<>();
    callUntilSuccess(groupId, request, replies::add);
    waiter.waitUntil(() -> !replies.isEmpty(), () -> "no answer to " + request);
    return replies.getFirst();
  }

  /** One call keeps one change id, so its timeout outlasts every fault. */
  public <R extends Record> void callUntilDecided(
      int groupId, Request<R> request, Consumer<R> onReply, Consumer<Failure> onFailure) {
    new UnreliableCalls(environment, cluster, this, groupId)
        .call(request, LONGER_THAN_ANY_RUN_MILLIS, onReply, onFailure);
  }

  /** Sends a frame whose answer nobody waits for. */
  void sendAndIgnore(int nodeId, LongFunction<byte[]> encoder) {
    ClientConnection connection = findConnection(nodeId);
    if (connection != null) {
      connection.sendRequest(encoder.apply(++lastRequestId));
    }
  }

  public void send(int groupId, LongFunction<byte[]> encoder, Exchange exchange) {
    long requestId = ++lastRequestId;
    if (groupId != Frames.NO_GROUP && environment.drawBoolean(FORGET_LEADER_PROBABILITY)) {
      leaderIdsByGroup.remove(groupId);
    }
    int nodeId = leaderIdsByGroup.computeIfAbsent(groupId, _ -> drawNodeId());
    pendingByRequestId.put(requestId, new Pending(groupId, nodeId, exchange));
    ClientConnection connection = findConnection(nodeId);
    if (connection == null) {
      scheduleWithin(1, () -> fail(requestId, ErrorCode.UNAVAILABLE, "connection refused"));
      return;
    }
    connection.sendRequest(encoder.apply(requestId));
    environment.schedule(
        Environment.toNanos(drawTimeoutMillis(3_000)),
        () -> fail(requestId, ErrorCode.OUTCOME_UNKNOWN, "timeout"));
  }

  private @Nullable ClientConnection findConnection(int nodeId) {
    NodeProcess process = cluster.getMachine(nodeId).findProcess();
    if (process == null) {
      return null;
    }
    connectionsByNode.values().removeIf(connection -> !connection.isOpen());
    return connectionsByNode.computeIfAbsent(
        nodeId,
        _ ->
            new ClientConnection(
                environment, cluster.getNetwork(), process, principal, this::onFrame));
  }

  private void onFrame(byte[] frame) {
    long requestId = Frames.getRequestId(frame);
    Pending pending = pendingByRequestId.get(requestId);
    if (Frames.getType(frame) == Frames.FAILURE) {
      fail(requestId, Frames.decodeFailure(frame));
    } else if (pending != null && pending.exchange().onFrame(frame)) {
      pendingByRequestId.remove(requestId);
    }
  }

  private void fail(long requestId, ErrorCode code, String message) {
    fail(requestId, Failure.of(code, message));
  }

  private void fail(long requestId, Failure failure) {
    Pending pending = pendingByRequestId.remove(requestId);
    if (pending != null) {
      if (leaderIdsByGroup.getOrDefault(pending.groupId(), 0) == pending.nodeId()) {
        updateLeader(pending.groupId(), failure);
      }
      pending.exchange().onFailure(failure);
    }
  }

  /** Follows the hint of a failure or, if it shows no leader, tries a random node next. */
  public void updateLeader(int groupId, Failure failure) {
    if (failure.leaderId() != 0) {
      setLeader(groupId, failure.leaderId());
    } else if (RETRYABLE_CODES.contains(failure.code())
        && failure.code() != ErrorCode.QUOTA_EXCEEDED) {
      setLeader(groupId, drawNodeId());
    }
  }

  private int drawNodeId() {
    return environment.drawElement(cluster.getMachines()).getId();
  }
}
