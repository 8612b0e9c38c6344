# operator5/06: `now_millis` decreases after a restore

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** A cluster's time was an hour ahead. In the restored cluster, an instance saw it go back, and its timer was an hour late.
- **Cause:** A backup did not have the recorded time.
- **Fix:** It does now, and a cluster with no tenant continues from it. Another cluster with tenants refuses the restore, since their timers would fire early. `--reset-time` accepts the step back, and remains the way out of a time that is years ahead.
- **Cost and limits:** Backups and nodes of b222fc28 lack the field.
- **No fix is possible for those backups.** Take two clusters of b222fc28 whose nodes' clocks differ by an hour, with the same inputs, and a backup command whose own clock is right. If one instance stores `now_millis` and the other cluster's stores an equal number from its input, the items are the same bytes, and the restore must skip for only one. The backup's creation time is the command's clock, so a skip to it would not help here, and would fire every timer if only that clock was wrong. `BackupRacesTest.restoreKeepsTheTimeOfNodesThatReportNone` is expected to fail.
- **Test:** `BackupRacesTest.restoreKeepsATimeThatIsAheadUnlessOtherTenantsShareIt`.
- **Test of the limit:** `BackupRacesTest.restoreKeepsTheTimeOfNodesThatReportNone`, expected to fail.
