# features/15 and features/14: a second rebuild undoes the first one's repair

- **Found by:** An independent, model-run test of the engine's features.
- **How it showed:** Repeating `rebuild --since 12s` stored 1002 over a repaired 3 (15). A plain rebuild after one with `--since` had revived an instance stored 1 for 7 (14).
- **Cause:** A rebuild's record did not say which inputs its result covered, yet `Rewind` and `StartSearch` discarded that result.
- **Fix:** A `RebuildNote` has the location of the rebuild's first event, and both go back to it, or fail with `HISTORY_EXPIRED`. See [the design](../rebuild-coverage.md). A concurrent rebuild from an earlier state aborts the later one. Derived random values no longer depend on the start.
- **Cost:** About 14 bytes for each rebuilt instance, and a longer search when a rebuild is undone.
- **Test:** `RepeatedRebuildTest`, and the last part of `TwinModulesTest`.
