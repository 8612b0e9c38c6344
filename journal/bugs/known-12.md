# known/12: a burst fills small volumes, and no removal commits

- **Found by:** An independent, model-run check of the documented limits.
- **How it showed:** Three volumes of 384 MiB stayed at 0 MiB, and `tenant remove` timed out.
- **Cause:** Leaders wrote faster than reports of free space reached them. Followers reserved nothing for unapplied entries. A lagging exhausted follower had to catch up once the other was exhausted too. A removal's flush queued behind flushes that waited for space.
- **Fix:** Intake is paced by free space, unapplied entries count as used, the lagging follower stays paused, and removals have their own flush queue. Pacing and that queue alone passed the simulated test, but failed on real nodes.
- **Cost and limits:** A node's leaders add at most an eighth of its free space per second. See also [storage3/04](storage3-04.md).
- **Test:** `FullVolumeRecoveryTest.burstOfOneTenantLeavesRoomForASmallTenantAndForItsRemoval`, `StorageReportsTest`, `FullFollowerTest.laggingFollowerStaysPausedWhenTheOtherIsExhaustedToo`.
