# storage6/05: on a full volume, a start keeps no copy of a damaged segment

- **Found by:** An independent, model-run test of storage fixes.
- **How it showed:** After a flipped bit on a full volume, `damaged-1/` was empty and the segment was deleted.
- **Cause:** That of [storage6/03](storage6-03.md).
- **Fix:** Discarded segments are renamed. The segment that recovery truncates is copied first, and the start fails if that copy does not fit.
- **Cost:** Such a node stays down until the volume has space for one segment.
- **Test:** `LostFileTest.startFailsUntilTheCopyOfADamagedSegmentFits`.
