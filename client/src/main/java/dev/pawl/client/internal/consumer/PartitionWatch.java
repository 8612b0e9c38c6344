package dev.pawl.client.internal.consumer;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.internal.consumer.SharedWatch.Registration;
import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Retries;
import dev.pawl.client.internal.transport.Scheduler;
import dev.pawl.client.internal.transport.Threads;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.IdleRead;
import dev.pawl.protocol.PartitionRequest.OutputActivity;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.WatchOutputs;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.node.Pool;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * An {@code OutputWatcher}'s calls to one partition: one long poll, one call that checks a batch of
 * reads for outputs, and a few reads that have some. The watcher's monitor guards it.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class PartitionWatch {
  /** Over all partitions, as far as {@link #MIN_ACTIVE_READS} for each allows. */
  private static final int MAX_ACTIVE_READS = 1024;

  private static final int MIN_ACTIVE_READS = 8;

  private final SharedWatch watcher;
  private final Map<Integer, Set<Registration>> registrationsByStreamId;
  private final ClusterClient client;
  private final Scheduler scheduler;
  private final int partition;
  private final ReadPacer pacer;
  private final Pool activeReads;
  private final Set<Registration> probes = new HashSet<>();
  private final Map<Integer, Set<Registration>> readsByOwnerId = new LinkedHashMap<>();
  private Set<Registration> uncheckedReads = new LinkedHashSet<>();

  /** Up to this sequence, the long poll has not told which streams have outputs. */
  private long unreportedSequence;

  private long lastCheckMillis;
  private long lastProbeMillis = Threads.getMonotonicMillis();
  private int readerCount;
  private boolean isWatching;
  private boolean isChecking;

  PartitionWatch(
      SharedWatch watcher,
      Map<Integer, Set<Registration>> registrationsByStreamId,
      ClusterClient client,
      Scheduler scheduler,
      int partition,
      int partitionCount) {
    this.watcher = watcher;
    this.registrationsByStreamId = registrationsByStreamId;
    this.client = client;
    this.scheduler = scheduler;
    this.partition = partition;
    pacer = new ReadPacer(partitionCount);
    activeReads = new Pool("reads", Math.max(MIN_ACTIVE_READS, MAX_ACTIVE_READS / partitionCount));
  }

  void addReader() {
    readerCount++;
  }

  /** Has a waiting read of {@code registration} checked every few seconds. */
  void addProbe(Registration registration) {
    probes.add(registration);
  }

  void remove(Registration registration) {
    readerCount--;
    probes.remove(registration);
    uncheckedReads.remove(registration);
    readsByOwnerId.computeIfPresent(
        registration.ownerId,
        (id, reads) -> reads.remove(registration) && reads.isEmpty() ? null : reads);
  }

  void requestRead(Registration registration, boolean expectsOutputs) {
    registration.isWaiting[registration.getIndex(partition)] = false;
    if (expectsOutputs) {
      readsByOwnerId
          .computeIfAbsent(registration.ownerId, id -> new LinkedHashSet<>())
          .add(registration);
      startReads();
    } else {
      uncheckedReads.add(registration);
      scheduleCheck();
    }
  }

  void readIfBehind(Registration registration) {
    int index = registration.getIndex(partition);
    if (index < 0) {
      return;
    }
    long cursor = registration.waitingCursors[index];
    boolean hasOutputs = registration.announcedSequences[index] > cursor;
    if (registration.isWaiting[index] && (hasOutputs || unreportedSequence > cursor)) {
      requestRead(registration, hasOutputs);
    }
  }

  void startWatch() {
    if (!isWatching) {
      scheduleWatch(PartitionRequest.STORED_CURSOR, 0);
    }
  }

  private void scheduleWatch(long cursor, long delayMillis) {
    isWatching = readerCount > 0;
    if (isWatching) {
      scheduler.executeAfter(() -> sendWatch(cursor), delayMillis);
    }
  }

  private void sendWatch(long cursor) {
    long startMillis = Threads.getMonotonicMillis();
    client
        .call(
            partition,
            new WatchOutputs(cursor, ReadPacer.LONG_POLL_MILLIS),
            ReadPacer.LONG_POLL_TIMEOUT)
        .whenComplete((activity, error) -> onWatchEnd(activity, startMillis));
  }

  private void onWatchEnd(@Nullable OutputActivity activity, long startMillis) {
    synchronized (watcher) {
      if (activity == null) {
        scheduleWatch(PartitionRequest.STORED_CURSOR, ReadPacer.MAX_INTERVAL_MILLIS);
        return;
      }
      for (int streamId : activity.streamIds()) {
        for (Registration registration : registrationsByStreamId.getOrDefault(streamId, Set.of())) {
          int index = registration.getIndex(partition);
          if (index >= 0) {
            registration.announcedSequences[index] = activity.nextCursor();
            readIfBehind(registration);
          }
        }
      }
      if (activity.coversAllStreams()) {
        unreportedSequence = activity.nextCursor();
        registrationsByStreamId.values().forEach(others -> others.forEach(this::readIfBehind));
      }
      long nowMillis = Threads.getMonotonicMillis();
      if (nowMillis - lastProbeMillis >= ReadPacer.LONG_POLL_MILLIS) {
        lastProbeMillis = nowMillis;
        probes.stream()
            .filter(probe -> probe.isWaiting[probe.getIndex(partition)])
            .forEach(probe -> requestRead(probe, /* expectsOutputs= */ false));
      }
      scheduleWatch(activity.nextCursor(), pacer.getDelayMillis(startMillis));
    }
  }

  private void scheduleCheck() {
    if (!isChecking && !uncheckedReads.isEmpty()) {
      isChecking = true;
      boolean isBatchFull = uncheckedReads.size() >= WatchOutputs.MAX_CHECKED_READS;
      scheduler.executeAfter(
          this::sendCheck, isBatchFull ? 0 : pacer.getDelayMillis(lastCheckMillis));
    }
  }

  private void sendCheck() {
    List<Registration> batch = new ArrayList<>();
    synchronized (watcher) {
      lastCheckMillis = Threads.getMonotonicMillis();
      while (batch.size() < WatchOutputs.MAX_CHECKED_READS && !uncheckedReads.isEmpty()) {
        batch.add(removeFirst(uncheckedReads));
      }
      if (uncheckedReads.isEmpty()) {
        uncheckedReads = new LinkedHashSet<>(); // A hash table never shrinks.
      }
    }
    List<ReadOutputs> reads = batch.stream().map(it -> it.reader.createRequest(partition)).toList();
    client
        .call(partition, new WatchOutputs(PartitionRequest.STORED_CURSOR, 0, reads))
        .whenComplete((activity, error) -> onCheckEnd(batch, activity, findOutage(error)));
  }

  private void onCheckEnd(
      List<Registration> batch, @Nullable OutputActivity activity, @Nullable PawlException outage) {
    BitSet idleOffsets = new BitSet();
    if (activity != null) {
      long sequence = activity.nextCursor();
      for (IdleRead idle : activity.idleReads()) {
        idleOffsets.set(idle.index());
        OutputPage page =
            new OutputPage(
                List.of(),
                sequence,
                sequence,
                idle.startCursor(),
                idle.checkedPosition(),
                idle.subscriptionId());
        batch.get(idle.index()).reader.onIdlePage(partition, page);
      }
    }
    synchronized (watcher) {
      if (outage != null) {
        batch.forEach(registration -> registration.reader.onFailure(partition, outage));
        failReads(uncheckedReads, outage);
      } else {
        for (int offset = 0; offset < batch.size(); offset++) {
          if (!idleOffsets.get(offset)) {
            batch.get(offset).requestRead(partition, /* expectsOutputs= */ true);
          }
        }
      }
      isChecking = false;
      scheduleCheck();
    }
  }

  /** Owners take turns, and none has more reads in progress than it leaves to the others. */
  private void startReads() {
    for (int refusalCount = 0;
        refusalCount < readsByOwnerId.size()
            && activeReads.getUsedAmount() < activeReads.getCapacity(); ) {
      int ownerId = readsByOwnerId.keySet().iterator().next();
      Set<Registration> reads = requireNonNull(readsByOwnerId.remove(ownerId));
      if (activeReads.tryAcquire(ownerId, 1)) {
        Registration registration = removeFirst(reads);
        scheduler.executeAfter(() -> sendRead(registration), 0);
      } else {
        refusalCount++;
      }
      if (!reads.isEmpty()) {
        readsByOwnerId.put(ownerId, reads);
      }
    }
  }

  private static Registration removeFirst(Set<Registration> queue) {
    Registration first = queue.iterator().next();
    queue.remove(first);
    return first;
  }

  private void sendRead(Registration registration) {
    registration
        .reader
        .startRead(partition)
        .whenComplete((page, error) -> onReadEnd(registration.ownerId, findOutage(error)));
  }

  /** After a timeout, the owner's queued reads are checked, or each would wait for its own. */
  private void onReadEnd(int ownerId, @Nullable PawlException outage) {
    synchronized (watcher) {
      activeReads.release(ownerId, 1);
      Set<Registration> queued = outage == null ? null : readsByOwnerId.remove(ownerId);
      if (queued != null) {
        queued.forEach(registration -> requestRead(registration, /* expectsOutputs= */ false));
      }
      startReads();
    }
  }

  private void failReads(Set<Registration> registrations, PawlException outage) {
    registrations.forEach(registration -> registration.reader.onFailure(partition, outage));
    registrations.clear();
  }

  /** Returns the failure of a call that has timed out, or null after any other outcome. */
  private static @Nullable PawlException findOutage(@Nullable Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    return cause instanceof PawlException failure && Retries.isRetriable(failure.getCode())
        ? failure
        : null;
  }
}
