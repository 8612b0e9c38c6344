package dev.pawl.control.revisions;

import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Route;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.NodeRequest.AwaitCatalog;
import dev.pawl.protocol.NodeRequest.CopyStatus;
import dev.pawl.protocol.frames.Frames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Waits until the copy of the catalog on every reachable node has a version.
 *
 * <p>A node that answers neither directly nor through other nodes is dead or isolated, and is not
 * waited for. It cannot lead an affected partition without the version, which {@link
 * RevisionBarrier} has put in those logs. It fetches the version as soon as it has a peer, and
 * after a restart it accepts no token before that.
 *
 * <p>Nor is a node waited for whose copy is not trusted yet, such as one that is rebuilding or
 * cannot join. It accepts no token, and once asked for the version it trusts no older one.
 */
public final class NodeBarrier {
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final long SILENCE_TIMEOUT_MILLIS = 1_000;

  /** For a node that was silent in the last round too, so that it does not slow every change. */
  private static final long REPEATED_SILENCE_TIMEOUT_MILLIS = 400;

  private static final int RELAYS_PER_POLL = 2;

  private final CatalogWriter writer;
  private final Timers timers;
  private final PeerMessenger peers;
  private final Set<Integer> silentIds = new HashSet<>();

  public NodeBarrier(CatalogWriter writer, Timers timers, PeerMessenger peers) {
    this.writer = writer;
    this.timers = timers;
    this.peers = peers;
  }

  /** Passes {@code onDone} the nodes that answer but stay behind, unless the term ends first. */
  void await(long version, Consumer<Set<Integer>> onDone) {
    Attempt attempt = new Attempt(version, onDone);
    attempt.remainingIds.forEach(nodeId -> attempt.ask(Route.direct(nodeId)));
    timers.repeatWhile(POLL_INTERVAL_MILLIS, attempt::isRunning, attempt::poll);
  }

  static String describeLag(Set<Integer> nodeIds) {
    return "nodes " + nodeIds + " have not caught up with the catalog";
  }

  private final class Attempt {
    private final AwaitCatalog request;
    private final Consumer<Set<Integer>> onDone;
    private final Set<Integer> remainingIds = new TreeSet<>();
    private final Set<Integer> answeredIds = new HashSet<>();
    private final List<Integer> confirmedIds = new ArrayList<>();

    /** Counted in polls, so that a pause of this node does not make every other look silent. */
    private long elapsedMillis;

    private int relayIndex;
    private boolean isFinished;

    Attempt(long version, Consumer<Set<Integer>> onDone) {
      this.request = new AwaitCatalog(version);
      this.onDone = onDone;
      writer.getCatalog().getNodes().stream().map(NodeRow::getId).forEach(remainingIds::add);
    }

    boolean isRunning() {
      return !isFinished && writer.isOpen();
    }

    void poll() {
      elapsedMillis += POLL_INTERVAL_MILLIS;
      List<Integer> unreachableIds = remainingIds.stream().filter(this::isUnreachable).toList();
      silentIds.addAll(unreachableIds);
      unreachableIds.forEach(remainingIds::remove);
      if (remainingIds.isEmpty() || elapsedMillis >= RevisionBarrier.TIMEOUT_MILLIS) {
        finish();
        return;
      }
      int relayCount = Math.min(RELAYS_PER_POLL, confirmedIds.size());
      for (int nodeId : remainingIds) {
        ask(Route.direct(nodeId));
        for (int offset = 0; offset < relayCount; offset++) {
          ask(new Route(nodeId, confirmedIds.get((relayIndex + offset) % confirmedIds.size())));
        }
      }
      relayIndex += relayCount;
    }

    void ask(Route route) {
      peers.call(
          route,
          Frames.NO_GROUP,
          request,
          RevisionBarrier.TIMEOUT_MILLIS,
          status -> onStatus(route.nodeId(), status),
          _ -> {});
    }

    private boolean isUnreachable(int nodeId) {
      long timeoutMillis =
          silentIds.contains(nodeId) ? REPEATED_SILENCE_TIMEOUT_MILLIS : SILENCE_TIMEOUT_MILLIS;
      return !answeredIds.contains(nodeId) && elapsedMillis >= timeoutMillis;
    }

    private void onStatus(int nodeId, CopyStatus status) {
      silentIds.remove(nodeId);
      answeredIds.add(nodeId);
      boolean hasVersion = status.version() >= request.version();
      if ((hasVersion || !status.isTrusted()) && remainingIds.remove(nodeId)) {
        if (hasVersion) {
          confirmedIds.add(nodeId);
        }
        if (remainingIds.isEmpty()) {
          finish();
        }
      }
    }

    private void finish() {
      if (isRunning()) {
        isFinished = true;
        onDone.accept(new TreeSet<>(remainingIds));
      }
    }
  }
}
