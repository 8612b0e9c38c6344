# features/06: a backtest repeats a skipped instance

- **Found by:** An independent, model-run test of the engine's features.
- **How it showed:** After a change of leader, the same `skipped` line appeared twice.
- **Cause:** A skip was reported at once, but its key ended only after the whole batch had run. A restart from the token in between ran the key again, and a skip is never omitted, since a new leader may have another cause for one.
- **Fix:** The page with a key's last finding also has its counts, and its token is past the key. A flag in the token was the other option, but the counts would then have come from another run than the findings.
- **Cost:** None.
- **Test:** `BacktestTest.reportsASkippedInstanceOnceThroughNewLeaders`.
