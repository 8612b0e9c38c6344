# storage/07: a missing history segment is not reported

- **Found by:** An independent, model-run test of storage.
- **How it showed:** After one segment was deleted, the next start deleted all 59 older ones and reported nothing.
- **Cause:** Recovery took any gap for an interrupted expiry.
- **Fix:** `first-N` is renamed before segments are deleted, and a missing later segment is damage. Checkpoints say whether their writer kept that marker, since build b222fc28 leaves it stale. The number itself is not in the checkpoint, because a deletion would then need space.
- **Cost and limits:** One fsync per expiry. A gap that a power loss left under an earlier build is reported as damage until it expires.
- **Test:** `LostFileTest.reportsAMissingHistorySegmentAndKeepsOlderOnes`, `FirstSegmentMarkerTest`, `FileFaultMatrixTest`.
