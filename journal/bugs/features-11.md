# features/11: an erased key shows in its sender's history

- **Found by:** An independent, model-run test of the engine's features.
- **How it showed:** After a driver's erasure, a backtest and a verbose replay of the vehicle showed the driver's key, and the payload that had been forwarded to it.
- **Cause:** The sender's checkpoints have their sends, and its partition hears of an erasure only if messages still wait there.
- **Fix:** The node passes such replies through `ErasedDestinations`, which looks each destination up in the catalog's ledger, and empties the key and the payload. So does a removed stream. The findings and counts stay, so page tokens are unaffected.
- **Rejected:** Logging each erasure in all of the tenant's partitions, for the scans to collect. Each would then sweep and rewrite its rows, and store the key.
- **Cost and limits:** A reply with a forwarded message waits for one round trip to the catalog, and is `UNAVAILABLE` without a majority of it. Messages up to 10 s after the erasure are hidden too, for the clocks' skew, and so are all that precede an erasure which the full ledger has evicted from the tenant's bucket. The sender's own inputs, state and log lines are its own data.
- **Test:** `BacktestCommandTest.sendersHistoryHidesTheMessagesToAnErasedKeyAndARemovedStream`.
