# operator12/02: a copy of a cluster reports a complete ledger

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** A copy restored a tenant from the original's later backup. A key that the original had erased returned, and so did a revoked token.
- **Cause:** A cluster was identified by its hash key, which a copy keeps.
- **Fix:** The exported catalog also has the number of times that all addresses were replaced, which a copy must do. Two copies of one cluster, or a copy and an original that has also moved, still count as the same.
- **Cost:** After a move, the cluster treats its earlier backups as another's: tokens return suspended.
- **Test:** `RestoreCompletenessTest.copyOfTheClusterDoesNotClaimTheOriginalsLedger`.
