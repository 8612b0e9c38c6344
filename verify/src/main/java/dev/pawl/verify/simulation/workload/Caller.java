package dev.pawl.verify.simulation.workload;

import static dev.pawl.protocol.PartitionRequest.ALL_STREAMS;

import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeleteSubscription;
import dev.pawl.protocol.CatalogRequest.ListStreams;
import dev.pawl.protocol.CatalogRequest.ListSubscriptions;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.RevokeToken;
import dev.pawl.protocol.CatalogRequest.SetQuotas;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.verify.simulation.catalog.Command;
import dev.pawl.verify.simulation.catalog.TenantModel;
import dev.pawl.verify.simulation.driver.Client;
import org.jspecify.annotations.Nullable;

/**
 * A client, and the scope of its token.
 *
 * @param tokenId an admin token of the modeled tenant, or null for the operator's
 */
record Caller(Client client, @Nullable String tokenId) {
  private static final String PERMISSION_DENIED = ErrorCode.PERMISSION_DENIED.name();

  /**
   * Returns the answer to {@code request} if the token does not reach its target, or null. A token
   * of a removed tenant does not reach a later tenant of the same name.
   */
  @Nullable String checkScope(CatalogRequest<?> request, TenantModel state) {
    if (tokenId == null) {
      return null;
    } else if (isClusterWide(request)) {
      return PERMISSION_DENIED;
    } else if (state.has(CatalogSteps.ISSUED_TOKENS + tokenId + "/")) {
      return null;
    }
    return switch (request) {
      case ListTenants _ -> QuerySteps.EMPTY_LIST;
      case ListStreams list when list.tenant() == null -> QuerySteps.EMPTY_LIST;
      case RevokeToken _, CreateSubscription _, DeleteSubscription _, ListSubscriptions _ ->
          Command.NOT_FOUND;
      default -> PERMISSION_DENIED;
    };
  }

  private static boolean isClusterWide(CatalogRequest<?> request) {
    return switch (request) {
      case CreateSubscription create -> create.streamId() == ALL_STREAMS;
      case DeleteSubscription delete -> delete.streamId() == ALL_STREAMS;
      case ListSubscriptions list -> list.streamId() == ALL_STREAMS;
      case CreateTenant _, RemoveTenant _, SetQuotas _ -> true;
      default -> false;
    };
  }
}
