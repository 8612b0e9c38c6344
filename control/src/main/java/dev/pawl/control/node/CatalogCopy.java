package dev.pawl.control.node;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogMachine;
import dev.pawl.control.catalog.Mutation;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.CatalogRequest.GetCatalogVersion;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Frames;
import dev.pawl.protocol.PawlException;
import dev.pawl.replication.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the committed catalog, which never goes back within a boot. Only {@link
 * #getCatalog} is called off the control loop.
 */
public final class CatalogCopy {
  private static final long SYNC_TIMEOUT_MILLIS = 1_000;
  private static final long RETRY_DELAY_MILLIS = 50;

  /** Callers that share one request to the leader. */
  private static final class Sync {
    final List<Consumer<Boolean>> callbacks = new ArrayList<>();
    long requiredVersion = Long.MAX_VALUE;
    boolean isFinished;
  }

  private final PeerMessenger peers;
  private final Timers timers;
  private final Consumer<List<Mutation>> onChanged;
  private volatile Catalog catalog = Catalog.EMPTY;
  private int leaderId = Replica.NO_NODE;
  private boolean isLoaded;
  private boolean isCurrent;
  private Sync next = new Sync();
  private @Nullable Sync running;

  public CatalogCopy(PeerMessenger peers, Timers timers, Consumer<List<Mutation>> onChanged) {
    this.peers = peers;
    this.timers = timers;
    this.onChanged = onChanged;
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

  /** Returns whether the copy has what this node's store holds. */
  boolean isLoaded() {
    return isLoaded;
  }

  /** Returns whether the copy has every change that was committed before this boot. */
  public boolean isCurrent() {
    return isCurrent;
  }

  public int getLeaderId() {
    return leaderId;
  }

  public void onLeaderChanged(int newLeaderId) {
    leaderId = newLeaderId;
    syncUntilCurrent();
  }

  /** See {@link CatalogMachine.Listener#onCommitted}. */
  public void onCommitted(Catalog committed, List<Mutation> mutations) {
    isLoaded = true;
    Catalog previous = catalog;
    if (committed.getVersion() > previous.getVersion()) {
      catalog = committed;
      // After a new history epoch, the previous version may belong to a history that is lost.
      boolean isSuccessor =
          !mutations.isEmpty() && committed.getVersion() == previous.getVersion() + 1;
      onChanged.accept(isSuccessor ? mutations : previous.computeMutationsTo(committed));
      finishIfCaughtUp();
    }
  }

  /** Tells {@code callback} whether the copy then has every change committed before this call. */
  public void sync(Consumer<Boolean> callback) {
    next.callbacks.add(callback);
    startSync();
  }

  private void syncUntilCurrent() {
    if (!isCurrent && leaderId != Replica.NO_NODE && next.callbacks.isEmpty()) {
      sync(_ -> syncUntilCurrent());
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
    askLeader(sync);
  }

  private void askLeader(Sync sync) {
    Runnable retry = () -> timers.schedule(RETRY_DELAY_MILLIS, () -> askLeader(sync));
    if (sync.isFinished) {
      return;
    }
    if (leaderId == Replica.NO_NODE) {
      retry.run();
      return;
    }
    peers.call(
        leaderId,
        Frames.CATALOG_GROUP,
        new GetCatalogVersion(),
        SYNC_TIMEOUT_MILLIS,
        reply -> {
          sync.requiredVersion = reply.version();
          finishIfCaughtUp();
        },
        _ -> retry.run());
  }

  private void finishIfCaughtUp() {
    if (running != null && catalog.getVersion() >= running.requiredVersion) {
      isCurrent = true;
      finish(running, true);
    }
  }

  private void finish(Sync sync, boolean isCaughtUp) {
    if (!sync.isFinished) {
      sync.isFinished = true;
      running = null;
      sync.callbacks.forEach(callback -> callback.accept(isCaughtUp));
      startSync();
    }
  }
}
