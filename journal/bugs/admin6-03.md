# admin6/03: a revocation before cluster version 3 is forgotten

- **Found by:** An independent, model-run test of the fixes to backups and administration.
- **How it showed:** A restore at cluster version 3 revived a token that had been revoked at version 2.
- **Cause:** b222fc28 keeps no trace of a revocation, and cannot read the row that does.
- **Fix:** From cluster version 3, a tenant's removal records its valid tokens. A restore of this cluster's backup from before that version omits the tenant's other tokens, and all cluster-wide ones, since the cluster still has the valid ones.
- **Cost:** The catalog keeps the token ids of the last 4,000 removed tenants. The first form of this fix caused [backup9/02](backup9-02.md), [03](backup9-03.md) and [05](backup9-05.md), and [06](backup9-06.md) remains.
- **No fix is possible** if the removal precedes cluster version 3 too. That catalog must stay readable by b222fc28, and is the same whether the token was revoked or removed with its tenant. Omitting both kinds would lock out every client of a restored tenant. A token of another cluster's backup is in the same position.
- **Test:** `CommandsTest.revocationBeforeClusterVersion3IsRemembered`, which now removes the tenant as every restore needs. `revocationIsRememberedIfItsTenantIsRemovedBeforeClusterVersion3` is expected to fail.
- **Since 0.3.0:** The [ledger](../restore-ledger.md) fixes the rest.
