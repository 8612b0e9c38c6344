# operator5/06: `now_millis` decreases after a restore

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** A cluster's time was an hour ahead. In the restored cluster, an instance saw it go back, and its timer was an hour late.
- **Cause:** A backup did not have the recorded time.
- **Fix:** It does now, and a cluster with no tenant continues from it. Another cluster with tenants refuses the restore, since their timers would fire early. `--reset-time` accepts the step back, and remains the way out of a time that is years ahead.
- **Cost and limits:** Backups and nodes of b222fc28 lack the field.
- **Test:** `BackupRacesTest.restoreKeepsATimeThatIsAheadUnlessOtherTenantsShareIt`.
