# features/02: a backtest omits the callbacks before a reset

- **Found by:** An independent, model-run test of the engine's features.
- **How it showed:** After `--reset-state`, a backtest from an earlier time succeeded with all counts 0, and a replay of an earlier output said that no callback had made it.
- **Cause:** A reset, or a removal and a deploy, gives the module a new id, and the searches compared only that.
- **Fix:** A backtest that meets a callback of an earlier id fails with `HISTORY_EXPIRED`, and names the time to use. So does the replay of its output. Following the old id is impossible, since no record has the states that were dropped. Comparing with the deploy's time alone would refuse every new module, and would mix two clocks.
- **Cost:** The search for keys parses each entry twice for a module that was reset. The log has no names, so an older module of the stream that was removed, and never ran after this one began to, causes the refusal too.
- **Test:** `BacktestTest.refusesATimeAtWhichTheModuleHadAnotherId` and `takesATimeBeforeANewModuleWhoseSiblingWasRemoved`, `HistoryCompletenessTest.timeBeforeAResetIsRefused`.
