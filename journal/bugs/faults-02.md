# faults/02: a node with a full volume cannot be removed

- **Found by:** An independent, model-run test of faults.
- **How it showed:** `node remove` of a node that had been added with a full volume never ended.
- **Cause:** The controller changed an unfinished move only if a node of its target was down.
- **Fix:** A new replica on a draining or leaving node makes the move a repair. Replicas are still planned onto full volumes, and such a move waits until there is space or the operator drains the node.
- **Cost:** None.
- **Test:** `FullVolumeRecoveryTest.nodeWhoseVolumeHasNoRoomForItsNewReplicasIsRemoved`.
