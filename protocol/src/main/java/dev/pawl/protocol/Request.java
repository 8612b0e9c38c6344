package dev.pawl.protocol;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.Principal.Role;
import dev.pawl.protocol.values.ChangeId;
import java.util.Arrays;

/**
 * The body of a CALL or CHANGE frame. Each kind is a record with an {@link Operation} annotation.
 *
 * @param <R> the result that a REPLY frame carries
 */
public sealed interface Request<R extends Record>
    permits NodeRequest, CatalogRequest, PartitionRequest {
  /** The result of a request that only succeeds or fails. */
  record Done() {}

  default Operation getOperation() {
    return requireNonNull(getClass().getAnnotation(Operation.class));
  }

  default boolean isChange() {
    return getOperation().effect() == Operation.Effect.CHANGE;
  }

  /** Returns the request with which the same group issues a {@link ChangeId} for this one. */
  default Request<ChangeId> createBeginRequest() {
    return this instanceof CatalogRequest
        ? new CatalogRequest.BeginCatalogChange()
        : new PartitionRequest.BeginPartitionChange();
  }

  /** Throws {@link ErrorCode#PERMISSION_DENIED} unless the operation admits {@code principal}. */
  default void authorize(Principal principal) {
    authorizeOperation(getOperation(), principal);
  }

  /** Like {@link #authorize}, for a request that is not decoded yet. */
  static void authorizeOperation(Operation operation, Principal principal) {
    Role[] roles = operation.roles();
    Role role = Arrays.stream(roles).filter(principal::hasRole).findAny().orElse(roles[0]);
    if (operation.isClusterWide()) {
      principal.require(role, Principal.ALL_TENANTS);
    } else {
      principal.requireRole(role);
    }
  }
}
