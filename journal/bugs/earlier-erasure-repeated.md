# earlier-erasure-repeated: a restore deletes a key that was created after its erasures

- **Found by:** `pawl verify simulate --backup`, seeds 5002615 and 5002745 at commit 69ed1aae.
- **How it showed:** `RESTORE_APPLIES_LEDGER`. A key was erased, created, erased and created again. A backup had it, and its restore omitted it.
- **Cause:** The [ledger](../restore-ledger.md) recognized a repeat by the nonce of the key's last erasure only. A late attempt of the first erasure got its remembered success from the partition, and renewed the entry after the backup.
  A node that pauses between the commit and its report does the same. In both seeds, the catalog's leader received the nonces in the order A, B, A.
- **Fix:** The report has the erasure's order in its partition: the history epoch, and its number among the decided changes. The ledger ignores a report that precedes its entry.
- **Limit:** A late repeat of an earlier erasure still renews the entry if the partition has begun a history epoch since, or the ledger has evicted the entry. Neither case has a test.
- **Test:** `ErasureReporterTest`. Its first case fails if the order is ignored, and its last if the order lacks the epoch.

| Option | Why not |
|---|---|
| Keep a key's earlier nonces | A partition answers repeats of its last 1,024 changes, so a row could need as many |
| Compare the positions of the change ids | They show when a change began. One that began earlier and applied later must renew the entry |
| Report the nonces of all later changes | It misses a report that is itself delayed |
