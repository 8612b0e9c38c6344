package dev.pawl.control.revisions;

import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.PartitionRequest;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Asks the leaders of partitions to log that they have seen a revision of the catalog. A partition
 * has one request at a time, which serves every wait that began before it. So a silent partition
 * delays only the waits that name it.
 */
public final class RevisionBarrier {
  public static final long TIMEOUT_MILLIS = 2_000;

  /** It is short, so that a dead leader does not prolong a hold. */
  public static final long HEDGE_INTERVAL_MILLIS = 40;

  private static final int MAX_NAMED_PARTITIONS = 8;

  private static final class Wait {
    final long revision;
    final Set<Integer> remainingPartitions = new TreeSet<>();

    Wait(long revision) {
      this.revision = revision;
    }
  }

  private final CatalogWriter writer;
  private final Timers timers;
  private final PartitionPoller poller;

  /**
   * A timer outlasts its wait, and must not keep the callback, which may hold a module's binary.
   */
  private final Map<Wait, Consumer<Set<Integer>>> callbacksByWait = new LinkedHashMap<>();

  private final BitSet askedPartitions = new BitSet();
  private boolean isPollScheduled;

  public RevisionBarrier(CatalogWriter writer, Timers timers, PartitionPoller poller) {
    this.writer = writer;
    this.timers = timers;
    this.poller = poller;
  }

  /**
   * Passes {@code onDone} the {@code partitions} that did not confirm the committed {@code
   * revision} in time, unless the term ends first.
   */
  void await(long revision, BitSet partitions, Consumer<Set<Integer>> onDone) {
    Wait wait = new Wait(revision);
    partitions.stream().forEach(wait.remainingPartitions::add);
    callbacksByWait.put(wait, onDone);
    timers.schedule(partitions.isEmpty() ? 0 : TIMEOUT_MILLIS, () -> finishWait(wait));
    startPoll();
  }

  private void startPoll() {
    BitSet partitions = new BitSet();
    callbacksByWait.keySet().forEach(wait -> wait.remainingPartitions.forEach(partitions::set));
    partitions.andNot(askedPartitions);
    if (partitions.isEmpty() || !writer.isOpen()) {
      return;
    }
    long revision =
        callbacksByWait.keySet().stream().mapToLong(wait -> wait.revision).max().orElseThrow();
    askedPartitions.or(partitions);
    poller.poll(
        partitions,
        new PartitionRequest.AwaitRevision(revision),
        HEDGE_INTERVAL_MILLIS,
        TIMEOUT_MILLIS,
        (partition, _) -> onConfirmed(partition, revision),
        silentPartitions -> {
          silentPartitions.forEach(askedPartitions::clear);
          startPoll();
        });
  }

  private void onConfirmed(int partition, long revision) {
    askedPartitions.clear(partition);
    for (Wait wait : List.copyOf(callbacksByWait.keySet())) {
      if (wait.revision > revision) {
        if (wait.remainingPartitions.contains(partition)) {
          schedulePoll();
        }
      } else if (wait.remainingPartitions.remove(partition) && wait.remainingPartitions.isEmpty()) {
        finishWait(wait);
      }
    }
  }

  /** The partitions that answer in one turn share the next poll. */
  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      timers.schedule(
          0,
          () -> {
            isPollScheduled = false;
            startPoll();
          });
    }
  }

  private void finishWait(Wait wait) {
    Consumer<Set<Integer>> onDone = callbacksByWait.remove(wait);
    if (onDone != null && writer.isOpen()) {
      onDone.accept(wait.remainingPartitions);
    }
  }

  static String describeLag(Set<Integer> partitions) {
    return "%d partitions, among them %s, did not answer within %d ms; see 'pawl cluster status'"
        .formatted(
            partitions.size(),
            partitions.stream().limit(MAX_NAMED_PARTITIONS).toList(),
            TIMEOUT_MILLIS);
  }
}
