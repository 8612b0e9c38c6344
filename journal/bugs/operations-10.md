# operations/10: a restore into 0.2.0 drops messages or ends nodes

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** Nodes of 0.2.0 read the hashes in a key's row as ranges of sequences. A new message was then a duplicate, or ended two of three nodes.
- **Cause:** The command derived the required cluster version from the modules alone, and nodes before 0.3.0 check no item.
- **Fix:** A backup of cluster version 4 or later needs version 4. That replaces the check of connector bindings. A stream's token below version 5 is now refused before the restore begins. A refusal that a repeat would get too discards the restore, so that its tenants do not stop `--keep`.
- **Cost:** No backup of version 4 or later restores into 0.2.0, even one that has no such row.
- **Test:** `RestoreCompletenessTest.clusterBelowVersion4RefusesALaterBackupOfOldModules`.
