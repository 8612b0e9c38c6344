package dev.pawl.client.internal.admin;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.client.internal.transport.RandomIds;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.AbortRollout;
import dev.pawl.protocol.CatalogRequest.CreateToken;
import dev.pawl.protocol.CatalogRequest.PromoteRollout;
import dev.pawl.protocol.CatalogRequest.RollBackModule;
import dev.pawl.protocol.CatalogRequest.SetWebhook;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.Webhook;
import dev.pawl.protocol.wire.WireWriter;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls the catalog, so that a change applies at most once. */
public record CatalogCaller(ClusterClient client, @Nullable ChangeId sharedChangeId) {
  public <R extends Record> R call(CatalogRequest<R> request) {
    if (sharedChangeId == null || !request.isChange()) {
      return client.callAndWait(Routing.CATALOG_GROUP, request);
    }
    ChangeId changeId = sharedChangeId.withNonce(sharedChangeId.nonce() ^ hashArguments(request));
    return Futures.await(
        client.callWithChangeId(Routing.CATALOG_GROUP, request, changeId, /* isShared= */ true));
  }

  /**
   * Begins a change before {@code createRequest} reads its target, so both mean the same object.
   */
  public <R extends Record> R change(Supplier<CatalogRequest<R>> createRequest) {
    if (sharedChangeId != null) {
      return call(createRequest.get());
    }
    ChangeId changeId = beginChange();
    return Futures.await(
        client.callWithChangeId(
            Routing.CATALOG_GROUP, createRequest.get(), changeId, /* isShared= */ false));
  }

  public ChangeId beginChange() {
    return call(new CatalogRequest.BeginCatalogChange()).withNonce(RandomIds.createLong());
  }

  boolean hasSharedChangeId() {
    return sharedChangeId != null;
  }

  /** Omits what a request has read or generated, which may differ in a repeat. */
  private static long hashArguments(CatalogRequest<?> request) {
    CatalogRequest<?> arguments = request;
    if (request instanceof RollBackModule it) {
      arguments = new RollBackModule(it.tenant(), it.stream(), it.module(), it.version());
    } else if (request instanceof PromoteRollout it) {
      arguments = new PromoteRollout(it.tenant(), it.stream(), it.module(), it.percent(), 0);
    } else if (request instanceof AbortRollout it) {
      arguments = new AbortRollout(it.tenant(), it.stream(), it.module(), 0);
    } else if (request instanceof CreateToken it) {
      arguments =
          new CreateToken(it.tenant(), it.role(), "", it.lifetimeMillis(), it.name(), it.stream());
    } else if (request instanceof SetWebhook it) {
      arguments =
          new SetWebhook(
              it.subscription(), new Webhook(it.webhook().url(), ""), it.rotatesSecret());
    }
    return IdempotentChange.hashRequest(new WireWriter(), arguments);
  }
}
