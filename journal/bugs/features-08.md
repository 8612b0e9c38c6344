# features/08, review2/02 and adoption/12: a copy fires timers out of order, or inside an outage

- **Found by:** Independent, model-run tests of the engine's features and of a tenant's day, and a model-run review.
- **How it showed:** After a failover, a rebuild stored the firings [2, 1]. After a pause of 8 s, a rebuild with a longer timeout lowered a count from 15 to 5, and a backtest listed a false silence alert.
- **Cause:** A timer that only the copy had fired at its deadline, whatever else was due, and the history had no record of most holds.
- **Fix:** Entries record their holds, and `RecordedTimers` decides for both rebuilds and backtests. See [the design](../recorded-holds.md). The same change leaves a timer that is held now to fire live, lets a timer fire in an instance with a message in each millisecond, checks `timer-count`, and refuses a `send` that would trap live.
- **Cost:** See the design.
- **Test:** `TwinModulesTest`, `RebuildTimersTest`, `RebuildSinceTest.refusesAVersionThatSendsToAMissingStream`.
