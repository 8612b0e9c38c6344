package dev.pawl.server.transport;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Frames;
import dev.pawl.protocol.MalformedDataException;
import dev.pawl.protocol.Pool;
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

  private record Charge(Pool pool, long amount) {}

  private final Pools pools;
  private final int tenantId;
  private final Map<Long, List<Charge>> chargesByRequestId = new HashMap<>();
  private final List<Charge> answeredCharges = new ArrayList<>();

  OpenCalls(Pools pools, int tenantId) {
    this.pools = pools;
    this.tenantId = tenantId;
  }

  /** Admits the call in {@code frame}, or returns its refusal. Either way it must be answered. */
  synchronized @Nullable Failure openCall(byte[] frame) {
    List<Charge> charges = new ArrayList<>(2);
    long requestId = Frames.getRequestId(frame);
    if (chargesByRequestId.putIfAbsent(requestId, charges) != null) {
      throw new MalformedDataException("request id " + requestId + " is that of an open call");
    }
    Failure refusal = acquire(charges, pools.calls(), frame.length + CALL_OVERHEAD_BYTES);
    return refusal == null && Frames.getGroupId(frame) == Frames.CATALOG_GROUP
        ? acquire(charges, pools.catalogCalls(), 1)
        : refusal;
  }

  synchronized @Nullable Failure reserveReply(long requestId, long sizeBytes) {
    List<Charge> charges = chargesByRequestId.get(requestId);
    return charges == null
        ? Failure.of(ErrorCode.UNAVAILABLE, "the connection has closed")
        : acquire(charges, pools.replies(), sizeBytes);
  }

  /** The call's charges stay until {@link #releaseAnswered}, since they cover its queued reply. */
  synchronized void markAnswered(long requestId) {
    List<Charge> charges = chargesByRequestId.remove(requestId);
    if (charges != null) {
      answeredCharges.addAll(charges);
    }
  }

  synchronized void releaseAnswered() {
    answeredCharges.forEach(charge -> charge.pool().release(tenantId, charge.amount()));
    answeredCharges.clear();
  }

  synchronized boolean hasUnanswered() {
    return !chargesByRequestId.isEmpty();
  }

  synchronized void releaseAll() {
    List.copyOf(chargesByRequestId.keySet()).forEach(this::markAnswered);
    releaseAnswered();
  }

  private @Nullable Failure acquire(List<Charge> charges, Pool pool, long amount) {
    Failure refusal = pool.acquireOrRefuse(tenantId, amount);
    if (refusal != null) {
      return Failure.of(ErrorCode.UNAVAILABLE, refusal.message());
    }
    charges.add(new Charge(pool, amount));
    return null;
  }
}
