package dev.pawl.client.internal.admin;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.protocol.CatalogRequest.DeleteSubscription;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.GetSoleBacklog;
import dev.pawl.protocol.PartitionRequest.SoleBacklog;
import dev.pawl.protocol.PawlException;

/** Changes subscriptions. */
public record SubscriptionAdmin(ClusterClient client, CatalogCaller catalog) {
  public void deleteSubscription(int streamId, String name, boolean discardsUnread) {
    catalog.change(
        () -> {
          if (!discardsUnread) {
            try {
              requireNoSoleBacklog(streamId, name);
            } catch (PawlException e) {
              // The catalog knows whether an earlier request with this id has deleted it.
              if (!catalog.hasSharedChangeId() || e.getCode() != ErrorCode.NOT_FOUND) {
                throw e;
              }
            }
          }
          return new DeleteSubscription(streamId, name, /* checksUnread= */ !discardsUnread);
        });
  }

  /** Before cluster version 3, this is the only check. */
  private void requireNoSoleBacklog(int streamId, String name) {
    long unreadBytes =
        Futures.await(client.callPartitions(streamId, new GetSoleBacklog(streamId, name))).stream()
            .mapToLong(SoleBacklog::sizeBytes)
            .sum();
    if (unreadBytes > 0) {
      throw new PawlException(
          ErrorCode.CONFIRMATION_REQUIRED,
          ("only subscription %s retains %d bytes of outputs that it has not committed; read them,"
                  + " create another subscription, or discard them with --discard-unread")
              .formatted(name, unreadBytes));
    }
  }
}
