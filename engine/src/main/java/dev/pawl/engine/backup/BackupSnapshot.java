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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot that a partition holds for one backup, if any. Its rows are committed, so a replica
 * serves them whether or not it still leads.
 */
final class BackupSnapshot {
  /** A backup renews its cuts more often than this, for as long as it runs. */
  private static final long TIMEOUT_NANOS = 60_000_000_000L;

  private static final int MAX_PAGE_BYTES = 3 << 20;

  private final int partitionId;
  private final Replica replica;
  private final PartitionState state;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final RequestErrors errors;
  private long backupId;
  private long deadlineNanos;
  private @Nullable Runnable onTaken;
  private @Nullable CutVersion version;
  private @Nullable BackupReader reader;
  private @Nullable SnapshotSource snapshot;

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

  /** Replaces any earlier cut by the next flush that starts. */
  void request(long newBackupId, Runnable onNewCutTaken) {
    close();
    backupId = newBackupId;
    onTaken = onNewCutTaken;
    renew();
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
      snapshot = replica.openSnapshot();
      callback.run();
    }
  }

  /** Answers {@code frame} and returns true if it is a request for the cut that is held. */
  boolean tryServe(ClientSession session, byte[] frame) {
    if (snapshot == null || Frames.getType(frame) != Frames.CALL) {
      return false;
    }
    Request<?> request = Frames.decodeRequest(frame, session.getPrincipal()).request();
    long requestId = Frames.getRequestId(frame);
    if (request instanceof ReadCut read && read.backupId() == backupId) {
      Failure refusal = session.reserveReply(requestId, MAX_PAGE_BYTES);
      if (refusal != null) {
        throw refusal.toException();
      }
      BackupReader rows = requireNonNull(reader);
      snapshot.read(
          DeferredErrors.wrapQuery(view -> rows.readPage(view, read.pageToken())),
          page -> session.send(encodeAnswer(requestId, page)));
    } else if (request instanceof HoldCut hold && hold.backupId() == backupId) {
      if (!hold.isNeeded()) {
        close();
      }
      session.send(encodeAnswer(requestId, Done::new));
    } else {
      return false;
    }
    renew();
    return true;
  }

  private byte[] encodeAnswer(long requestId, Supplier<? extends Record> result) {
    try {
      return Frames.encodeReply(requestId, partitionId, result.get());
    } catch (RuntimeException e) {
      return Frames.encodeFailure(requestId, partitionId, errors.reportError(e));
    }
  }

  private void renew() {
    deadlineNanos = scheduler.getNowNanos() + TIMEOUT_NANOS;
  }

  void closeIfExpired() {
    if (snapshot != null && scheduler.getNowNanos() > deadlineNanos) {
      close();
    }
  }

  void close() {
    if (snapshot != null) {
      snapshot.close();
    }
    snapshot = null;
    reader = null;
    onTaken = null;
  }
}
