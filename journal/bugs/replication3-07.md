# Copied history outlived an erasure

- **Found by** an independent, model-run test of the fixes to replication.
- **Symptom.** A node that copied history while its clock was 30 days ahead kept it beyond `history-hours`, which is the deadline of an erasure.
- **Cause.** A chunk carried its age, which the receiver subtracted from its own clock.
- **Fix.** A chunk carries the time at which its source wrote it. The receiver stores the earlier of that and its own time.
- **Cost and limits.** A node that starts with an empty disk and a clock that is more than `history-hours` ahead takes the history for expired, and copies it only after a restart.
- **Test.** `SegmentExpiryTest.historyThatIsCopiedWhileTheClockIsAheadExpiresOnTime`.
