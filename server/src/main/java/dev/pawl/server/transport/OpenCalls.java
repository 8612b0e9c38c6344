package dev.pawl.server.transport;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.server.config.Pools;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the unanswered calls of one connection hold of the node's {@link Pools}. A refusal is {@code
 * UNAVAILABLE}, which clients retry, so a tenant at its share is only served later. Thread-safe.
 */
final class OpenCalls {
  /** What a waiting call, such as a long poll, costs besides its frame. */
  private static final int CALL_OVERHEAD_BYTES = 384;

  private record Charge(Pool pool, int tenantId, long amount) {}

  private record OpenCall(int tenantId, List<Charge> charges) {}

  private final Pools pools;
  private final Map<Long, OpenCall> callsByRequestId = new HashMap<>();
  private final List<Charge> answeredCharges = new ArrayList<>();

  OpenCalls(Pools pools) {
    this.pools = pools;
  }

  /** Admits the call in {@code frame}, or returns its refusal. Either way it must be answered. */
  synchronized @Nullable Failure openCall(int tenantId, byte[] frame) {
    OpenCall call = new OpenCall(tenantId, new ArrayList<>(2));
    long requestId = Frames.getRequestId(frame);
    if (callsByRequestId.putIfAbsent(requestId, call) != null) {
      throw new MalformedDataException("request id " + requestId + " is that of an open call");
    }
    Failure refusal = acquire(call, pools.calls(), frame.length + CALL_OVERHEAD_BYTES);
    return refusal == null && Frames.getGroupId(frame) == Routing.CATALOG_GROUP
        ? acquire(call, pools.catalogCalls(), 1)
        : refusal;
  }

  synchronized @Nullable Failure reserveReply(long requestId, long sizeBytes) {
    OpenCall call = callsByRequestId.get(requestId);
    return call == null
        ? Failure.of(ErrorCode.UNAVAILABLE, "the connection has closed")
        : acquire(call, pools.replies(), sizeBytes);
  }

  /** The call's charges stay until {@link #releaseAnswered}, since they cover its queued reply. */
  synchronized void markAnswered(long requestId) {
    OpenCall call = callsByRequestId.remove(requestId);
    if (call != null) {
      answeredCharges.addAll(call.charges());
    }
  }

  synchronized void releaseAnswered() {
    answeredCharges.forEach(charge -> charge.pool().release(charge.tenantId(), charge.amount()));
    answeredCharges.clear();
  }

  synchronized boolean hasUnanswered() {
    return !callsByRequestId.isEmpty();
  }

  synchronized void releaseAll() {
    List.copyOf(callsByRequestId.keySet()).forEach(this::markAnswered);
    releaseAnswered();
  }

  private static @Nullable Failure acquire(OpenCall call, Pool pool, long amount) {
    Failure refusal = pool.acquireOrRefuse(call.tenantId(), amount);
    if (refusal != null) {
      return Failure.of(ErrorCode.UNAVAILABLE, refusal.message());
    }
    call.charges().add(new Charge(pool, call.tenantId(), amount));
    return null;
  }
}
