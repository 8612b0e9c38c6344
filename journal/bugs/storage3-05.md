# storage3/05: one failure stops a partition whose full follower has discarded its rows

- **Found by:** An independent, model-run test of storage.
- **How it showed:** A tenant was removed while one node was full. That node discarded a partition's rows, and the partition's leader was killed. The partition had no leader, even after the volume was enlarged.
- **Cause:** A follower that has no space for a snapshot beside its obsolete rows deletes its replica first. Until the snapshot is installed, it counts as a replica that has lost its data.
- **Fix:** An empty replica that replaces a normal one in the same process inherits its term and the end of its log. It needs no term poll, and is a normal voter for any candidate whose log is at least as new. That also covers replicas that are rebuilt after damage. Undoing storage/09's fix was rejected, since the follower would stay full.
- **Cost and limits:** Nothing commits until the new leader has refilled the replica. If the follower restarts first, it counts as having lost its data.
- **Test:** `FullVolumeRecoveryTest.partitionSurvivesItsLeaderWhileAFullFollowerReplacesItsRows`, `ReplacedReplicaTest`.
