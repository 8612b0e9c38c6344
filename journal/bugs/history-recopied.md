# history-recopied (core8/05): a follower that lagged copies all history again

- **Found by:** Warnings about existing files in `pawl verify simulate`, and an independent, model-run test of the core.
- **How it showed:** A follower that had missed 10 MB copied 39 MB. The second copy counted against `history-mib`, so history within its budget expired early.
- **Cause:** `HistoryCopy` went on to older chunks after it had closed the gap.
- **Fix:** After each chunk it asks the log for the newest remaining gap.
- **Test:** `HistoryCopyWaitTest.followerThatMissedTenMegabytesCopiesOnlyThose`.
