# C7: two rules for the deletion of `damaged-N/`

- **Found by:** A model-run comparison of the documents.
- **How it showed:** docs/storage.md gave two times.
- **Cause:** Each rule holds in another case: after a rebuild from peers, and after an accepted loss.
- **Fix:** Both tables name their case. The expiry now also waits for a confirmed clock.
- **Cost and limits:** Nothing is deleted earlier.
- **Test:** `PurgeTest`.
