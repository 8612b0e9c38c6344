# storage3/05: one failure stops a partition whose full follower has discarded its rows

- **Found by:** An independent, model-run test of storage.
- **How it showed:** A tenant was removed while one node was full. That node discarded a partition's rows, and the partition's leader was killed. The partition had no leader, even after the volume was enlarged.
- **Cause:** A follower that has no space for a snapshot beside its obsolete rows deletes its replica first. Until the snapshot is installed, it counts as a replica that has lost its data.
- **State:** Open; no fix was tried. The partition waits for the stopped node, whose data is intact. It is a regression: build b222fc28 discards no rows, and resumes in 3 s.
- **Test:** `FullVolumeRecoveryTest.partitionSurvivesItsLeaderWhileAFullFollowerReplacesItsRows`, expected to fail.
