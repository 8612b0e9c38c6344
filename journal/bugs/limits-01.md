# limits/01: a leader behind a slow link keeps its partitions

- **Found by:** An independent, model-run test of limits.
- **How it showed:** With 12 MB/s of load and a link of 40 Mbit/s, small messages took 25 s for as long as the fault lasted.
- **Cause:** No rule measured links, and frames kept arriving, so nobody counted as silent.
- **Fix:** Leaders time their round trips, step down, and reset their connections; see [the design](../degraded-nodes.md). The highest latency was then 4.1 s at the onset, and 0.1 s afterwards.
- **Cost:** One more confirmation round per heartbeat in a group with uncommitted entries, in frames that are sent anyway. The node leads nothing for 30 s.
- **Test:** `DegradedNodeTest.leaderWithASlowLinkIsReplacedOnce`, and the simulator's `DegradationProbe`.
