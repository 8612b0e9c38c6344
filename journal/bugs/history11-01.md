# history11/01: a restart beside a move's dead new node stops its partitions

- **Found by:** An independent, model-run test of the fix of [core10/03](core10-03.md), of which it is a regression.
- **How it showed:** The new node of a drain died during its copy of history, and another node restarted 8 s later with its disk intact. The moving partitions had no leader until the dead node returned (3 of 3; 0 of 2 before that fix). If the restarted node had an empty disk, the status advised `--accept-data-loss`.
- **Cause:** The move stays unsettled for `replace-after-seconds`, 25 s instead of 2 s, and a group demotes no new voter during a move. So the restarted replica must consult the dead one.
- **State:** No fix was tried, for lack of time. That test advised undoing the fix of core10/03. It stays: that bug lost acknowledged inputs, and this one only waits, until the node returns or the operator runs `proceed-without`.
- **Test:** `HistoryCopyWaitTest.partitionResumesIfANodeRestartsSoonAfterTheNewNodeDied`, an expected failure.
