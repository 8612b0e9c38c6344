# capacity/06: a failover waits for a lag that has no bound

- **Found by:** An independent, model-run test of capacity.
- **How it showed:** With more state than the cache holds, a kill after 100 s of saturation stalled a partition for 18.6 s, and no metric showed why.
- **Cause:** Nothing slowed a leader whose followers applied more slowly.
- **Fix:** Followers report their lag, and the leader slows down for the better one; see [the design](../apply-lag.md). The stall was then 1.0 s.
- **Cost:** The rate that no follower sustained, and a frame type of cluster version 6.
- **Test:** `ApplyLagTest`.
