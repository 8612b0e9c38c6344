# features/01: a backtest omits the time before a restore

- **Found by:** An independent, model-run test of the engine's features.
- **How it showed:** After a restore, a backtest and `rebuild --all --since` from an earlier time succeeded on 0 instances, and `history_start` was empty.
- **Cause:** The partition's history was whole, and the restored stream has new ids, so the search for keys found nothing and saw no gap.
- **Fix:** Both refuse a time before the second that follows the restore, and `tenant usage` shows that time. Looking for the restored instances in the log was considered: a module without state restores none.
- **Cost:** The catalog keeps only the last restore's time. So on a node that has missed an earlier one, or after a later one, a restored stream's history counts from that later restore.
- **Test:** `BacktestTest.refusesATimeBeforeARestore`.
