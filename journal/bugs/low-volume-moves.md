# Moves onto low volumes lose the history

- **Found by:** The project's own note in [complete-replicas.md](../complete-replicas.md). An independent, model-run test of history showed it on real processes.
- **How it showed:** Three nodes were replaced by three with under a fifth of their volumes free. The removal ended, and every rebuild then failed with `HISTORY_EXPIRED`, also once the volumes had space.
- **Cause:** A replica whose volume defers its copy reported that it was not copying, so the controller deleted the former replica.
- **Fix:** Reports say whether a copy is deferred, and whether the volume lacks space. A former replica with space stays while fewer than two voters have copied, and `cluster status` names the volumes. Such a partition may move again, so an added node ends the wait. Waiting for every low voter was the other option. One such volume would then block all removals, although two disks have the history.
- **Cost:** A removal can wait for space. A node that is stopped meanwhile goes as a dead one does. Nodes of 0.3.0 omit and ignore the new fields, and behave as before.
- **Test:** `LowVolumeMoveTest`.
