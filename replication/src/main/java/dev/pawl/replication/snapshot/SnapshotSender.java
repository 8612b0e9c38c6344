package dev.pawl.replication.snapshot;

import dev.pawl.replication.log.SnapshotMetadata;
import dev.pawl.replication.loop.HostContext;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.replica.LocalReplica;
import dev.pawl.replication.transport.Message;
import dev.pawl.replication.transport.Message.SnapshotChunk;
import dev.pawl.replication.transport.Message.SnapshotResponse;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.SnapshotStore;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the store's key space to one follower, one chunk at a time. It first has the store flushed:
 * the entries since the last flush would cost both nodes more than the rows that they change.
 */
public final class SnapshotSender {
  /** A follower with a hung disk releases its transfer permit after this many repetitions. */
  private static final int MAX_RESEND_COUNT = 10;

  /** How long a transfer waits for a flush that reaches {@link #minTerm}. */
  private static final long MIN_TERM_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final LocalReplica group;
  private final HostContext host;
  private final Consumer<Message> follower;
  private final long transferId;
  private final boolean isForced;
  private final boolean isShrinking;
  private final long minTerm;
  private long minTermDeadlineNanos;
  private boolean hasPermit;

  /** The entry that the snapshot should include. */
  private long flushIndex;

  private long flushDeadlineNanos;
  private SnapshotStore.@Nullable SnapshotSource source;
  private LogPosition position = LogPosition.ZERO;
  private @Nullable SnapshotChunk unacknowledgedChunk;
  private long nextSequence;
  private long resendNanos;
  private int resendCount;
  private boolean isReading;
  private boolean isFinished;

  public SnapshotSender(
      LocalReplica group,
      Consumer<Message> follower,
      boolean isForced,
      boolean isShrinking,
      long minTerm) {
    this.minTerm = minTerm;
    this.group = group;
    this.follower = follower;
    this.isForced = isForced;
    this.isShrinking = isShrinking;
    host = group.host;
    transferId = ++host.lastTransferId;
  }

  /** Returns the last entry that the snapshot makes unnecessary, as far as that is known. */
  public long getCoveredIndex() {
    if (source != null) {
      return position.index();
    }
    return hasPermit ? flushIndex : Long.MAX_VALUE;
  }

  /** Returns whether the transfer has ended, in success or not; a probe tells which. */
  public boolean isFinished() {
    return isFinished;
  }

  public void onResponse(SnapshotResponse response) {
    if (response.transferId() != transferId) {
      return;
    }
    isFinished |= response.isFinished();
    if (unacknowledgedChunk != null && response.sequence() == unacknowledgedChunk.sequence()) {
      unacknowledgedChunk = null;
    }
  }

  public void process() {
    if (isFinished || isReading) {
      return;
    }
    if (source == null) {
      if (!pollFlush()) {
        return;
      }
      position = group.log.getStoredCut().position();
      source = group.store.openSnapshot();
    }
    if (unacknowledgedChunk != null) {
      sendIfDue(unacknowledgedChunk);
      return;
    }
    if (host.catchUpThrottle.tryAcquireBytes(group, host.throttledChunkBytes)) {
      isReading = true;
      source.readChunk(host.throttledChunkBytes, this::onRows);
    }
  }

  public void close() {
    if (source != null) {
      source.close();
    }
    if (hasPermit) {
      host.catchUpThrottle.releaseTransfer();
    }
  }

  /**
   * Takes a permit and starts a flush; returns whether that has ended or timed out. A store with
   * references to the log is never sent.
   */
  private boolean pollFlush() {
    if (!hasPermit) {
      if (!host.catchUpThrottle.tryAcquireTransfer(group)) {
        return false;
      }
      hasPermit = true;
      minTermDeadlineNanos = host.getNowNanos() + MIN_TERM_TIMEOUT_NANOS;
      requestFlush();
    }
    SnapshotMetadata cut = group.log.getStoredCut();
    boolean hasTimedOut = host.getNowNanos() >= flushDeadlineNanos;
    if (cut.hasReferences() && hasTimedOut) {
      // The flush may wait for a commit that needs this follower.
      if (group.log.getCommitIndex() == flushIndex) {
        group.discardSpeculativeState();
      }
      requestFlush();
    }
    return !cut.hasReferences()
        && (cut.position().term() >= minTerm || host.getNowNanos() >= minTermDeadlineNanos)
        && (cut.position().index() >= flushIndex || hasTimedOut);
  }

  private void requestFlush() {
    flushIndex = group.log.getCommitIndex();
    flushDeadlineNanos = host.getNowNanos() + host.electionTimeoutNanos;
    group.requestFlush();
  }

  private void onRows(List<KeyValue> rows) {
    long readBytes =
        rows.stream().mapToLong(row -> row.key().length + (long) row.value().length).sum();
    host.catchUpThrottle.releaseBytes(host.throttledChunkBytes - readBytes);
    isReading = false;
    unacknowledgedChunk =
        new SnapshotChunk(transferId, nextSequence++, position, isForced, isShrinking, rows);
    resendNanos = 0;
    resendCount = 0;
    group.activate();
  }

  private void sendIfDue(SnapshotChunk chunk) {
    if (host.getNowNanos() < resendNanos) {
      return;
    }
    if (resendCount++ > MAX_RESEND_COUNT) {
      isFinished = true;
    } else {
      follower.accept(chunk);
      resendNanos = host.getNowNanos() + host.electionTimeoutNanos;
    }
  }
}
