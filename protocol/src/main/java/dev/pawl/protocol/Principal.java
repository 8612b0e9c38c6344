package dev.pawl.protocol;

/**
 * What a connection's token permits.
 *
 * @param tenantId the only tenant that it may reach, or {@link #ALL_TENANTS}
 */
public record Principal(int tenantId, Role role) {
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

  public boolean canReach(int otherTenantId) {
    return tenantId == ALL_TENANTS || tenantId == otherTenantId;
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
          ErrorCode.PERMISSION_DENIED, "the request is outside the tenant of this token");
    }
    if (!hasRole(required)) {
      throw new PawlException(
          ErrorCode.PERMISSION_DENIED,
          "the request needs a token with role " + required + ", but this one has " + role);
    }
  }
}
