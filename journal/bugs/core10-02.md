# core10/02: a disk that is replaced while another node is down never gets its inputs back

- **Found by:** An independent, model-run test of the core. It is the remainder of core8/06.
- **How it showed:** One node was down for 5 s, and another restarted with an empty disk. After the first had returned intact, its disk was replaced, and up to 28 of 40 rebuilds failed.
- **Cause:** A leader that needs the empty replica to commit sent its whole log, or its last flush and the later entries. Those lack the inputs of the time when it was deferred, and no copy of history covers entries that a replica has.
- **Fix:** Such a leader sends a snapshot at its commit index. An entry arrives without inputs only after its commit, so the snapshot covers all of them. The leader first discards the state of its uncommitted entries, whose flush would wait for that replica, and waits up to 30 s for the flush.
- **Cost:** The outage lasts until the snapshots have arrived, as it already did with trimmed logs. With 48 partitions and 30 MiB of state, it ended 3.2 s after the node's start instead of 2.0 s (one run each). The history then arrives by a copy, which is slow or suspended while the third node is down. Seconds after the outage, 23 of 40 rebuilds failed instead of 12 in those runs.
- **Open:** A leader that has restarted knows only the commit index of its last flush, so it still sends the later entries without their inputs. So does one that is suspended, or whose flush takes over 30 s. The snapshot at the commit index does not fix that case, and no second mechanism was tried.
- **Test:** `HistoryCopyTest.replacedDiskThatItsLeaderNeedsToCommitGetsTheInputsOfADemotedPeer`, `HistoryCopyTest.leaderWithAnUncommittedEntrySendsAReplacedDiskItsCommittedState`. On real processes, every input of the same case was on two disks, with whole and with trimmed logs. `HistoryCopyTest.replacedDiskThatARestartedLeaderNeedsToCommitGetsTheInputsOfADemotedPeer` is an expected failure.
