# adoption/02 and adoption/10: a repair omits the inputs that had trapped

- **Found by:** An independent, model-run test of a tenant's day.
- **How it showed:** After a deploy that threw, the rebuild left [1, 2, 4], and a resubmission gave [1, 2, 4, 3]. A silence timer that the trapped reports had not moved cleared the copy's state too. Every command succeeded.
- **Cause:** `RebuiltInstance` skipped trapped callbacks, which `BacktestedInstance` ran.
- **Fix:** Both run them where they arrived, and skip their resubmissions. The rebuild removes their dead letters in its own entry, and reports the count. See [the design](../rebuild-coverage.md).
- **Cost:** See the design. It needs cluster version 6.
- **Test:** `RebuildDeadLettersTest`, `TwinModulesTest`, `BacktestCommandTest.rebuildAppliesAndReportsTheDeadLettersOfADeployThatTrapped`. They compare states. Five tests of `RebuildTest`, and the model of `InferredVersionPropertyTest`, demanded the old order, and now demand the new one.
