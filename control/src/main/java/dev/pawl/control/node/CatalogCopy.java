package dev.pawl.control.node;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogMachine;
import dev.pawl.control.catalog.Mutation;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.catalog.Row.NodeState;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Route;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.GetCatalogVersion;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import dev.pawl.replication.Replica;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the committed catalog, which never goes back within a boot. Versions come
 * from the node's replica of the catalog, or else from {@link CatalogFetcher}. Only {@link
 * #getCatalog}, {@link #isTrusted}, {@link #isIsolated} and {@link #isCurrent} are called off the
 * control loop.
 *
 * <p>A boot starts with the stored version, of any age, and replays later ones. So the copy decides
 * nothing for a client until it is trusted, and moves no replica until it is current.
 */
public final class CatalogCopy {
  private static final long SYNC_TIMEOUT_MILLIS = 1_000;
  private static final long RETRY_DELAY_MILLIS = 50;

  /** Callers that share one answer of the leader. */
  private static final class Sync {
    final List<Consumer<Boolean>> callbacks = new ArrayList<>();
    final Set<Route> unansweredRoutes = new HashSet<>();
    boolean hasVersion;
    boolean isFinished;
  }

  /** Passes on the first success of two attempts, or else their failure. */
  private static final class FirstSuccess implements Consumer<Boolean> {
    private final Consumer<Boolean> callback;
    private int pendingCount = 2;

    FirstSuccess(Consumer<Boolean> callback) {
      this.callback = callback;
    }

    @Override
    public void accept(Boolean isSuccess) {
      if (--pendingCount == 0 || (isSuccess && pendingCount > 0)) {
        pendingCount = 0;
        callback.accept(isSuccess);
      }
    }
  }

  private record Waiter(long version, Consumer<Boolean> callback) {}

  private final int nodeId;
  private final PeerMessenger peers;
  private final Timers timers;
  private final Consumer<List<Mutation>> onChanged;
  private final LeaderLink leaderLink;
  private final VersionPoll versionPoll;
  private final List<Waiter> waiters = new ArrayList<>();
  private volatile Catalog catalog = Catalog.EMPTY;
  private volatile boolean isTrusted;
  private volatile boolean isCurrent;
  private volatile boolean isIsolated;
  private long trustedFromVersion = Long.MAX_VALUE;
  private long currentFromVersion = Long.MAX_VALUE;
  private long minTrustedVersion;
  private long replicaVersion;
  private boolean isLoaded;
  private Sync next = new Sync();
  private @Nullable Sync running;

  public CatalogCopy(
      int nodeId, PeerMessenger peers, Timers timers, Consumer<List<Mutation>> onChanged) {
    this.nodeId = nodeId;
    this.peers = peers;
    this.timers = timers;
    this.onChanged = onChanged;
    leaderLink = new LeaderLink(nodeId, timers);
    versionPoll = new VersionPoll(nodeId, this, peers, timers);
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns the catalog, or throws {@link ErrorCode#NOT_INITIALIZED} if this node has none. */
  public Catalog getInitializedCatalog() {
    if (catalog.isEmpty()) {
      throw new PawlException(
          ErrorCode.NOT_INITIALIZED,
          "this node has no catalog yet; if the cluster is new, run 'pawl cluster init'");
    }
    return catalog;
  }

  /** Like {@link #getInitializedCatalog}, and throws unless the copy is trusted. */
  public Catalog getTrustedCatalog() {
    Catalog initialized = getInitializedCatalog();
    if (!isTrusted()) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE, "node " + nodeId + " has not caught up with the catalog");
    }
    return initialized;
  }

  /** Returns whether the copy has what this node's store holds. */
  public boolean isLoaded() {
    return isLoaded;
  }

  /** Returns whether the copy has every change that was committed before this boot. */
  public boolean isCurrent() {
    return isCurrent;
  }

  /**
   * Returns whether the copy is current, or has caught up with a peer's trusted copy, which needs
   * no leader. A removed node hears of no more changes, so its copy is not trusted.
   */
  public boolean isTrusted() {
    return isTrusted && !isRemoved();
  }

  /** Returns whether the copy may lack a revocation; see {@link IsolationDetector}. */
  public boolean isIsolated() {
    return isIsolated;
  }

  void setIsolated(boolean isIsolated) {
    this.isIsolated = isIsolated;
  }

  public static PawlException createIsolationError() {
    return new PawlException(
        ErrorCode.UNAVAILABLE,
        "this node cannot check the token, because it has reached no majority for %d ms; use another node, or the operator-token of its configuration"
            .formatted(IsolationDetector.TIMEOUT_MILLIS));
  }

  /** Returns the last version from this node's replica, which is below a fetched one. */
  long getReplicaVersion() {
    return replicaVersion;
  }

  boolean isRemoved() {
    NodeRow self = catalog.findNode(nodeId);
    return self != null && self.state() == NodeState.REMOVED;
  }

  public int getLeaderId() {
    return leaderLink.getLeaderId();
  }

  LeaderLink getLeaderLink() {
    return leaderLink;
  }

  public void onLeaderChanged(int newLeaderId) {
    leaderLink.onLeaderChanged(newLeaderId);
    syncIfNeeded();
  }

  /** See {@link CatalogMachine.Listener#onCommitted}. */
  public void onCommitted(Catalog committed, List<Mutation> mutations) {
    isLoaded = true;
    // After a new history epoch, the previous version may belong to a history that is lost.
    boolean isSuccessor =
        !mutations.isEmpty() && committed.getVersion() == catalog.getVersion() + 1;
    replicaVersion = committed.getVersion();
    if (committed.getVersion() > catalog.getVersion()) {
      adopt(committed, isSuccessor ? mutations : catalog.computeMutationsTo(committed));
    }
  }

  void onFetched(Catalog fetched) {
    if (fetched.getVersion() > catalog.getVersion()) {
      adopt(fetched, catalog.computeMutationsTo(fetched));
    }
  }

  /** Notes the version that a peer's trusted copy had at some time after this boot. */
  void onTrustedVersion(long version) {
    trustedFromVersion = Math.min(trustedFromVersion, version);
    updateTrust();
  }

  /** Keeps a copy that is not trusted yet from becoming so before it has {@code version}. */
  void deferTrustUntil(long version) {
    if (!isTrusted) {
      minTrustedVersion = Math.max(minTrustedVersion, version);
    }
  }

  void onDetour(Route route) {
    leaderLink.setDetour(route);
    syncIfNeeded();
  }

  /** Tells {@code callback} whether the copy then has every change committed before this call. */
  public void sync(Consumer<Boolean> callback) {
    next.callbacks.add(callback);
    startSync();
  }

  /** Like {@link #sync}, but while this node hears no leader, a {@link VersionPoll} suffices. */
  public void syncWithLeaderOrPeers(Consumer<Boolean> callback) {
    if (leaderLink.getHeardLeaderId() != Replica.NO_NODE) {
      sync(callback);
    } else {
      // A peer may still relay the call to a leader.
      FirstSuccess result = new FirstSuccess(callback);
      sync(result);
      versionPoll.confirmCopy(result);
    }
  }

  /** Tells {@code callback} whether the copy has reached {@code version} within the timeout. */
  void awaitVersion(long version, long timeoutMillis, Consumer<Boolean> callback) {
    if (catalog.getVersion() >= version) {
      callback.accept(true);
      return;
    }
    Waiter waiter = new Waiter(version, callback);
    waiters.add(waiter);
    timers.schedule(
        timeoutMillis,
        () -> {
          if (waiters.remove(waiter)) {
            callback.accept(false);
          }
        });
  }

  private void adopt(Catalog newer, List<Mutation> mutations) {
    catalog = newer;
    onChanged.accept(mutations);
    updateTrust();
    List<Waiter> satisfied =
        waiters.stream().filter(waiter -> waiter.version() <= newer.getVersion()).toList();
    waiters.removeIf(waiter -> waiter.version() <= newer.getVersion());
    satisfied.forEach(waiter -> waiter.callback().accept(true));
  }

  private void updateTrust() {
    isCurrent = catalog.getVersion() >= currentFromVersion;
    isTrusted =
        catalog.getVersion() >= minTrustedVersion
            && (isCurrent || catalog.getVersion() >= trustedFromVersion);
    peers.setCatalogVersion(isTrusted() ? catalog.getVersion() : 0);
  }

  /** Makes one attempt of an idempotent call to the catalog's leader. Exactly one callback runs. */
  public <R extends Record> void callLeader(
      CatalogRequest<R> request, Consumer<R> onReply, Consumer<Failure> onFailure) {
    List<Route> routes = leaderLink.getRoutes();
    if (routes.isEmpty()) {
      onFailure.accept(Failure.of(ErrorCode.UNAVAILABLE, "the catalog has no leader"));
      return;
    }
    Route route = leaderLink.isSilent() ? routes.getLast() : routes.getFirst();
    peers.call(route, Routing.CATALOG_GROUP, request, SYNC_TIMEOUT_MILLIS, onReply, onFailure);
  }

  /** One answer of the leader is enough, however long the copy then takes to reach its version. */
  private void syncIfNeeded() {
    if (currentFromVersion == Long.MAX_VALUE
        && running == null
        && !leaderLink.getRoutes().isEmpty()) {
      sync(_ -> {});
    }
  }

  private void startSync() {
    if (running != null || next.callbacks.isEmpty()) {
      return;
    }
    Sync sync = next;
    running = sync;
    next = new Sync();
    timers.schedule(SYNC_TIMEOUT_MILLIS, () -> finish(sync, false));
    timers.repeatWhile(
        RETRY_DELAY_MILLIS, () -> !sync.isFinished && !sync.hasVersion, () -> askLeader(sync));
    askLeader(sync);
  }

  private void askLeader(Sync sync) {
    for (Route route : leaderLink.getRoutes()) {
      if (sync.unansweredRoutes.add(route)) {
        peers.call(
            route,
            Routing.CATALOG_GROUP,
            new GetCatalogVersion(),
            SYNC_TIMEOUT_MILLIS,
            reply -> onLeaderVersion(sync, reply.version()),
            _ -> sync.unansweredRoutes.remove(route));
      }
    }
  }

  private void onLeaderVersion(Sync sync, long version) {
    sync.hasVersion = true;
    currentFromVersion = Math.min(currentFromVersion, version);
    updateTrust();
    awaitVersion(version, SYNC_TIMEOUT_MILLIS, isReached -> finish(sync, isReached));
  }

  private void finish(Sync sync, boolean isCaughtUp) {
    if (!sync.isFinished) {
      sync.isFinished = true;
      running = null;
      sync.callbacks.forEach(callback -> callback.accept(isCaughtUp));
      startSync();
      syncIfNeeded();
    }
  }
}
