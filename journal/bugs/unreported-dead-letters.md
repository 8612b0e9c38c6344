# unreported-dead-letters: a rebuild removes dead letters and does not say so

- **Found by:** An independent, model-run test of the fixes of rebuilds.
- **How it showed:** The command of release 0.3.0 printed only "Rebuilt 1 instances" on a new cluster, and the dead letter was gone, so its alert could no longer be resubmitted. A `rebuild --all` that a change of configuration stopped had removed four, and its error mentioned none.
- **Cause:** The count is a field of the reply that an older client ignores. And the client added it up only for a summary, which a failure never reaches.
- **Fix:** The request says that its client reports the count. Without that, an instance that would lose a dead letter is refused. The error of a stopped rebuild has the count so far, which is a minimum, since other partitions' replies may be outstanding.
- **Cost:** One byte for each request. A client of 0.3.0 must resubmit first, or be upgraded.
- **Test:** `RebuildDeadLettersTest.removesNoDeadLetterForAClientThatCannotReportIt`, `RebuildHistoryCheckTest.rebuildThatStopsReportsTheDeadLettersThatItHasRemoved`.
