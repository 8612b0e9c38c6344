# operations/09: `--follow` shares a damaged binary for ever

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** One flipped bit in a module or configuration. 40 backups later, each was reported as complete and none restored. suspects/01 is the same bug.
- **Cause:** A pack is replaced after 15 reuses, and an index in each backup. A binary was neither replaced nor read while the command ran.
- **Fix:** Each backup verifies the sixteenth of the binaries that its place in the chain selects, and copies a damaged one again. The backup's number would not do, since other commands and failed attempts skip numbers.
- **Cost:** A sixteenth of the code is read in each backup.
- **Test:** `BackupRacesTest.nextBackupsReplaceEveryDamagedObjectWithin16Backups`.
