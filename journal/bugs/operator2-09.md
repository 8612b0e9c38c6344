# operator2/09: a restore revives erased keys and revoked tokens (D17)

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** After a backup, a key was erased and an admin token revoked. The tenant was removed and restored into the same cluster. The key had its state again, and the token worked.
- **Cause:** A restore copies the backup as it is, and applies no later erasure or revocation.
- **Fix, for tokens:** From cluster version 3, the catalog remembers the last 1,000 revoked tokens of each tenant name, also for 4,000 removed tenants, and a restore omits them.
- **No fix, in another cluster:** Its only input is the backup, whose bytes are the same whether or not a revocation or erasure followed.
- **No fix is possible for keys in the same cluster.** Take a backup with keys A and B. One execution erases A, and another erases B; both then remove the tenant. By ERA-2 and ERA-3, nothing of either key stays in the nodes' files, so the restore has the same inputs in both, and must omit A in one and B in the other. Any record that tells them apart, such as a hash, also reveals the erased key to someone with a list of plates.
- **Test:** `BackupCommandsTest.restoreIntoTheSameClusterOmitsARevokedToken`. `restoreIntoTheSameClusterOmitsAnErasedKey` is expected to fail.
- **Since 0.3.0:** The [ledger](../restore-ledger.md) fixes the rest.
