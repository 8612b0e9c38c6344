# storage3/01: a node with a skewed clock keeps erased data

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** A node that restarted with a clock 10 s ahead expired nothing.
- **Cause:** The fix of core2/03 needed a clock within 5 s of the others.
- **Fix:** A node whose clock is over 5 s ahead expires data by its leaders' time: the lowest that they have reported during 30 s. An earlier fix confirmed a clock that was up to a minute ahead, which expired history early and left larger errors unfixed.
- **Cost and limits:** A node that reaches no leader counts only the time since its start.
- **Test:** `StorageReportsTest.restartedFollowerExpiresHistoryByTheTimeOfAQuorum`, `SegmentExpiryTest.leaderWhoseClockIsBrieflyAheadDeletesNoHistory`. The first replaces a test that required a node with a wrong clock to keep history whose age had passed.
