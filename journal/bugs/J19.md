# J19: a power loss after a late erasure delays its deadline

- **Found by:** A model-run reading of the journal.
- **How it showed:** On a slow simulated disk, a power loss just after the flush of a late erasure left the key's entries in the WAL beyond the deadline.
- **Cause:** The flush was durable before the segments' backdated modification times, and nothing repeated the backdating.
- **Fix:** An empty `backdate-N-T` file is durable before that flush, and recovery applies it.
- **Cost and limits:** One sync of the directory per late erasure. A volume with no room for an empty file does without it.
- **Test:** `PurgeTest.entriesOfACatchUpExpireByTheOriginalDeadlineIfManySegmentsPrecedeAPowerLoss`.
