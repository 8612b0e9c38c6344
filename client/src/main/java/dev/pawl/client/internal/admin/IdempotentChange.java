package dev.pawl.client.internal.admin;

import static dev.pawl.client.internal.transport.Futures.await;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Retries;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.BeginPartitionChange;
import dev.pawl.protocol.PartitionRequest.ClaimIdempotencyKey;
import dev.pawl.protocol.PartitionRequest.RecordCompletion;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.Sha256;
import dev.pawl.protocol.wire.WireWriter;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies a change to a partition at most once, however often any client repeats it within {@link
 * Sources#EPHEMERAL_RETENTION_MILLIS}.
 *
 * <p>All repeats have one nonce. The claim of the key tells a repeat from the first request. A
 * repeat's position is 0, so a partition that may have forgotten the first result refuses it.
 *
 * @param secret keeps other tenants from computing the nonce, under which they could store a result
 */
public record IdempotentChange(ClusterClient client, String idempotencyKey, String secret) {
  /** Precedes every position, so a partition returns the first result or refuses the change. */
  private static final long LOOKUP_POSITION = -1;

  /** {@code arguments} is {@code request} without the values that were read for it. */
  public void applyChange(
      int streamId, int partition, Request<Done> arguments, Request<Done> request) {
    ChangeId changeId = claimKey(streamId, partition, hashRequest(createPrefix(), arguments), 0);
    callPartition(partition, request, changeId);
  }

  /** See {@code Admin.applyOnce}. The steps have no identity, so a repeat runs none of them. */
  public <R> @Nullable R applySteps(
      int streamId,
      byte[] arguments,
      boolean recordsCompletion,
      Supplier<R> steps,
      Predicate<R> isComplete) {
    int partition = client.getStreamRouting(streamId).getPartition(idempotencyKey);
    RecordCompletion completion = new RecordCompletion(streamId);
    long digest = hashRequest(createPrefix().writeRaw(arguments, 0, arguments.length), completion);
    ChangeId changeId = claimKey(streamId, partition, digest, LOOKUP_POSITION);
    if (changeId.position() == LOOKUP_POSITION) {
      if (!recordsCompletion) {
        throw createRepeatRefusal();
      }
      callPartition(partition, completion, changeId);
      return null;
    }
    R result = steps.get();
    try {
      if (recordsCompletion && isComplete.test(result)) {
        // The results of the steps may have made the claim's position expire.
        ChangeId later = await(client.call(partition, new BeginPartitionChange()));
        callPartition(partition, completion, later.withNonce(digest));
      }
    } catch (PawlException e) {
      // The change has succeeded. A repeat is told that it may have.
    }
    return result;
  }

  /** Returns the change's id, which has {@code repeatPosition} if the key was claimed before. */
  private ChangeId claimKey(int streamId, int partition, long digest, long repeatPosition) {
    try {
      long position = await(client.call(partition, new BeginPartitionChange())).position();
      var claim = new ClaimIdempotencyKey(streamId, Sources.getEphemeralId(idempotencyKey), digest);
      boolean isRepeat = await(client.call(partition, claim)).isRepeat();
      return new ChangeId(digest, isRepeat ? repeatPosition : position, 0, 0);
    } catch (PawlException e) {
      throw Retries.describeUnsent(e).toException();
    }
  }

  private void callPartition(int partition, Request<Done> request, ChangeId changeId) {
    try {
      await(client.callWithChangeId(partition, request, changeId, /* isShared= */ true));
    } catch (PawlException e) {
      throw e.getCode() == ErrorCode.CHANGE_EXPIRED ? createRepeatRefusal() : e;
    }
  }

  private WireWriter createPrefix() {
    return new WireWriter().writeString(idempotencyKey).writeString(secret);
  }

  private static PawlException createRepeatRefusal() {
    return new PawlException(
        ErrorCode.CHANGE_EXPIRED,
        "an earlier request with this idempotency key may have applied, or still be running; check its effect, and use another key");
  }

  public static long hashRequest(WireWriter prefix, Request<?> request) {
    RecordCodec.write(prefix, Request.class, request);
    return Bytes.getLong(Sha256.createDigest().digest(prefix.toByteArray()), 0);
  }

  @Override
  public String toString() {
    return "IdempotentChange[" + idempotencyKey + "]";
  }
}
