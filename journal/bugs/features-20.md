# features/20: a leader whose clock is behind omits the oldest inputs

- **Found by:** An independent, model-run test of the engine's features.
- **How it showed:** With followers 3 s behind and a failover, a backtest from `history_start` ran 1,633 of 1,956 inputs, and succeeded.
- **Cause:** The start came from the times of local files, while entries have their leader's time.
- **Fix:** The start is the first retained command's time. Where that is later, it is the file's time plus the 5 s of tolerated skew, unless the command shows that the clock was further behind. [Ends of history](../history-ends.md) has the design.
- **Cost:** The start is up to 5 s later. A clock that was behind by more than 5 s, but by less than a segment's span, can still go unnoticed in a partition that was idle at the history's start.
- **Test:** `HistoryStartTest.startIsInTheTimeOfTheEntries`.
