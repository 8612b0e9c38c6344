package dev.pawl.client;

import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.OutputActivity;
import dev.pawl.protocol.PartitionRequest.WatchOutputs;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds one long poll in each partition on behalf of any number of consumers of single streams,
 * which then read only the partitions that have new outputs for them. It needs a cluster-wide
 * token, and sends nothing while it has no consumer. Thread-safe.
 */
public final class OutputWatcher {
  /** One consumer's interest in a stream. It must exist before that consumer's first read. */
  final class Registration {
    private final int streamId;

    // Indexed by partition - 1, and guarded by the watcher's monitor.
    private final long[] announcedSequences = new long[isWatching.length];
    private final long[] waitingCursors = new long[isWatching.length];
    private final @Nullable Runnable[] waitingReads = new Runnable[isWatching.length];

    private Registration(int streamId) {
      this.streamId = streamId;
    }

    /** Runs {@code read}, which must not block, once an output may follow {@code cursor}. */
    void readWhenBehind(int index, long cursor, Runnable read) {
      synchronized (OutputWatcher.this) {
        waitingCursors[index] = cursor;
        waitingReads[index] = read;
        announce(index, 0);
      }
    }

    void cancel() {
      synchronized (OutputWatcher.this) {
        registrationsByStreamId.computeIfPresent(
            streamId, (id, others) -> others.remove(this) && others.isEmpty() ? null : others);
      }
    }

    private void announce(int index, long sequence) {
      announcedSequences[index] = Math.max(announcedSequences[index], sequence);
      Runnable read = waitingReads[index];
      if (read != null && announcedSequences[index] > waitingCursors[index]) {
        waitingReads[index] = null;
        read.run();
      }
    }
  }

  private final PawlClient client;
  private final Scheduler scheduler;
  private final ReadPacer pacer;
  private final boolean[] isWatching;
  private final Map<Integer, Set<Registration>> registrationsByStreamId = new HashMap<>();

  OutputWatcher(PawlClient client, Scheduler scheduler) {
    this.client = client;
    this.scheduler = scheduler;
    isWatching = new boolean[client.getRouting().partitioner().partitionCount()];
    pacer = new ReadPacer(isWatching.length);
  }

  synchronized Registration register(int streamId) {
    Registration registration = new Registration(streamId);
    registrationsByStreamId.computeIfAbsent(streamId, id -> new HashSet<>()).add(registration);
    for (int index = 0; index < isWatching.length; index++) {
      if (!isWatching[index]) {
        scheduleWatch(index, PartitionRequest.STORED_CURSOR, 0);
      }
    }
    return registration;
  }

  private synchronized void scheduleWatch(int index, long cursor, long delayMillis) {
    isWatching[index] = !registrationsByStreamId.isEmpty();
    if (isWatching[index]) {
      scheduler.executeAfter(() -> startWatch(index, cursor), delayMillis);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startWatch(int index, long cursor) {
    long startMillis = Threads.getMonotonicMillis();
    client
        .call(
            index + 1,
            new WatchOutputs(cursor, ReadPacer.LONG_POLL_MILLIS),
            ReadPacer.LONG_POLL_TIMEOUT)
        .whenComplete(
            (activity, error) -> {
              if (activity == null) {
                scheduleWatch(index, PartitionRequest.STORED_CURSOR, ReadPacer.MAX_INTERVAL_MILLIS);
              } else {
                announceActivity(index, activity);
                scheduleWatch(index, activity.nextCursor(), pacer.getDelayMillis(startMillis));
              }
            });
  }

  private synchronized void announceActivity(int index, OutputActivity activity) {
    for (int streamId :
        activity.coversAllStreams() ? registrationsByStreamId.keySet() : activity.streamIds()) {
      for (Registration registration : registrationsByStreamId.getOrDefault(streamId, Set.of())) {
        registration.announce(index, activity.nextCursor());
      }
    }
  }
}
