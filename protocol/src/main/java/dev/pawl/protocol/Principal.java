package dev.pawl.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What a connection's token permits.
 *
 * @param tenantId the only tenant that it may reach, or {@link #ALL_TENANTS}
 * @param stream the name of the only stream of that tenant that it may reach, or null for all
 */
public record Principal(int tenantId, Role role, @Nullable String stream) {
  public static final int ALL_TENANTS = 0;

  /** An administrator of the whole cluster. */
  public static final Principal OPERATOR = new Principal(ALL_TENANTS, Role.ADMIN);

  /** What a token may do within its scope. */
  public enum Role {
    /** Sends messages. */
    SEND,
    /** Reads outputs, instances, dead letters and logs. */
    READ,
    /** Does all that the others do, and changes modules, instances, subscriptions and tokens. */
    ADMIN,
    /** Reads, and commits cursors, which releases the outputs before them. */
    CONSUME
  }

  public Principal(int tenantId, Role role) {
    this(tenantId, role, null);
  }

  /** Returns whether it reaches a whole tenant, which a stream's token never does. */
  public boolean canReach(int otherTenantId) {
    return stream == null && (tenantId == ALL_TENANTS || tenantId == otherTenantId);
  }

  public boolean canReach(StreamDefinition other) {
    return stream == null
        ? canReach(other.tenantId())
        : tenantId == other.tenantId() && stream.equals(other.name());
  }

  /** For a lookup that reveals nothing of the tenant's other streams. */
  public Principal widenToTenant() {
    return new Principal(tenantId, role);
  }

  public boolean hasRole(Role required) {
    return role == Role.ADMIN
        || role == required
        || (role == Role.CONSUME && required == Role.READ);
  }

  /** Throws {@link ErrorCode#PERMISSION_DENIED} unless this principal has the role and scope. */
  public void require(Role required, int requiredTenantId) {
    if (!canReach(requiredTenantId)) {
      throw new PawlException(
          ErrorCode.PERMISSION_DENIED,
          "the request is outside the %s of this token"
              .formatted(stream == null ? "tenant" : "stream"));
    }
    requireRole(required);
  }

  /** Like {@link #require}, for a caller that checks the scope by itself. */
  public void requireRole(Role required) {
    if (!hasRole(required)) {
      throw new PawlException(
          ErrorCode.PERMISSION_DENIED,
          "the request needs a token with role " + required + ", but this one has " + role);
    }
  }
}
