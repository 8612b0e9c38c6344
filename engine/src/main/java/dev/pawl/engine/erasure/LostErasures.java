package dev.pawl.engine.erasure;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.protocol.Ledger.ErasedKey;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.replication.Replica;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the erasures that the catalog's ledger has and that an accepted loss has undone in this
 * partition. It applies no messages until then, so a repeat erases only what the original did. A
 * new leader starts from the beginning.
 */
final class LostErasures {
  private static final Logger LOG = LoggerFactory.getLogger(LostErasures.class);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final int partitionId;
  private final Replica replica;
  private final LeaderLog log;
  private final LeaderReadiness readiness;
  private final WaitingWork waiting;
  private final PartitionState state;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final ErasureRequests erasures;
  private @Nullable Deque<ErasedKeySearch> searches;

  LostErasures(
      int partitionId,
      Replica replica,
      PartitionState state,
      LeaderLog log,
      LeaderReadiness readiness,
      WaitingWork waiting,
      StreamDirectory directory,
      Scheduler scheduler,
      ErasureRequests erasures) {
    this.partitionId = partitionId;
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.readiness = readiness;
    this.waiting = waiting;
    this.directory = directory;
    this.scheduler = scheduler;
    this.erasures = erasures;
  }

  long getNextDeadlineNanos() {
    return canRunStep() ? scheduler.getNowNanos() + POLL_INTERVAL_NANOS : Long.MAX_VALUE;
  }

  private boolean canRunStep() {
    return readiness.awaitsOnlyLostErasures() && !replica.isHandingOver();
  }

  void runStep() {
    if (!canRunStep()) {
      return;
    }
    if (searches == null) {
      searches = createSearches();
    }
    while (!searches.isEmpty()) {
      if (!eraseFoundKeys(searches.element())) {
        return;
      }
      searches.remove();
    }
    log.append(RecordType.NOTE_REPEATED_ERASURES, 0, 0, 0, state.getPosition());
    waiting.wakeBlockedQueues();
  }

  private Deque<ErasedKeySearch> createSearches() {
    Partitioner partitioner = directory.getDefinitions().getPartitioner();
    Deque<ErasedKeySearch> created = new ArrayDeque<>();
    directory.getDefinitions().listErasedKeys().stream()
        .filter(this::isLost)
        .collect(groupingBy(ErasedKey::streamId, TreeMap::new, mapping(ErasedKey::digest, toSet())))
        .forEach(
            (streamId, digests) -> {
              StreamState stream = state.getStreams().find(streamId);
              if (stream != null) {
                LOG.warn(
                    "Partition {} repeats {} erasures of stream {}, which an accepted loss has undone",
                    partitionId,
                    digests.size(),
                    streamId);
                created.add(
                    new ErasedKeySearch(replica, state, waiting, partitioner, stream, digests));
              }
            });
    return created;
  }

  private boolean isLost(ErasedKey key) {
    StreamDefinition stream = directory.findDefinition(key.streamId());
    Partitioner partitioner = directory.getDefinitions().getPartitioner();
    return stream != null
        && key.getPosition() > state.getLossNotes().getRepeatedPosition()
        && state.getLostPositions().contains(key.getPosition())
        && partitioner.getSlices(stream).getPartition(key.digest().firstHash()) == partitionId;
  }

  /** Returns whether the search has ended, and all of its keys are erased. */
  private boolean eraseFoundKeys(ErasedKeySearch search) {
    ActiveStream stream = directory.find(search.getStreamId());
    if (stream == null) {
      return true;
    }
    boolean hasEnded = search.runStep();
    Deque<byte[]> keys = search.getFoundKeys();
    while (!keys.isEmpty()
        && erasures.canStartErasure(stream.tenant().getId())
        && erasures.tryErase(stream, Slice.of(keys.element()))) {
      keys.remove();
    }
    return hasEnded && keys.isEmpty();
  }
}
