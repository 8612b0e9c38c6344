# operator8/03: `source list` had no highest sequence after a restore into another partition count

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** A source that had applied 100 lines had a `highest_sequence` of null. Deduplication was correct.
- **Cause:** Such a restore turns each mark into filters and empty marks, and the listing read only the marks.
- **Fix:** A partition lists the highest sequence of the source's mark and its filters.
- **Cost:** None.
- **Test:** `BackupCommandsTest.restoresEverythingIntoOtherPartitionCountsTwice`.
