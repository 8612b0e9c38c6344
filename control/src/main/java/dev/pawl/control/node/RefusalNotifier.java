package dev.pawl.control.node;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.NodeRequest.RefusalScope;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.StreamDefinition;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Tells every node of the refusals that partitions do not see, so that their timers wait for the
 * senders' retries. However many there are, a peer gets at most one call in each {@link
 * #ROUND_MILLIS}, which names a scope at most once in {@link HoldTimers#INTERVAL_MILLIS}.
 */
public final class RefusalNotifier {
  private static final long ROUND_MILLIS = 100;
  private static final int MAX_SCOPES_PER_ROUND = 1_000;

  private final Supplier<Catalog> catalog;
  private final Consumer<HoldTimers> broadcaster;
  private final Timers timers;
  private final Executor controlExecutor;

  /** The scopes that were queued in the last interval, oldest first. */
  private final SequencedMap<RefusalScope, Long> queueMillisByScope = new LinkedHashMap<>();

  private final Set<RefusalScope> queuedScopes = new LinkedHashSet<>();
  private boolean isRoundScheduled;

  /** {@code broadcaster} sends a notice to every node, on the control loop. */
  public RefusalNotifier(
      Supplier<Catalog> catalog,
      Consumer<HoldTimers> broadcaster,
      Timers timers,
      Executor controlExecutor) {
    this.catalog = catalog;
    this.broadcaster = broadcaster;
    this.timers = timers;
    this.controlExecutor = controlExecutor;
  }

  /**
   * Reports that {@code sender} has to retry messages to {@code streamId}, which may be {@link
   * PartitionRequest#ALL_STREAMS}. It holds only streams that it may send to. Thread-safe.
   */
  public void reportRefusal(Principal sender, int streamId) {
    if (!sender.hasRole(Principal.Role.SEND)) {
      return;
    } else if (streamId == PartitionRequest.ALL_STREAMS) {
      if (sender.stream() == null) {
        queueScope(new RefusalScope(sender.tenantId(), streamId));
      } else {
        reportRefusalOfOwnStream(sender);
      }
      return;
    }
    StreamDefinition stream = catalog.get().findStream(streamId);
    if (stream != null && sender.canReach(stream)) {
      queueScope(new RefusalScope(stream.tenantId(), streamId));
    }
  }

  private void reportRefusalOfOwnStream(Principal sender) {
    Catalog current = catalog.get();
    Stream.ofNullable(current.findTenant(sender.tenantId()))
        .flatMap(tenant -> current.getStreams(tenant).stream())
        .filter(row -> sender.canReach(row.definition()))
        .forEach(row -> queueScope(new RefusalScope(sender.tenantId(), row.definition().id())));
  }

  /** Queues {@code scope} without a check of its origin. Thread-safe. */
  public synchronized void queueScope(RefusalScope scope) {
    long nowMillis = timers.getMonotonicMillis();
    while (!queueMillisByScope.isEmpty()
        && nowMillis - queueMillisByScope.sequencedValues().getFirst()
            >= HoldTimers.INTERVAL_MILLIS) {
      queueMillisByScope.pollFirstEntry();
    }
    if (queueMillisByScope.putIfAbsent(scope, nowMillis) == null) {
      queuedScopes.add(scope);
      if (!isRoundScheduled) {
        isRoundScheduled = true;
        controlExecutor.execute(this::runRound);
      }
    }
  }

  private void runRound() {
    List<RefusalScope> scopes = takeScopes();
    if (!scopes.isEmpty()) {
      broadcaster.accept(new HoldTimers(scopes));
      timers.schedule(ROUND_MILLIS, this::runRound);
    }
  }

  private synchronized List<RefusalScope> takeScopes() {
    List<RefusalScope> scopes = queuedScopes.stream().limit(MAX_SCOPES_PER_ROUND).toList();
    scopes.forEach(queuedScopes::remove);
    isRoundScheduled = !scopes.isEmpty();
    return scopes;
  }
}
