package dev.pawl.server.http.connection;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.Failure;
import dev.pawl.protocol.node.Pool;
import dev.pawl.server.config.Pools;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the open connections so that no client can lock out another. Thread-safe.
 *
 * <p>A connection is active while it serves an authenticated request, and each tenant has a share
 * of those. Any other is idle, and belongs to the tenant of its last request, if it had one. A
 * connection beyond the limit replaces the longest idle one of the owner that has the most.
 */
public final class ConnectionTable {
  private static final int ANONYMOUS = -1;

  private record HeadCharge(int ownerId, long sizeBytes) {}

  private final Pool connections;
  private final Pool requests;
  private final Pool heads;

  /** Oldest first. */
  private final Map<HttpConnection, HeadCharge> headCharges = new LinkedHashMap<>();

  private final Map<HttpConnection, Integer> ownerIds = new HashMap<>();
  private final Map<Integer, SequencedSet<HttpConnection>> idleByOwnerId = new HashMap<>();

  public ConnectionTable(Pools pools) {
    connections = pools.httpConnections();
    heads = pools.httpHeads();
    requests = pools.httpRequests();
  }

  public synchronized void add(HttpConnection connection) {
    if (ownerIds.size() == connections.getCapacity()) {
      HttpConnection evicted =
          Collections.max(idleByOwnerId.values(), Comparator.comparingInt(SequencedSet::size))
              .getFirst();
      evict(evicted);
    }
    connections.charge(ANONYMOUS, 1);
    addIdle(connection, ANONYMOUS);
  }

  /** Raises what a connection holds of the pool for heads to {@code sizeBytes}, until it closes. */
  public synchronized boolean tryChargeHeads(HttpConnection connection, long sizeBytes) {
    Integer ownerId = ownerIds.get(connection);
    return ownerId != null
        && replaceHeadCharge(connection, new HeadCharge(ownerId, sizeBytes)) == null;
  }

  /** Closes idle connections with large heads, the owner's first, or returns the refusal. */
  private @Nullable Failure replaceHeadCharge(HttpConnection connection, HeadCharge charge) {
    while (true) {
      Failure refusal = heads.acquireOrRefuse(charge.ownerId(), charge.sizeBytes());
      if (refusal == null) {
        releaseHeadCharge(connection);
        headCharges.put(connection, charge);
        return null;
      }
      Optional<HttpConnection> oldest =
          findOldestIdle(connection, ownerId -> ownerId == charge.ownerId())
              .or(() -> findOldestIdle(connection, _ -> true));
      if (oldest.isEmpty()) {
        return refusal;
      }
      evict(oldest.get());
    }
  }

  /** Considers only the connections that have a charge for heads. */
  private Optional<HttpConnection> findOldestIdle(
      HttpConnection excluded, IntPredicate ownerFilter) {
    return headCharges.keySet().stream()
        .filter(other -> !other.equals(excluded))
        .filter(
            other -> {
              int ownerId = requireNonNull(ownerIds.get(other));
              SequencedSet<HttpConnection> idle = idleByOwnerId.get(ownerId);
              return ownerFilter.test(ownerId) && idle != null && idle.contains(other);
            })
        .findFirst();
  }

  private void releaseHeadCharge(HttpConnection connection) {
    HeadCharge charge = headCharges.remove(connection);
    if (charge != null) {
      heads.release(charge.ownerId(), charge.sizeBytes());
    }
  }

  private void evict(HttpConnection connection) {
    remove(connection);
    connection.close();
  }

  /** Makes an idle connection active, or throws if the tenant has its share. */
  public synchronized void startRequest(HttpConnection connection, int tenantId)
      throws IOException {
    if (!ownerIds.containsKey(connection)) {
      throw new IOException("the connection was evicted");
    }
    HeadCharge charge = headCharges.get(connection);
    if (charge != null && charge.ownerId() != tenantId) {
      Failure refusal = replaceHeadCharge(connection, new HeadCharge(tenantId, charge.sizeBytes()));
      if (refusal != null) {
        throw refusal.toException();
      }
    }
    requests.acquire(tenantId, 1);
    removeIdle(connection);
    ownerIds.put(connection, tenantId);
  }

  public synchronized void endRequest(HttpConnection connection, int tenantId) {
    requests.release(tenantId, 1);
    addIdle(connection, tenantId);
  }

  /** Removes an idle connection, unless it was evicted. */
  public synchronized void remove(HttpConnection connection) {
    if (ownerIds.containsKey(connection)) {
      removeIdle(connection);
      ownerIds.remove(connection);
      connections.release(ANONYMOUS, 1);
      releaseHeadCharge(connection);
    }
  }

  private void addIdle(HttpConnection connection, int ownerId) {
    ownerIds.put(connection, ownerId);
    idleByOwnerId.computeIfAbsent(ownerId, _ -> new LinkedHashSet<>()).add(connection);
  }

  private void removeIdle(HttpConnection connection) {
    int ownerId = requireNonNull(ownerIds.get(connection));
    SequencedSet<HttpConnection> idle = requireNonNull(idleByOwnerId.get(ownerId));
    idle.remove(connection);
    if (idle.isEmpty()) {
      idleByOwnerId.remove(ownerId);
    }
  }
}
