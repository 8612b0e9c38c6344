package dev.pawl.client.internal.admin;

import dev.pawl.client.PawlClient;
import dev.pawl.client.internal.transport.Retries;
import dev.pawl.protocol.CatalogRequest.ListStreams;
import dev.pawl.protocol.CatalogRequest.Streams;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.CountForwarded;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.ForwardedCount;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Erases a key in the partitions whose outboxes may have messages for it, and then in its own. In
 * the other order, such a message could create its instance again.
 */
public final class KeyErasure {
  private static final Duration CATALOG_TIMEOUT = Duration.ofMillis(500);

  private KeyErasure() {}

  public static void eraseKey(PawlClient client, String tenant, EraseKey request) {
    int streamId = request.streamId();
    int owner = client.getStreamRouting(streamId).getPartition(request.encodeKey());
    List<Integer> senders = listSenders(client, tenant);
    List<ForwardedCount> counts =
        PawlClient.await(
            PawlClient.collectResults(
                client.startCalls(senders, new CountForwarded(streamId, owner))));
    var senderErasures =
        IntStream.range(0, counts.size())
            .filter(index -> counts.get(index).messageCount() > 0)
            .mapToObj(index -> client.call(senders.get(index), request))
            .toList();
    String partialEffect = "the key may be erased in only some partitions, so repeat the erasure";
    PawlClient.await(PawlClient.collectEffects(senderErasures, partialEffect));
    try {
      PawlClient.await(client.call(owner, request));
    } catch (PawlException e) {
      throw senderErasures.isEmpty() ? e : e.toUnknownOutcome(partialEffect);
    }
  }

  /**
   * Returns the tenant's partitions, or all while the catalog has no leader that could name them.
   */
  private static List<Integer> listSenders(PawlClient client, String tenant) {
    try {
      Streams reply =
          PawlClient.await(
              client.call(
                  Routing.CATALOG_GROUP,
                  new ListStreams(tenant),
                  client.extendTimeout(CATALOG_TIMEOUT)));
      BitSet partitions = new BitSet();
      for (StreamDefinition stream : reply.streams()) {
        partitions.or(client.getRouting().partitioner().getSlices(stream).toPartitionSet());
      }
      return partitions.stream().boxed().toList();
    } catch (PawlException e) {
      if (!Retries.isRetriable(e.getCode())) {
        throw e;
      }
      return client.listPartitions(PartitionRequest.ALL_STREAMS);
    }
  }
}
