# The alert for partitions without a leader never fired

- **Found by** an independent, model-run test of the project's assumptions, with `promtool`. With two of three nodes down, the survivor was reported as down instead.
- **Cause.** An isolated node [refuses every token](core2-12.md) but the operator's, since it may have missed a revocation. That ended its metrics exactly when they mattered.
- **Fix.** If `/metrics` cannot check the token while replicas have no leader, it answers with that one count, which `/readyz` already tells anyone. Serving everything to the last known tokens would undo the earlier fix, and scraping with `operator-token` would give Prometheus every right.
- **Cost.** The node's other series pause meanwhile.
- **Test.** `IsolatedMetricsTest`.
