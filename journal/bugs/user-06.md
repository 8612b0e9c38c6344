# user/06: a second rollout lets the aborted version stop the tenant

- **Found by:** An independent, model-run test of plain use.
- **How it showed:** An unrelated stream got `QUOTA_EXCEEDED` once the dead letters of an aborted version filled the allowance.
- **Cause:** Only the last rollout's version was limited.
- **Fix:** Every version of a withdrawn layout is limited. Without counts of its own, it is taken to own all dead letters of its stream.
- **Test:** `RolloutTest.withdrawnVersionStaysLimitedDuringTheNextRollout`.
