# operator12/04: a partition's accepted loss undoes an erasure

- **Found by:** An independent, model-run test of operations.
- **How it showed:** The survivor missed an erasure. After the accepted loss, the key's state and outputs were readable, and later backups had them, while the audit log showed the erasure.
- **Cause:** Only a restore read the ledger.
- **Fix:** The partition [repeats the erasures](../removals-after-loss.md) whose positions it has lost, before it applies a message.
- **Cost:** After such a loss, one scan of the stream's keys in that partition.
- **Test:** `LostErasureTest`, and the last round of `simulate --data-loss`.
