# core8/04, core8/06: a rebuilt replica takes entries without their inputs

- **Found by:** An independent, model-run test of the core.
- **How it showed:** A leader changed while a new replica received its log, or a disk was lost in a full stop of a cluster with trimmed logs. After one more disk loss, up to half of the rebuilds failed.
- **Cause:** A replica asked for a snapshot only once in the life of its process. A leader with a trimmed log sent its last flush, and then the later entries without the inputs that it lacked.
- **Fix:** The replica asks once in each term. The leader first commits an entry of its term, if other replicas allow that, and waits up to 30 s for a flush that includes it.
- **Cost and limits:** A change of leader can repeat a snapshot.
- **Remainder:** A leader that needs the empty replica to commit is [core10/02](core10-02.md).
- **Test:** `HistoryCopyTest.changeOfLeaderWhileAReplicaReceivesTheWholeLogLosesNoInput`, `HistoryCopyTest.diskThatIsReplacedDuringAFullStopGetsTheInputsOfBothPeers`, `HistoryCopyTest.snapshotForAReplacedDiskWaitsForASlowFlush`.
