# scripts3/05: a new backup ends the older nodes that restore it

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** Each b222fc28 node exited at every start.
- **Cause:** Only new nodes checked the execution level of a restored module.
- **Fix:** The command checks the cluster version, and such a backup has format 2, which older commands refuse.
- **Cost and limits:** b222fc28's command can still back up a new cluster and restore that into an old one.
- **Test:** `BackupRacesTest.olderReleasesNeverGetAModuleOfClusterVersion3`.
