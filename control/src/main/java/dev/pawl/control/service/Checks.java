package dev.pawl.control.service;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.regex.Pattern;

/** Validation of requests, and lookups that show a token nothing outside its tenant. */
public final class Checks {
  private static final int MAX_NAME_LENGTH = 64;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");

  private Checks() {}

  /** Checks the name of a {@code kind} of object. An invalid one is not echoed. */
  public static void requireName(String kind, String name) {
    if (name.length() > MAX_NAME_LENGTH || !NAME.matcher(name).matches()) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "a %s name has 1 to %d ASCII letters, digits, '.', '_' or '-', and starts with a letter or digit"
              .formatted(kind, MAX_NAME_LENGTH));
    }
  }

  /** Finds a stream for a token of any role. */
  public static StreamRow getStream(
      Catalog catalog, Principal principal, String tenant, String stream) {
    getTenant(
        catalog, stream.equals(principal.stream()) ? principal.widenToTenant() : principal, tenant);
    requireName("stream", stream);
    StreamRow row = catalog.findStreamRow(tenant, stream);
    if (row == null) {
      throw new PawlException(
          ErrorCode.NOT_FOUND,
          "stream %s/%s does not exist; deploying a module creates it".formatted(tenant, stream));
    }
    return row;
  }

  static StreamRow getStream(Catalog catalog, Principal principal, int streamId) {
    StreamRow row = catalog.findStreamRow(streamId);
    if (row == null || !principal.canReach(row.definition())) {
      throw new PawlException(ErrorCode.NOT_FOUND, "stream " + streamId + " does not exist");
    }
    return row;
  }

  /** Finds a tenant that can be used. */
  static TenantRow getTenant(Catalog catalog, Principal principal, String name) {
    TenantRow tenant = getAnyTenant(catalog, principal, name);
    if (catalog.getRestores().isRestoringTenant(tenant.id())) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "tenant %s is being restored; if the restore was interrupted, run it again or remove the tenant"
              .formatted(name));
    }
    return tenant;
  }

  /** Finds a tenant. A tenant's token gets one error for every other name, existing or not. */
  static TenantRow getAnyTenant(Catalog catalog, Principal principal, String name) {
    requireName("tenant", name);
    TenantRow tenant = catalog.findTenant(name);
    principal.require(principal.role(), tenant == null ? Principal.ALL_TENANTS : tenant.id());
    if (tenant == null) {
      throw new PawlException(
          ErrorCode.NOT_FOUND,
          "tenant %s does not exist; create it with 'pawl tenant create %s'".formatted(name, name));
    }
    return tenant;
  }

  /** Refuses {@code subject} until the cluster version has {@code feature}. */
  static void requireFeature(Catalog catalog, ClusterFeature feature, String subject) {
    if (!catalog.isEnabled(feature)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "%s needs cluster version %d; run 'pawl cluster upgrade'"
              .formatted(subject, feature.getVersion()));
    }
  }

  /** Refuses to add one to {@code count} objects, if there may be only {@code limit}. */
  static void requireRoom(int count, int limit, String objects) {
    if (count >= limit) {
      throw new PawlException(
          ErrorCode.QUOTA_EXCEEDED, "the limit of %d %s is reached".formatted(limit, objects));
    }
  }
}
