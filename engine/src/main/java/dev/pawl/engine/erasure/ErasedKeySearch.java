package dev.pawl.engine.erasure;

import dev.pawl.engine.instances.InstanceScan;
import dev.pawl.engine.log.Format1Entry;
import dev.pawl.engine.log.RecordCursor;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.TenantExtracts;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.RetainedLog;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Streams;
import dev.pawl.protocol.Ledger.KeyDigest;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.replication.Replica;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the keys of one stream that have given digests, among its instances, dead letters, outputs
 * and history. The partition must apply no messages meanwhile.
 */
final class ErasedKeySearch {
  private static final Logger LOG = LoggerFactory.getLogger(ErasedKeySearch.class);
  private static final int PAGE_BYTES = 256 << 10;
  private static final int PAGE_COUNT = 1_024;

  private final Replica replica;
  private final Partitioner partitioner;
  private final StreamState stream;
  private final RetainedLog retained;
  private final Set<KeyDigest> missingDigests;
  private final Deque<byte[]> foundKeys = new ArrayDeque<>();

  /** Each runs one step, and returns whether its part of the search has ended. */
  private final Deque<BooleanSupplier> scans = new ArrayDeque<>();

  private boolean isReading;

  ErasedKeySearch(
      Replica replica,
      PartitionState state,
      WaitingWork waiting,
      Partitioner partitioner,
      StreamState stream,
      Set<KeyDigest> digests) {
    this.replica = replica;
    this.partitioner = partitioner;
    this.stream = stream;
    retained = state.getRetained();
    missingDigests = new HashSet<>(digests);
    for (int moduleId : stream.getModuleIds()) {
      if (!Streams.isSequenceOwnerId(moduleId)) {
        InstanceScan scan = new InstanceScan(replica, state, waiting, Bytes.EMPTY);
        scans.add(() -> scanInstances(scan, moduleId));
      }
    }
    scans.add(new RetainedScan(/* hasOutputs= */ false)::runStep);
    scans.add(new RetainedScan(/* hasOutputs= */ true)::runStep);
    scans.add(new HistoryScan()::runStep);
  }

  int getStreamId() {
    return stream.getId();
  }

  /** Returns the keys found so far. The caller removes those that it has erased. */
  Deque<byte[]> getFoundKeys() {
    return foundKeys;
  }

  /** Advances the search unless it waits for a read, and returns whether it has ended. */
  boolean runStep() {
    while (!isReading && !missingDigests.isEmpty() && !scans.isEmpty()) {
      if (!scans.element().getAsBoolean()) {
        return false;
      }
      scans.remove();
    }
    return !isReading;
  }

  private void visitKey(byte[] key) {
    if (missingDigests.remove(KeyDigest.compute(partitioner, stream.getId(), key))) {
      foundKeys.add(key);
    }
  }

  private boolean scanInstances(InstanceScan scan, int moduleId) {
    Task.Progress progress;
    // A batch is bounded, and the next one is read in the background.
    do {
      progress = scan.runStep(moduleId, this::visitInstance);
    } while (progress == Task.Progress.YIELDED);
    return progress == Task.Progress.DONE;
  }

  private Task.Progress visitInstance(Slice key) {
    visitKey(key.toByteArray());
    return Task.Progress.DONE;
  }

  private final class RetainedScan {
    private final boolean hasOutputs;
    private final long lastSequence = retained.getLastSequence();
    private long cursor;

    RetainedScan(boolean hasOutputs) {
      this.hasOutputs = hasOutputs;
    }

    boolean runStep() {
      if (cursor >= lastSequence) {
        return true;
      }
      isReading = true;
      Consumer<RetainedLog.Page> onListed = listed -> readKeys(listed.select(cursor, PAGE_BYTES));
      if (hasOutputs) {
        retained.listOutputs(stream.getId(), cursor, PAGE_COUNT, onListed);
      } else {
        retained.listDeadLetters(stream.getId(), cursor, PAGE_COUNT, onListed);
      }
      return false;
    }

    private void readKeys(RetainedLog.Page page) {
      retained.readKeys(
          page.entries(),
          keys -> {
            keys.get().forEach(key -> visitKey(key.getBytes(StandardCharsets.UTF_8)));
            cursor = page.throughSequence();
            isReading = false;
          });
    }
  }

  /** During a read, only the reading thread uses it. Nothing changes the digests meanwhile. */
  private final class HistoryScan implements GroupLog.HistoryVisitor {
    /** Ends a read, since all partitions of a node share the threads that read history. */
    private static final int MAX_READ_BYTES = 16 << 20;

    private final List<byte[]> matchingKeys = new ArrayList<>();
    private final int streamId = stream.getId();
    private final int tenantId = stream.getTenantId();
    private long nextIndex = replica.getAppliedIndex();
    private long readBytes = MAX_READ_BYTES;

    boolean runStep() {
      if (readBytes < MAX_READ_BYTES) {
        return true;
      }
      readBytes = 0;
      isReading = true;
      replica.readHistory(
          nextIndex,
          this,
          () -> {
            matchingKeys.forEach(ErasedKeySearch.this::visitKey);
            matchingKeys.clear();
            isReading = false;
          });
      return false;
    }

    @Override
    public int getOwnerId() {
      return tenantId;
    }

    @Override
    public boolean visit(LogEntry entry) {
      if (entry.isCommand()) {
        visitCommand(Format1Entry.translate(TenantExtracts.unwrapEntry(entry.payload()), 0));
      }
      nextIndex = entry.index() - 1;
      readBytes += entry.payload().length;
      return readBytes < MAX_READ_BYTES;
    }

    private void visitCommand(byte[] command) {
      for (RecordCursor record = new RecordCursor().openEntry(command); record.advance(); ) {
        if (record.getType() == RecordType.SUBJECT && record.getStreamId() == streamId) {
          byte[] key = record.getKey().toByteArray();
          if (missingDigests.contains(KeyDigest.compute(partitioner, streamId, key))) {
            matchingKeys.add(key);
          }
        }
      }
    }

    /** No replay reads past the damage either. */
    @Override
    public void onDamage(String description) {
      LOG.warn("Ending the search for erased keys of stream {}: {}", streamId, description);
    }
  }
}
