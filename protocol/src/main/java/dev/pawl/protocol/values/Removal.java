package dev.pawl.protocol.values;

/**
 * A removal from the catalog that a partition remembers. If an accepted loss undoes it there, the
 * catalog repeats it, since it may have taken effect in only some partitions.
 *
 * @param streamId 0 for a tenant or a token
 * @param id that of the tenant or module, {@link #hashTokenId} of a token's, or 0 for a stream
 */
public record Removal(Kind kind, int streamId, long id) {
  /** Ordinals are stored. */
  public enum Kind {
    TENANT,
    STREAM,
    /** It has the module's first id, so it also matches a module whose last resets are lost. */
    MODULE,
    /** The module's instances, by its removal or by a deploy that reset its state. */
    MODULE_STATE,
    TOKEN
  }

  public static Removal ofTenant(int tenantId) {
    return new Removal(Kind.TENANT, 0, tenantId);
  }

  public static Removal ofToken(String tokenId) {
    return new Removal(Kind.TOKEN, 0, hashTokenId(tokenId));
  }

  private static long hashTokenId(String tokenId) {
    return ConnectorBinding.hashName(tokenId) & Long.MAX_VALUE;
  }
}
