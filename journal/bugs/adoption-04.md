# adoption/04: the manual's deploy gate passes when the backtest fails

- **Found by:** An independent, model-run test of a tenant's day.
- **How it showed:** With a `read` token, the documented command exited with 0 for a rule that loses every alert.
- **Cause:** The pipeline dropped the backtest's status, and `jq -e` of release 1.6 succeeds on empty input. The filter also ignored new traps.
- **Fix:** The command writes a file, joins the two steps with `&&`, and accepts only `added` findings.
- **Cost:** None.
- **Test:** `BacktestCommandTest.documentedDeployGateHasTheStatusOfAFailedBacktest`.
