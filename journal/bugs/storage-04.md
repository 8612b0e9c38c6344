# With `history-hours=0`, a follower installed snapshots without end

- **Found by** an independent, model-run test of storage.
- **Symptom.** It had installed 19 after 90 s.
- **Cause.** Expiry by age overrode the retention of the entries that follow a snapshot.
- **Fix.** That retention lasts until their segments are overdue, one to two minutes later. The deadline of an erasure already allows that time for stalled groups. It also extends beyond `history-mib` (J22), and ends once the follower is paused or has been silent for a minute.
- **Cost and limits.** During a catch-up, the WAL can exceed `history-mib`, down to the free space at which history is deleted early. A transfer that outlasts that space, or `history-hours` and those minutes, starts again: erasure and intake come first.
- **Test.** `CatchUpLogTest.entriesAfterASnapshotOutliveAHistoryAgeOfZeroForALimitedTime`, `CatchUpLogTest.transferThatOutlastsTheHistoryBudgetCompletesOnce`.
