# operations/01: a backup by the command of 0.2.0 drops declared layouts

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** At cluster version 4, the restored instances stayed on a replaced version, or ran a replaced conversion.
- **Cause:** The command decodes and encodes the catalog, and so drops every field that it does not know.
- **Fix:** From version 4 on, the catalog refuses `ExportCatalog`, with which every backup and restore begins, to a client that does not support the cluster's version. A rule for each field was the other option. It is the list that failed here, and a scheduled backup would stop at some tenant's later deploy instead of at the upgrade. For existing backups, a restore loads the affected binaries and reads their layouts again. A dropped hold after a loss cannot be recovered.
- **Cost:** `pawl backup` of 0.3.0 stops working at version 6, so it is upgraded before the nodes. Backups of version 6 have format 4.
- **Test:** `BackupCommandVersionTest`, and `RestoreCompletenessTest.readsTheLayoutsThatAnEarlierCommandHasDropped`.
