# A rebuilt replica of an idle partition copied no history

- **Found by** an independent, model-run test of the fixes to replication.
- **Symptom.** Replacing three disks in turn lost the inputs.
- **Cause.** The copy starts from the first committed entry after the snapshot, and there was none.
- **Fix.** If a snapshot covers its whole log, the leader repeats the membership entry.
- **Cost and limits.** One entry for each such snapshot.
- **Test.** `HistoryCopyTest.rebuiltReplicaOfAnIdleGroupCopiesItsHistory`.
