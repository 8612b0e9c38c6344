package dev.pawl.client;

import static dev.pawl.client.PawlClient.await;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.ChangeId;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.BeginPartitionChange;
import dev.pawl.protocol.PartitionRequest.ClaimIdempotencyKey;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.RecordCodec;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Sha256;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.WireWriter;

/**
 * Applies a change to a partition at most once, however often any client repeats it within {@link
 * Sources#EPHEMERAL_RETENTION_MILLIS}.
 *
 * <p>All repeats have one nonce. The claim of the key tells a repeat from the first request. A
 * repeat's position is 0, so a partition that may have forgotten the first result refuses it.
 *
 * @param secret keeps other tenants from computing the nonce, under which they could store a result
 */
record IdempotentChange(PawlClient client, String idempotencyKey, String secret) {
  /** {@code arguments} is {@code request} without the values that were read for it. */
  void applyChange(int streamId, int partition, Request<Done> arguments, Request<Done> request) {
    long digest =
        hashRequest(new WireWriter().writeString(idempotencyKey).writeString(secret), arguments);
    long position;
    try {
      position = await(client.call(partition, new BeginPartitionChange())).position();
      if (await(
              client.call(
                  partition,
                  new ClaimIdempotencyKey(
                      streamId, Sources.getEphemeralId(idempotencyKey), digest)))
          .isRepeat()) {
        position = 0;
      }
    } catch (PawlException e) {
      throw Retries.describeUnsent(e).toException();
    }
    try {
      await(
          client.callWithChangeId(
              partition, request, new ChangeId(digest, position, 0, 0), /* isShared= */ true));
    } catch (PawlException e) {
      throw e.getCode() == ErrorCode.CHANGE_EXPIRED
          ? new PawlException(
              e.getCode(),
              "an earlier request with this idempotency key may have applied; read the instance, and use another key")
          : e;
    }
  }

  static long hashRequest(WireWriter prefix, Request<?> request) {
    RecordCodec.write(prefix, Request.class, request);
    return Bytes.getLong(Sha256.createDigest().digest(prefix.toByteArray()), 0);
  }

  @Override
  public String toString() {
    return "IdempotentChange[" + idempotencyKey + "]";
  }
}
