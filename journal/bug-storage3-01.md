# storage3/01: a node with a skewed clock keeps erased data

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** A node that restarted with a clock 10 s ahead expired nothing.
- **Cause:** The fix of core2/03 needed a clock within 5 s of the others.
- **Fix:** A clock that is at most a minute ahead of a leader's is confirmed.
- **Cost and limits:** History can expire a minute early. A first bound of 10 minutes failed `StorageReportsTest`. A node that is further ahead, or cut off, counts only the time since its start.
- **Test:** `HistoryCopyTest.historyExpiresOnARestartedNodeWhoseClockIsSlightlyAhead`.
