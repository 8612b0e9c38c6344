package dev.pawl.engine.backup;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.directory.LostVersions;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.rows.DeferredErrors;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.CutVersion;
import dev.pawl.protocol.PartitionRequest.HoldCut;
import dev.pawl.protocol.PartitionRequest.ReadCut;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.node.RequestErrors;
import dev.pawl.replication.Replica;
import dev.pawl.storage.SnapshotStore.SnapshotSource;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots that a partition holds for running backups. Their rows are committed, so a replica
 * serves them whether or not it still leads.
 */
final class BackupSnapshot {
  /** A backup renews its cuts more often than this, for as long as it runs. */
  private static final long TIMEOUT_NANOS = 60_000_000_000L;

  private static final int MAX_PAGE_BYTES = 3 << 20;

  /**
   * Each keeps the files of its flush. A further cut replaces the one that was used longest ago.
   */
  private static final int MAX_CUT_COUNT = 4;

  private record HeldCut(BackupReader reader, SnapshotSource snapshot, long deadlineNanos) {}

  private final int partitionId;
  private final Replica replica;
  private final PartitionState state;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final RequestErrors errors;

  /** In the order of their last use. */
  private final SequencedMap<Long, HeldCut> cutsByBackupId = new LinkedHashMap<>();

  private long requestedId;
  private @Nullable Runnable onTaken;
  private @Nullable CutVersion version;
  private @Nullable BackupReader reader;

  BackupSnapshot(
      int partitionId,
      Replica replica,
      PartitionState state,
      StreamDirectory directory,
      Scheduler scheduler,
      RequestErrors errors) {
    this.errors = errors;
    this.partitionId = partitionId;
    this.replica = replica;
    this.state = state;
    this.directory = directory;
    this.scheduler = scheduler;
  }

  /** Makes the next flush that starts a cut, in place of any that is not complete yet. */
  void request(long newBackupId, Runnable onNewCutTaken) {
    requestedId = newBackupId;
    onTaken = onNewCutTaken;
    reader = null;
    replica.requestFlush();
  }

  void onCollecting() {
    if (onTaken != null) {
      version =
          new CutVersion(
              replica.getHistoryEpoch(),
              replica.getAppliedIndex(),
              directory.getDefinitions().getRevision());
      reader =
          new BackupReader(
              partitionId,
              state,
              directory.getDefinitions(),
              LostVersions.createResolver(state, directory));
    }
  }

  /** Returns that of the last cut. */
  @Nullable CutVersion findVersion() {
    return version;
  }

  void onChangesStored() {
    Runnable callback = onTaken;
    if (callback != null && reader != null) {
      onTaken = null;
      release(requestedId);
      if (cutsByBackupId.size() == MAX_CUT_COUNT) {
        release(cutsByBackupId.sequencedKeySet().getFirst());
      }
      hold(requestedId, reader, replica.openSnapshot());
      reader = null;
      callback.run();
    }
  }

  /** Answers {@code frame} and returns true if it is a request for a cut that is held. */
  boolean tryServe(ClientSession session, byte[] frame) {
    if (cutsByBackupId.isEmpty() || Frames.getType(frame) != Frames.CALL) {
      return false;
    }
    Request<?> request = Frames.decodeRequest(frame, session.getPrincipal()).request();
    long requestId = Frames.getRequestId(frame);
    if (request instanceof ReadCut read && cutsByBackupId.containsKey(read.backupId())) {
      HeldCut cut = requireNonNull(cutsByBackupId.get(read.backupId()));
      Failure refusal = session.reserveReply(requestId, MAX_PAGE_BYTES);
      if (refusal != null) {
        throw refusal.toException();
      }
      hold(read.backupId(), cut.reader(), cut.snapshot());
      cut.snapshot()
          .read(
              DeferredErrors.wrapQuery(view -> cut.reader().readPage(view, read.pageToken())),
              page -> session.send(encodeAnswer(requestId, page)));
    } else if (request instanceof HoldCut hold && cutsByBackupId.containsKey(hold.backupId())) {
      HeldCut cut = requireNonNull(cutsByBackupId.get(hold.backupId()));
      if (hold.isNeeded()) {
        hold(hold.backupId(), cut.reader(), cut.snapshot());
      } else {
        release(hold.backupId());
      }
      session.send(encodeAnswer(requestId, Done::new));
    } else {
      return false;
    }
    return true;
  }

  private byte[] encodeAnswer(long requestId, Supplier<? extends Record> result) {
    try {
      return Frames.encodeReply(requestId, partitionId, result.get());
    } catch (RuntimeException e) {
      return Frames.encodeFailure(requestId, partitionId, errors.reportError(e));
    }
  }

  private void hold(long backupId, BackupReader rows, SnapshotSource snapshot) {
    cutsByBackupId.putLast(
        backupId, new HeldCut(rows, snapshot, scheduler.getNowNanos() + TIMEOUT_NANOS));
  }

  private void release(long backupId) {
    HeldCut cut = cutsByBackupId.remove(backupId);
    if (cut != null) {
      cut.snapshot().close();
    }
  }

  void closeIfExpired() {
    while (!cutsByBackupId.isEmpty()
        && scheduler.getNowNanos() > cutsByBackupId.sequencedValues().getFirst().deadlineNanos()) {
      release(cutsByBackupId.sequencedKeySet().getFirst());
    }
  }

  void close() {
    cutsByBackupId.values().forEach(cut -> cut.snapshot().close());
    cutsByBackupId.clear();
    reader = null;
    onTaken = null;
  }
}
