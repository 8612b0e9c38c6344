# limits/08: a follower with a slow disk exhausts its heap

- **Found by:** An independent, model-run test of limits.
- **How it showed:** With entries of 24 MiB and a disk of 20 KiB/s, the live heap exceeded its accounts by over 1 GiB, or the node exited.
- **Cause:** Each group may always send one more entry, and only leaders checked how much waited for the WAL. No account had those entries.
- **Fix:** A follower drops entries past a bound for its loop. It rejects the gap only once there is room, since an immediate rejection would have the leader send them again and again. The cache keeps unsynced entries, so `log_entries` counts them. The excess was then 5 MiB. Frames that wait for a slow peer are on the sender, and are still in no account.
- **Cost:** Dropped entries are sent twice. A leader pauses at the cache plus 4 windows of unsynced entries, instead of 32 windows, so `ReplicaHostTest` expects a lower bound. The account may exceed its capacity by 12 windows and one entry for each loop.
- **Test:** `DegradedNodeTest.followerWithAHungDiskHoldsABoundedAmountAndCatchesUp`.
