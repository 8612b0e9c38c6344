# A marker of a lost segment expired new history early

- **Found by:** A model-run reading of the code.
- **How it showed:** On a simulated disk, a `backdate-N` marker outlived segment N. After a further restart, new entries expired with the erased ones, after 1 hour of 24. It was not shown on real processes.
- **Cause:** A start that loses the newest segments uses their numbers again.
- **Fix:** The start limits each marker to the last segment that it keeps.
- **Cost:** None.
- **Test:** `SegmentExpiryTest.markerOfALostSegmentDoesNotBackdateItsReplacement`.
