package dev.pawl.replication;

import dev.pawl.replication.Message.SnapshotChunk;
import dev.pawl.replication.Message.SnapshotResponse;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.SnapshotStore;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the store's key space to one follower, one chunk at a time. */
final class SnapshotSender {
  /** A follower with a hung disk releases its transfer permit after this many repetitions. */
  private static final int MAX_RESEND_COUNT = 10;

  private final Group group;
  private final HostContext host;
  private final Consumer<Message> follower;
  private final long transferId;
  private final boolean isForced;
  private final boolean isShrinking;
  private SnapshotStore.@Nullable SnapshotSource source;
  private LogPosition position = LogPosition.ZERO;
  private @Nullable SnapshotChunk unacknowledgedChunk;
  private long nextSequence;
  private long resendNanos;
  private int resendCount;
  private boolean isReading;
  private boolean isFinished;

  SnapshotSender(Group group, Consumer<Message> follower, boolean isForced, boolean isShrinking) {
    this.group = group;
    this.follower = follower;
    this.isForced = isForced;
    this.isShrinking = isShrinking;
    host = group.host;
    transferId = ++host.lastTransferId;
  }

  /** Returns whether the transfer has ended, in success or not; a probe tells which. */
  boolean isFinished() {
    return isFinished;
  }

  void onResponse(SnapshotResponse response) {
    if (response.transferId() != transferId) {
      return;
    }
    isFinished |= response.isFinished();
    if (unacknowledgedChunk != null && response.sequence() == unacknowledgedChunk.sequence()) {
      unacknowledgedChunk = null;
    }
  }

  void process() {
    if (isFinished || isReading) {
      return;
    }
    if (source == null) {
      if (!host.catchUpThrottle.tryAcquireTransfer(group)) {
        return;
      }
      position = group.log.getStoredCut().position();
      source = group.store.openSnapshot();
    }
    if (unacknowledgedChunk != null) {
      sendIfDue(unacknowledgedChunk);
    } else if (host.catchUpThrottle.tryAcquireBytes(group, host.chunkBytes)) {
      isReading = true;
      source.readChunk(host.chunkBytes, this::onRows);
    }
  }

  void close() {
    if (source != null) {
      source.close();
      host.catchUpThrottle.releaseTransfer();
    }
  }

  private void onRows(List<KeyValue> rows) {
    long readBytes =
        rows.stream().mapToLong(row -> row.key().length + (long) row.value().length).sum();
    host.catchUpThrottle.releaseBytes(host.chunkBytes - readBytes);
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
