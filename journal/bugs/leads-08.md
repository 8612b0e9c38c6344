# leads/08: a restore keeps an abandoned restore's settings

- **Found by:** An independent, model-run test of suspected bugs.
- **How it showed:** The default quotas, a cluster-wide subscription and an admin token were those of another backup.
- **Cause:** Settings were applied at the start, and the unfinished tenants counted as other tenants.
- **Fix:** Settings commit with the restore's last change. Until then, no output of a restoring stream is dropped for lack of a subscription, which needs cluster version 3.
- **Test:** `BackupRacesTest.restoreThatStopsAtAnyStepLeavesNoSettingAndCanBeRepeated`.
