# log-ends-at-snapshot: one lost disk loses history that another disk has

- **Found by:** `pawl verify simulate --seed 5003301` at commit 69ed1aae.
- **How it showed:** `INPUTS_ON_TWO_DISKS`. Node 3 got a snapshot that ended at entry 207, where the log of node 1 ended too. The leader returned with an old disk before node 3 had copied any history.
  Node 3 then led, and sent snapshots to both others. Each copy went back to entry 208, and ended there, although two disks had entries 1 to 207.
- **Cause:** A gap was named only by its successor, and a source must have that entry to know that its own older entries have committed. No replica had both 207 and 208.
  The case needs a log that ends exactly at the snapshot, which is likely in an idle group or at an election.
- **Fix:** The WAL keeps the term of a snapshot's last entry, in a field of the gap's run that was always 0. From cluster version 4, a request has that term, and a source that has that entry sends its history.
  Among replicas with the same gap, those that lack the term wait for the one that has it.
- **Limit:** The case remains below cluster version 4, and for snapshots that an earlier release has installed. No fix is possible there, since the term is neither sent nor stored. `logThatEndsAtASnapshotFillsItsGapBelowClusterVersion4` is expected to fail.
- **Test:** `CompleteHistoryTest.logThatEndsAtAnotherReplicasSnapshotFillsItsGap`. Before the fix, the replaced disk lacked every entry up to the snapshot.

| Option | Why not |
|---|---|
| Trust an entry that has its successor's term | The successor was the first entry of a new term |
| Trust the entries up to the commit index | The restarts had lowered it to 205 and 184 |
| Keep the log's base at the snapshot until the copy starts, so that followers need no snapshot | Copies take turns, so an ordinary repair would exceed `history-mib` for hours |
| Send the last entry with each snapshot | The receiver's log would have to start before its store |
