package dev.pawl.backup;

import org.jspecify.annotations.Nullable;

/**
 * A finished restore.
 *
 * @param ledgerEndMillis the time after which it may have missed erasures and revocations, or null
 *     if it has applied all
 */
public record RestoreResult(
    int tenantCount, int suspendedTokenCount, @Nullable Long ledgerEndMillis) {}
