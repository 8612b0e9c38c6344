package dev.pawl.verify.simulation.cluster;

import dev.pawl.engine.log.CompressedInputs;
import dev.pawl.protocol.time.MonotonicTime;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.replication.Replica;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.HistorySplitter;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.SnapshotStore;
import dev.pawl.storage.Storage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * Watches every node's log for payloads and outputs, without decoding its records: each starts with
 * {@link #MARKER} and a unique token, which is the message id or the callback's random value.
 */
public final class DurabilityMonitor {
  public static final long MARKER = 0x7a3c91e5d2b8406fL;
  private static final int REQUIRED_COPY_COUNT = 2;

  private static final class Copies {
    final long firstAppendNanos;
    final BitSet syncedNodeIds = new BitSet();

    Copies(long firstAppendNanos) {
      this.firstAppendNanos = firstAppendNanos;
    }
  }

  private record Append(int nodeId, int groupId, long index, long term, Copies copies) {}

  private record EntryId(int groupId, long index, long term) {}

  private final Environment environment;
  private final HistoryMonitor history;
  private final TenantHistoryMonitor tenantHistory = new TenantHistoryMonitor();
  private final Map<EntryId, List<Copies>> copiesByEntry = new HashMap<>();
  private final Map<List<Integer>, SnapshotStore> storesByNodeAndGroup = new HashMap<>();
  private final Map<List<Integer>, GroupLog> logsByNodeAndGroup = new HashMap<>();
  private final Set<Append> unsyncedAppends = new LinkedHashSet<>();
  private final Map<Long, Copies> copiesByToken = new HashMap<>();

  DurabilityMonitor(Environment environment, HistoryMonitor history) {
    this.history = history;
    this.environment = environment;
  }

  Storage monitor(int nodeId, Storage storage) {
    return new MonitoredStorage(nodeId, storage);
  }

  public TenantHistoryMonitor getTenantHistory() {
    return tenantHistory;
  }

  /** Returns the store of an open replica. */
  public SnapshotStore getStore(int nodeId, int groupId) {
    return Objects.requireNonNull(storesByNodeAndGroup.get(List.of(nodeId, groupId)));
  }

  /** Returns the log of an open replica. */
  public GroupLog getLog(int nodeId, int groupId) {
    return Objects.requireNonNull(logsByNodeAndGroup.get(List.of(nodeId, groupId)));
  }

  /** Checks that what a client has just received was fsynced on enough nodes. */
  public void requireDurable(long token, Object description) {
    Copies copies = copiesByToken.get(token);
    BitSet nodeIds = copies == null ? new BitSet() : copies.syncedNodeIds;
    Invariant.P5_DURABLE_BEFORE_RELEASE.require(
        nodeIds.cardinality() >= REQUIRED_COPY_COUNT,
        "%s was released when only nodes %s had fsynced it",
        description,
        nodeIds);
  }

  /** Returns when a leader logged {@code token}, which {@link #requireDurable} has accepted. */
  public long getFirstAppendNanos(long token) {
    return Objects.requireNonNull(copiesByToken.get(token)).firstAppendNanos;
  }

  private void markSynced(Append append) {
    unsyncedAppends.remove(append);
    append.copies().syncedNodeIds.set(append.nodeId());
  }

  private final class MonitoredStorage implements Storage {
    private final int nodeId;
    private final Storage storage;
    private List<Append> appendsSinceSync = new ArrayList<>();
    private boolean isHandlingDamage;

    MonitoredStorage(int nodeId, Storage storage) {
      this.nodeId = nodeId;
      this.storage = storage;
    }

    @Override
    public GroupLog openLog(int groupId) {
      GroupLog log = storage.openLog(groupId);
      logsByNodeAndGroup.put(List.of(nodeId, groupId), log);
      // A write can reach the disk although its fsync never returned. That may show only after
      // several boots, when a copy of that disk is restored.
      for (Append append : List.copyOf(unsyncedAppends)) {
        if (append.nodeId() == nodeId
            && append.groupId() == groupId
            && append.index() >= log.getBaseIndex()
            && append.index() <= log.getLastIndex()
            && log.getTerm(append.index()) == append.term()) {
          markSynced(append);
        }
      }
      return new MonitoredLog(
          log,
          entry -> recordAppend(groupId, entry, log.getTerm(entry.index() - 1)),
          history::onHistoryExpired);
    }

    @Override
    public void sync(Runnable onDurable) {
      storage.sync(trackSync(onDurable));
    }

    @Override
    public void syncAndConfirm(Runnable onDurable) {
      storage.syncAndConfirm(trackSync(onDurable));
    }

    private Runnable trackSync(Runnable onDurable) {
      List<Append> appends = appendsSinceSync;
      appendsSinceSync = new ArrayList<>();
      return () -> {
        appends.forEach(DurabilityMonitor.this::markSynced);
        onDurable.run();
      };
    }

    private void recordAppend(int groupId, LogEntry entry, long previousTerm) {
      history.onAppend(groupId, entry);
      tenantHistory.onAppend(groupId, entry, previousTerm);
      List<Copies> entryCopies =
          copiesByEntry.computeIfAbsent(
              new EntryId(groupId, entry.index(), entry.term()), _ -> findCopies(groupId, entry));
      for (Copies copies : entryCopies) {
        Append append = new Append(nodeId, groupId, entry.index(), entry.term(), copies);
        appendsSinceSync.add(append);
        unsyncedAppends.add(append);
      }
    }

    private List<Copies> findCopies(int groupId, LogEntry entry) {
      byte[] payload =
          groupId != Replica.CATALOG_GROUP_ID && entry.type() == LogEntry.COMMAND
              ? CompressedInputs.decompressEntry(entry.payload())
              : entry.payload();
      List<Copies> found = new ArrayList<>();
      for (int offset = 0; offset + 2 * Long.BYTES <= payload.length; offset++) {
        if (Bytes.getLong(payload, offset) == MARKER) {
          long token = Bytes.getLong(payload, offset + Long.BYTES);
          found.add(
              copiesByToken.computeIfAbsent(token, _ -> new Copies(environment.getNowNanos())));
        }
      }
      return found;
    }

    @Override
    public Set<Integer> getRecoveredGroupIds() {
      return storage.getRecoveredGroupIds();
    }

    @Override
    public SnapshotStore openStore(int groupId) {
      SnapshotStore store = storage.openStore(groupId);
      storesByNodeAndGroup.put(List.of(nodeId, groupId), store);
      return store;
    }

    @Override
    public long getContinuityId() {
      return storage.getContinuityId();
    }

    @Override
    public void requireSyncForContinuity() {
      storage.requireSyncForContinuity();
    }

    @Override
    public void renewRestartMarker(long lifetimeMillis) {
      storage.renewRestartMarker(lifetimeMillis);
    }

    @Override
    public void deleteGroup(int groupId) {
      if (!isHandlingDamage) {
        history.checkDeletion(nodeId, groupId);
      }
      storage.deleteGroup(groupId);
    }

    @Override
    public boolean hasFreeSpace() {
      return storage.hasFreeSpace();
    }

    @Override
    public boolean isSpaceExhausted() {
      return storage.isSpaceExhausted();
    }

    @Override
    public long getReportedFreeBytes() {
      return storage.getReportedFreeBytes();
    }

    @Override
    public void addIntakeBytes(long sizeBytes, long followerFreeBytes, MonotonicTime now) {
      storage.addIntakeBytes(sizeBytes, followerFreeBytes, now);
    }

    @Override
    public boolean isIntakeRateExceeded(MonotonicTime now) {
      return storage.isIntakeRateExceeded(now);
    }

    @Override
    public void setHistorySplitter(HistorySplitter splitter) {
      storage.setHistorySplitter(splitter);
    }

    @Override
    public void reportClockDisagreement() {
      storage.reportClockDisagreement();
    }

    @Override
    public void reportLeaderTime(long leaderMillis) {
      storage.reportLeaderTime(leaderMillis);
    }

    @Override
    public long getTenantLimitBytes() {
      return storage.getTenantLimitBytes();
    }

    @Override
    public void setOwner(long clusterId, int ownerId) {
      storage.setOwner(clusterId, ownerId);
    }

    @Override
    public void setDamageListener(IntConsumer listener) {
      storage.setDamageListener(
          groupId -> {
            history.onDataLost();
            isHandlingDamage = true;
            listener.accept(groupId);
            isHandlingDamage = false;
          });
    }

    @Override
    public void deleteQuarantinedData(int groupId) {
      storage.deleteQuarantinedData(groupId);
    }
  }
}
