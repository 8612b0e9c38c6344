# core10/05: a rebuilt and a lagging replica at one entry skip each other

- **Found by:** An independent, model-run test of the durability of inputs.
- **How it showed:** A node that needed snapshots returned together with one whose disk was empty. After the first node's disk was replaced too, up to 19 of 40 rebuilds failed.
- **Cause:** Both copied history from the same entry, so the lagging replica answered with an empty chunk. The leader's chunk reached across that replica's gap into its older log, and the rebuilt replica stored it without the inputs that only that log had.
- **Fix:** A chunk that starts with inputs is stored only up to the first entry without them, and all sources are asked again from there. A replica whose own log has that entry stores it too, which closes its gap.
  A first attempt lacked the second rule. Both copies then met again at the end of the older log, and the script still failed.
- **Cost:** A chunk for which no source has all inputs takes one more round of requests, and one more file.
- **Test:** `ConcurrentHistoryCopyTest.rebuiltReplicaGetsTheInputsThatPrecedeTheGapOfALaggingReplica`.
