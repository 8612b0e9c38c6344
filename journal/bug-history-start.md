# history-start: a history that lacks an entry is reported as whole

- **Found by:** `pawl verify simulate --seed 5009104` at commit 668d491c.
- **How it showed:** `HISTORY_IS_RETAINED`. Node 2 reported the history of tenant 1 in partition 1 as whole, and lacked entry 1313. Its volume had run out of space twice, and it had restarted in between.
- **Cause:** Not traced. `HistoryCursor.findStartMillisByOwner` reports a whole history if it can read entry 1. A guess is that a copied chunk has that entry, and outlasts later segments that were deleted for space.
- **State:** Open, and it has no expected-failure test yet.
