# features/19: a backtest loses an input that was resubmitted after a rebuild

- **Found by:** An independent, model-run test of the engine's features.
- **How it showed:** A backtest of the fixed file listed a false `removed` alert.
- **Cause:** The copy took the rebuild's state, which lacked the dead letter's input, and still skipped the resubmission as applied.
- **Fix:** A rebuild in the history clears the copy's `ResolvedTraps`. That is right for both kinds of rebuild: one that has applied an input has removed its dead letter, so no resubmission follows.
- **Cost:** None.
- **Test:** `RepeatedRebuildTest.backtestRunsADeadLetterThatARebuildHasLeft`.
