# suspects/19: no alert fires without any backup

- **Found by:** An independent, model-run test of the journal's suspected bugs.
- **How it showed:** A restored cluster exported no `pawl_backup_age_seconds`, so `PawlBackupOld` could never fire.
- **Cause:** The series exists only after a first backup.
- **Fix:** The sample rule `PawlBackupMissing` fires once it has been absent for 26 hours.
- **Cost:** It also fires below cluster version 5.
- **Test:** `bin/test-packaging` runs `packaging/alerts-test.yml` with `promtool`.
