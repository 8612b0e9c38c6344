package dev.pawl.replication.snapshot;

import dev.pawl.replication.log.ReplicaLog;
import dev.pawl.replication.replica.LocalReplica;
import dev.pawl.replication.transport.Envelope;
import dev.pawl.replication.transport.Message.SnapshotChunk;
import dev.pawl.replication.transport.Message.SnapshotResponse;
import dev.pawl.storage.SnapshotStore;
import org.jspecify.annotations.Nullable;

/** Stages the snapshots of one term's leader. Nothing changes until the last chunk has arrived. */
public final class SnapshotReceiver {
  /** A sender repeats its chunk once per election timeout, but may wait for its own disk. */
  private static final long MAX_SILENCE_IN_ELECTION_TIMEOUTS = 60;

  private final LocalReplica group;
  private SnapshotStore.@Nullable SnapshotSink sink;
  private long transferId;
  private long nextSequence;
  private long lastChunkNanos;
  private boolean isWriting;

  public SnapshotReceiver(LocalReplica group) {
    this.group = group;
  }

  /** {@code verifiedIndex} is how far the log is known to equal this leader's. */
  public void onChunk(Envelope envelope, SnapshotChunk chunk, long verifiedIndex) {
    lastChunkNanos = group.host.getNowNanos();
    boolean isNeeded = isNeeded(chunk, verifiedIndex);
    if (!isNeeded || chunk.rows().isEmpty()) {
      group.onSnapshotRequestAnswered();
    }
    if (chunk.transferId() > transferId) {
      abort();
      transferId = chunk.transferId();
      nextSequence = 0;
      sink = isNeeded && chunk.sequence() == 0 ? group.store.beginInstall() : null;
      if (sink != null && chunk.isShrinking()) {
        group.store.expectDeletion();
      }
    } else if (chunk.transferId() == transferId && !isNeeded) {
      abort();
    }
    if (sink == null || chunk.transferId() != transferId) {
      respond(envelope, chunk, true);
    } else if (!isWriting) {
      stageChunk(sink, envelope, chunk);
    }
  }

  public boolean isInProgress() {
    return sink != null;
  }

  /** Frees the space of a transfer that has ended. A full node may get no other to replace it. */
  public void onHeartbeatInterval() {
    if (sink == null) {
      return;
    }
    long timeoutNanos =
        group.host.storage.hasFreeSpace()
            ? MAX_SILENCE_IN_ELECTION_TIMEOUTS * group.host.electionTimeoutNanos
            : group.host.maxStallNanos;
    if (group.host.getNowNanos() - lastChunkNanos >= timeoutNanos) {
      abort();
    }
  }

  /** Discards a partly staged snapshot. */
  public void abort() {
    if (sink != null) {
      sink.abort();
      sink = null;
    }
    isWriting = false;
  }

  public void onTermChanged() {
    abort();
    transferId = 0;
  }

  /** A snapshot that the log already covers must not replace it: later entries would be lost. */
  private boolean isNeeded(SnapshotChunk chunk, long verifiedIndex) {
    ReplicaLog log = group.log;
    return chunk.isForced()
        ? verifiedIndex < log.getCommitIndex()
        : chunk.position().index() > log.getCommitIndex() && !log.contains(chunk.position());
  }

  private void stageChunk(
      SnapshotStore.SnapshotSink target, Envelope envelope, SnapshotChunk chunk) {
    if (chunk.sequence() != nextSequence) {
      respond(envelope, chunk, chunk.sequence() > nextSequence);
    } else if (chunk.rows().isEmpty()) {
      sink = null;
      group.installSnapshot(target, () -> respond(envelope, chunk, true));
    } else {
      isWriting = true;
      target.writeChunk(
          chunk.rows(),
          () -> {
            if (target.equals(sink)) {
              isWriting = false;
              nextSequence++;
              respond(envelope, chunk, false);
            }
          });
    }
  }

  private void respond(Envelope envelope, SnapshotChunk chunk, boolean isFinished) {
    group.reply(envelope, new SnapshotResponse(chunk.transferId(), chunk.sequence(), isFinished));
    group.activate();
  }
}
