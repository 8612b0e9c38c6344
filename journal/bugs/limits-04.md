# limits/04: snapshots fill a volume for good

- **Found by:** An independent, model-run test of limits.
- **How it showed:** A returning node with data of 55% of its volume staged 24 snapshots at once, and none completed.
- **Cause:** A snapshot frees the rows that it replaces only at its end. Nothing ordered them, and once the full node got no further transfer, nothing freed the staged files.
- **Fix:** On a low volume only the oldest snapshot grows (`StagedSnapshots`); reserving space instead would need a size that no frame has. A transfer without chunks is dropped. One that does not fit alone replaces its replica by an empty one, as a damaged store does, once all other voters are normal. A recovering replica may do that too, which the model of replication covers as an empty disk.
- **Cost:** On a low volume, catching up is serial, and a waiting transfer starts again after 10 s.
- **Test:** `FullVolumeTest.snapshotsGrowOneAtATimeOnALowVolume`, `FullVolumeRecoveryTest.returningNodeInstallsSnapshotsThatDoNotFitTogether`. The timeout of a transfer has no test of its own.
