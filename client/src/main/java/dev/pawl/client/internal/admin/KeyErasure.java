package dev.pawl.client.internal.admin;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.protocol.PartitionRequest.CountForwarded;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.ForwardedCount;
import dev.pawl.protocol.PawlException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Erases a key in the partitions whose outboxes may have messages for it, and then in its own. In
 * the other order, such a message could create its instance again.
 */
public final class KeyErasure {

  private KeyErasure() {}

  /** {@code senders} must include the partitions of all of the tenant's streams. */
  public static void eraseKey(ClusterClient client, EraseKey request, List<Integer> senders) {
    int streamId = request.streamId();
    int owner = client.getStreamRouting(streamId).getPartition(request.encodeKey());

    List<ForwardedCount> counts =
        Futures.await(
            Futures.collectResults(
                client.startCalls(senders, new CountForwarded(streamId, owner))));
    var senderErasures =
        IntStream.range(0, counts.size())
            .filter(index -> counts.get(index).messageCount() > 0)
            .mapToObj(index -> client.call(senders.get(index), request))
            .toList();
    String partialEffect = "the key may be erased in only some partitions, so repeat the erasure";
    Futures.await(Futures.collectEffects(senderErasures, partialEffect));
    try {
      Futures.await(client.call(owner, request));
    } catch (PawlException e) {
      throw senderErasures.isEmpty() ? e : e.toUnknownOutcome(partialEffect);
    }
  }
}
