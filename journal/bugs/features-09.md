# features/09: a backtest's findings exhaust the heap

- **Found by:** An independent, model-run test of the engine's features.
- **How it showed:** A backtest of a file with a fast periodic timer that emits ended a majority of the nodes with `OutOfMemoryError`.
- **Cause:** `BacktestBatch` checked its size once for each recorded event. One event can make a million timers due, and only the first key's findings are delivered meanwhile.
- **Fix:** It checks before each callback, and may drop the key that is running, which then starts the next batch.
- **Cost:** One comparison for each callback. A dropped key repeats up to 10 MiB of findings.
- **Test:** `BacktestMemoryTest`.
