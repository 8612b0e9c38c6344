# W11: `rebuild --all --since` with too early a time may rebuild some partitions

- **Found by:** A review of this journal's known limits.
- **How it showed:** The command ended with `OUTCOME_UNKNOWN`, after partitions with a longer history had replaced states.
- **Cause:** Each partition checked its own history when its turn came.
- **Fix:** The client first sends every partition a dry run that only searches the history. Release 0.3.0 ignores the flag, and does the whole dry run. Checking `findHistoryStarts` in the first page would have been cheaper, but it is an estimate, and refuses times that a scan reaches.
- **Cost and limits:** One more read of the history since the time. If history expires between the check and the rebuild, the outcome is still unknown. That a backtest runs all inputs with one configuration is what its `--config` means, and stays.
- **Test:** `RebuildHistoryCheckTest`, `RebuildSinceTest.historyCheckChangesNothingAndFailsLikeTheRebuild`.
