# core5/05: a move beside a dead node deletes the last copy of inputs

- **Found by:** An independent, model-run test of the core.
- **How it showed:** After a dead node and a healthy one were removed together, two thirds of the rebuilds failed with `HISTORY_EXPIRED`.
- **Cause:** A move did not wait for the copy of history if any of the group's nodes was silent.
- **Fix:** It waits unless the copying node itself is silent.
- **Cost and limits:** A repair holds its move's slot until the history is copied, so later repairs start later.
- **Test:** `HistoryCopyWaitTest.moveBesideADeadNodeKeepsTheFormerReplicaUntilTheCopyIsComplete`.
