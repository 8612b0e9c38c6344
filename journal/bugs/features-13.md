# features/13: a backtest gives an earlier file the current layout

- **Found by:** An independent, model-run test of the engine's features.
- **How it showed:** The previous file, which declares no layout, ran on converted states and had false findings.
- **Cause:** An undeclared file got the newest version's layout, even one that a running rollout had only begun to introduce.
- **Fix:** It gets the layout of the last version with its SHA-256, as in a deploy, and otherwise that from before a running rollout.
- **Cost:** None.
- **Test:** `BacktestTest.givesAnEarlierFileTheLayoutThatItHad`, `BacktestTest.givesAnUndeclaredFileTheLayoutFromBeforeARunningRollout`.
