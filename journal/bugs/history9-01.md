# history9/01, history9/02: a move beside a rebuild skips inputs

- **Found by:** An independent, model-run test of the copy of history.
- **How it showed:** A source was down for 40 s during a rebuilt disk's copy, so it was replaced, and 6 of 40 rebuilds failed. Or a move overtook such a copy, and all 40 failed after the next disk loss.
- **Cause:** A suspended copy did not report that it was behind at its own position, so the new replica took it for a complete source. And a copy never asked a replica that was added after its start.
- **Fix:** It reports that to a new replica, and to any while it waits for a silent node. A first fix had only the second case, and the script still failed (late9/02).
  It also adds new sources for each request.
- **Test:** `HistoryCopyTest.repairWaitsForTheSourceThatARebuiltReplicaWaitsFor`, `HistoryCopyTest.runningCopyAsksTheReplicaThatAMoveHasAdded`.
