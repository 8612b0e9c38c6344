package dev.pawl.server.http;

import dev.pawl.client.Admin;
import dev.pawl.client.Delegation;
import dev.pawl.client.OutputWatcher;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.ConnectorBinding.Namesake;
import dev.pawl.server.core.Authentication;
import dev.pawl.server.core.Node;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/** One request's view of the node's {@link GatewayClient}, with the rights of its token. */
final class TokenClient implements Delegation {
  private final GatewayClient gateway;
  private final Node node;
  private final Authentication authentication;
  private boolean isCatalogSynced;

  /** Set by the first wait, and shared by all of the request's lookups. */
  private OptionalLong syncDeadlineNanos = OptionalLong.empty();

  TokenClient(GatewayClient gateway, Node node, Authentication authentication) {
    this.gateway = gateway;
    this.node = node;
    this.authentication = authentication;
  }

  @Override
  public String getTokenId() {
    return authentication.tokenId();
  }

  @Override
  public boolean isRevoked() {
    return !node.isValid(authentication);
  }

  PawlClient getClient() {
    PawlClient client = gateway.getConnected().client();
    return isOperator() ? client : client.delegate(this);
  }

  Admin getAdmin(Exchange exchange) {
    String changeId = exchange.findQueryParameter("change_id");
    Admin admin = getClient().getAdmin();
    String header = exchange.findHeader(SendEndpoint.IDEMPOTENCY_KEY_HEADER);
    if (header != null && !exchange.getMethod().equals("GET")) {
      admin =
          admin.withIdempotencyKey(
              SendEndpoint.parseIdempotencyKey(header), HandlerBinder.getBearerToken(exchange));
    }
    return changeId == null ? admin : admin.withChangeId(changeId);
  }

  OutputWatcher getWatcher() {
    return gateway.getConnected().watcher();
  }

  /** Returns a producer for batches, to streams whose ids are from {@link #findSendStreamId}. */
  Producer getProducer() {
    authentication.principal().requireRole(Principal.Role.SEND);
    Producer producer = gateway.getConnected().producer();
    return isOperator() ? producer : producer.delegate(this);
  }

  /** Looks up the stream that the request's path names, at the catalog's leader if it has one. */
  int findStreamId(Exchange exchange) {
    return getClient()
        .findStream(exchange.getPathParameter("tenant"), exchange.getPathParameter("stream"))
        .id();
  }

  /**
   * Looks a stream up in this node's copy of the catalog, and asks the catalog's leader only before
   * it reports that there is none. A stale id is harmless to a send that checks {@link
   * #isStreamReplaced}: no change that reuses a name succeeds before every partition refuses the id
   * of the removed stream.
   */
  int findSendStreamId(String tenant, String stream) {
    while (true) {
      try {
        StreamDefinition found = node.getStream(authentication.principal(), tenant, stream);
        PawlClient.await(getClient().learnOrigins(List.of(found)));
        return found.id();
      } catch (PawlException e) {
        if (isCatalogSynced
            || e.getCode() == ErrorCode.INVALID_ARGUMENT
            || e.getCode() == ErrorCode.PERMISSION_DENIED
            || e.getCode() == ErrorCode.NOT_INITIALIZED) {
          throw e;
        }
      }
      syncCatalog(() -> hasStream(tenant, stream));
    }
  }

  /** Like {@link #findSendStreamId}, but a stream with another id counts as missing. */
  int requireSendStreamId(String tenant, String stream, long expectedId) {
    int streamId = findSendStreamId(tenant, stream);
    if (streamId != expectedId) {
      syncCatalog(() -> false);
      streamId = findSendStreamId(tenant, stream);
    }
    if (streamId != expectedId) {
      throw new PawlException(
          ErrorCode.NOT_FOUND,
          "stream %s/%s has the id %d, not %d".formatted(tenant, stream, streamId, expectedId));
    }
    return streamId;
  }

  /** Returns whether another stream may have had the name of the one with {@code streamId}. */
  boolean mayHavePredecessor(int streamId) {
    Catalog catalog = node.getCatalog();
    StreamDefinition stream = catalog.findStream(streamId);
    return stream == null
        || stream.isRestored()
        || catalog.getConnectorBindings().findBinding(new Namesake(streamId, false, 0)) != null;
  }

  /** Returns whether a stream that a partition has reported missing has a successor of its name. */
  boolean isStreamReplaced(String tenant, String stream, int streamId) {
    try {
      syncCatalog(() -> false);
      return findSendStreamId(tenant, stream) != streamId;
    } catch (PawlException e) {
      return e.getCode() == ErrorCode.UNAVAILABLE;
    }
  }

  /** Counts messages for a missing stream, which no partition sees, among a tenant's refusals. */
  void countMissingStream(String tenant, Failure refusal, int messageCount) {
    node.countRefusals(authentication.principal(), tenant, refusal, messageCount);
  }

  /** Holds the timers of a stream, if it exists and the token may send to it. */
  void reportRefusal(String tenant, String stream) {
    StreamDefinition found = node.getCatalog().findStream(tenant, stream);
    if (found != null) {
      node.reportRefusal(authentication.principal(), found.id());
    }
  }

  /**
   * Holds the timers of the stream in the request's path, or else of all that the token reaches.
   */
  void reportRefusal(Exchange exchange) {
    String stream = exchange.findPathParameter("stream");
    if (stream == null) {
      node.reportRefusal(authentication.principal(), PartitionRequest.ALL_STREAMS);
    } else {
      reportRefusal(exchange.getPathParameter("tenant"), stream);
    }
  }

  private boolean hasStream(String tenant, String stream) {
    try {
      var _ = node.getStream(authentication.principal(), tenant, stream);
      return true;
    } catch (PawlException _) {
      return false;
    }
  }

  /** Waits until the copy has every change from before this request, or {@code isEnough} holds. */
  private void syncCatalog(BooleanSupplier isEnough) {
    long deadlineNanos =
        syncDeadlineNanos.orElse(System.nanoTime() + GatewayClient.REQUEST_TIMEOUT.toNanos());
    syncDeadlineNanos = OptionalLong.of(deadlineNanos);
    while (!isCatalogSynced && !isEnough.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new PawlException(
            ErrorCode.UNAVAILABLE,
            "this node's copy of the catalog lacks the stream, and the catalog's leader does not answer");
      }
      isCatalogSynced = PawlClient.await(node.syncCatalog());
    }
  }

  private boolean isOperator() {
    return authentication.equals(Authentication.OPERATOR);
  }
}
