package dev.pawl.control.service;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.DeleteSubscription;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.ModuleChange;
import dev.pawl.protocol.CatalogRequest.StreamChange;
import dev.pawl.protocol.CatalogRequest.TenantChange;
import dev.pawl.protocol.ChangeId;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import java.util.List;

/**
 * Keeps a delayed change away from an object that took its target's name after the change began.
 *
 * <p>The name was then free at some moment of the change, so the answer is {@link
 * ErrorCode#NOT_FOUND}. Where that would be untrue, it is {@link ErrorCode#CHANGE_EXPIRED}, and a
 * caller that is still waiting begins the change again.
 */
final class Namesakes {
  private Namesakes() {}

  /** The errors reveal that an object exists, so check the token's scope first. */
  static void requireOriginals(Catalog catalog, CatalogRequest<?> request, ChangeId changeId) {
    if (request instanceof TenantChange change && change.tenant() != null) {
      TenantRow tenant = catalog.findTenant(change.tenant());
      if (tenant != null && tenant.id() > changeId.lastObjectId()) {
        throw createRefusal(ErrorCode.NOT_FOUND, "tenant " + tenant.name());
      }
    }
    if (request instanceof StreamChange change) {
      StreamRow stream = catalog.findStreamRow(change.tenant(), change.stream());
      if (stream != null) {
        requireOriginalStream(stream.definition(), change, changeId);
      }
    }
    if (request instanceof DeleteSubscription(int streamId, String name, _)) {
      for (Subscription subscription : getSubscriptions(catalog, streamId)) {
        if (subscription.name().equals(name) && subscription.id() > changeId.lastObjectId()) {
          throw createRefusal(ErrorCode.NOT_FOUND, "subscription " + name);
        }
      }
    }
  }

  private static void requireOriginalStream(
      StreamDefinition stream, StreamChange change, ChangeId changeId) {
    String path = stream.tenant() + "/" + stream.name();
    boolean mayCreate = change instanceof DeployModule;
    if (!mayCreate && stream.id() > changeId.lastStreamId()) {
      throw createRefusal(ErrorCode.NOT_FOUND, "stream " + path);
    }
    if (change instanceof ModuleChange moduleChange) {
      for (ModuleDefinition module : stream.modules()) {
        if (module.name().equals(moduleChange.module()) && module.id() > changeId.lastObjectId()) {
          // A reset gives the module a new id too, but continues its version numbers.
          boolean wasReset = module.versions().getFirst().number() > 1;
          throw createRefusal(
              mayCreate || wasReset ? ErrorCode.CHANGE_EXPIRED : ErrorCode.NOT_FOUND,
              "module " + path + "/" + module.name());
        }
      }
    }
  }

  private static List<Subscription> getSubscriptions(Catalog catalog, int streamId) {
    if (streamId == PartitionRequest.ALL_STREAMS) {
      return catalog.getClusterSubscriptions();
    }
    StreamDefinition stream = catalog.findStream(streamId);
    return stream == null ? List.of() : stream.subscriptions();
  }

  private static PawlException createRefusal(ErrorCode code, String object) {
    return new PawlException(
        code, object + " was created after this request began, so the request left it unchanged");
  }
}
