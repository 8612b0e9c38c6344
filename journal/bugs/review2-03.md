# review2/03: one tenant's restore ends other tenants' replays by output id

- **Found by:** An independent, model-run review of the causes of other bugs.
- **How it showed:** After any restore, `replay --output-id` of an earlier output failed with `HISTORY_EXPIRED`.
- **Cause:** The search counts sequences backward, and gave up at the skip that a restore logs in every partition.
- **Fix:** It continues from the sequence before the skip. Partitions already store that for their cursors, so nothing more is logged, and earlier restores are covered.
- **Cost:** None.
- **Test:** `RestoreCompletenessTest.otherTenantsOutputsStillReplayById`.
