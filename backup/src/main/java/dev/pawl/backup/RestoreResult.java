package dev.pawl.backup;

import org.jspecify.annotations.Nullable;

/**
 * A finished restore.
 *
 * @param ledgerEndMillis the time after which it may have missed erasures and revocations, or null
 *     if it has applied all
 * @param hasUnmarkedPipelines whether streams forward to each other, and the cluster is too old to
 *     record that
 * @param replacedOutputIdCount how many outputs got new ids, since the cluster may have used theirs
 * @param erasedKeyCount how many keys were erased after the backup, and so omitted
 */
public record RestoreResult(
    int tenantCount,
    int suspendedTokenCount,
    @Nullable Long ledgerEndMillis,
    boolean hasUnmarkedPipelines,
    long replacedOutputIdCount,
    int erasedKeyCount) {}
