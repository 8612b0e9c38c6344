# D12: a damaged newest segment empties a node

- **Found by:** An independent, model-run check of the documented limits.
- **How it showed:** Any damage to the active segment that a start found set all data aside.
- **Cause:** Recovery replayed that segment from its first frame.
- **Fix:** The replay resumes at a checkpoint after the damage, and a clean stop writes one. A truncated active segment, which passed as a torn tail, now counts as damage. If no checkpoint follows, recovery keeps the frames before the damage, or the previous segment, and every replica sets its lost-data flag. Checkpoints carry that mark until the flag is saved.
- **Cost and limits:** A lost frame may have held any group's vote or entry, so all of the node's replicas need intact peers or `--accept-data-loss`. A single node then loses the commits from the damage on, at most about 3 minutes per damaged segment, instead of everything.
- **Test:** `DiskFaultTest.quarantinesDamagedLastCommitInsteadOfTruncatingIt`, `FileFaultMatrixTest`, `LostFileTest`, `DiskDamageTest.damagedLastCommitsLeaveOlderDataAndNeedAnIntactMajority`.
