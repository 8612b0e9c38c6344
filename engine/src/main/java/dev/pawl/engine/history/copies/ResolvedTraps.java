package dev.pawl.engine.history.copies;

import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.Sha256;
import dev.pawl.sandbox.api.Callback;
import java.security.MessageDigest;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * The inputs that became dead letters in the history, but not in a copy: it has applied the
 * message, or has fired the timer by its own deadline, if at all. Their resubmissions must not run
 * in the copy.
 *
 * <p>The history does not say which dead letter was resubmitted, so equal inputs are counted, and
 * stand for each other.
 */
public final class ResolvedTraps {
  public static final int MAX_COUNT = 65_536;

  private @Nullable Long2LongCounterMap countsByHash;
  private int count;

  /** The hash is stored, in a {@link dev.pawl.engine.log.RebuildNote}. */
  public static long computeHash(Callback callback, int timerId, Slice input) {
    MessageDigest digest = Sha256.createDigest();
    digest.update(input.getArray(), input.getOffset(), input.getLength());
    return Bytes.getLong(digest.digest(), 0) + (callback == Callback.TIMER ? 2L * timerId + 1 : 0);
  }

  private static long computeHash(Invocation invocation) {
    return computeHash(invocation.getCallback(), invocation.getArgument(), invocation.getInput());
  }

  /** Adds the input of a trapped callback. Returns false if that exceeds {@link #MAX_COUNT}. */
  public boolean tryAdd(Invocation trapped) {
    if (count == MAX_COUNT) {
      return false;
    } else if (countsByHash == null) {
      countsByHash = new Long2LongCounterMap(0);
    }
    countsByHash.incrementAndGet(computeHash(trapped));
    count++;
    return true;
  }

  /** Returns whether {@code recorded} resubmits one of the inputs, which ends unless it trapped. */
  public boolean consumeResubmission(RecordedCallback recorded) {
    if (count == 0 || !recorded.invocation().isResubmitted()) {
      return false;
    }
    long hash = computeHash(recorded.invocation());
    return recorded.isTrapped() ? getCount(hash) > 0 : remove(hash);
  }

  /** Removes one input with {@code hash}, and returns whether there was one. */
  public boolean remove(long hash) {
    if (countsByHash == null || countsByHash.get(hash) == 0) {
      return false;
    }
    countsByHash.decrementAndGet(hash);
    count--;
    return true;
  }

  public long getCount(long hash) {
    return countsByHash == null ? 0 : countsByHash.get(hash);
  }

  public boolean isEmpty() {
    return count == 0;
  }

  /** Returns each input's hash, in ascending order. */
  public long[] listHashes() {
    LongStream.Builder hashes = LongStream.builder();
    if (countsByHash != null) {
      countsByHash.forEach(
          (hash, hashCount) -> LongStream.range(0, hashCount).forEach(_ -> hashes.add(hash)));
    }
    return hashes.build().sorted().toArray();
  }

  public void clear() {
    countsByHash = null;
    count = 0;
  }

  public int getSizeBytes() {
    return countsByHash == null ? 0 : 2 * Long.BYTES * countsByHash.capacity();
  }
}
