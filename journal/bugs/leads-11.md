# leads/11: a segment with a future time blocks erasure

- **Found by:** An independent, model-run test of leads from reading the code.
- **How it showed:** A key that was written and erased later stayed on disk past its deadline.
- **Cause:** Segments expire in order, by their modification times.
- **Fix:** A time that stays in the future is replaced by the time of its discovery. Doing so at once would destroy history after a start with a clock that is behind. A purge with a future time is due at once.
- **Cost and limits:** The wait is an hour, or `history-hours` if shorter, and a restart begins it again.
- **Test:** `SegmentExpiryTest.entryExpiresAfterSegmentsWithAFutureModificationTime`.
