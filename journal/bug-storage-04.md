# With `history-hours=0`, a follower installed snapshots without end

- **Found by** an independent, model-run test of storage.
- **Symptom.** It had installed 19 after 90 s.
- **Cause.** Expiry by age overrode the retention of the entries that follow a snapshot.
- **Fix.** That retention lasts until their segments are overdue, one to two minutes later. The deadline of an erasure already allows that time for stalled groups.
- **Cost and limits.** A transfer that outlasts that time, `history-mib` or the free space still starts again.
- **Test.** `CatchUpLogTest.entriesAfterASnapshotOutliveAHistoryAgeOfZeroForALimitedTime`.
- **Test of what remains.** `CatchUpLogTest.transferThatOutlastsTheHistoryBudgetCompletesOnce`, which is expected to fail.
