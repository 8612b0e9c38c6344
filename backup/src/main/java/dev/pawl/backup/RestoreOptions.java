package dev.pawl.backup;

import org.jspecify.annotations.Nullable;

/**
 * What a restore includes, and what its operator has confirmed.
 *
 * @param tenant the only tenant to restore, or null for all
 * @param resetsTime whether callbacks get the cluster's time even if the backup's is later
 * @param resumesTokens whether no token is suspended, even if it may have been revoked
 * @param acceptsIncompleteLedger whether erased keys may return, and senders be suspended
 */
public record RestoreOptions(
    @Nullable String tenant,
    boolean resetsTime,
    boolean resumesTokens,
    boolean acceptsIncompleteLedger) {
  public static RestoreOptions of(@Nullable String tenant) {
    return new RestoreOptions(tenant, false, false, false);
  }
}
