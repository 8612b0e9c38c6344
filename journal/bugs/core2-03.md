# core2/03: one node's clock jump deletes its history

- **Found by:** An independent, model-run test of the core.
- **How it showed:** A clock that was two days ahead for 10 s made inputs of a minute ago expire.
- **Cause:** Storage read the wall clock unchecked.
- **Fix:** It uses the node's filtered clock, and `ExpiryClock` follows that only 30 s after a start, a jump or a disagreement with a quorum.
- **Cost and limits:** Expiry resumes 30 s after a start, or after the node reaches a quorum. A single node still follows a wrong clock after a restart or 10 minutes.
- **Test:** `SegmentExpiryTest.clockThatIsAheadDeletesHistoryOnlyOnceThePeersAgree`, `StorageReportsTest.restartedFollowerExpiresHistoryOnlyIfItsClockAgreesWithAQuorum`.
