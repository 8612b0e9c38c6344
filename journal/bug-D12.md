# D12: a damaged newest segment empties a node

- **Found by:** An independent, model-run check of the documented limits.
- **How it showed:** Any damage to the active segment that a start found set all data aside.
- **Cause:** Recovery replayed that segment from its first frame.
- **Fix:** The replay resumes at a checkpoint after the damage, and a clean stop writes one. A truncated active segment, which passed as a torn tail, now counts as damage.
- **Cost and limits:** After a crash, a lost frame behind the last checkpoint may have held any group's vote or entry, so all groups are still rebuilt. Only a second copy of the WAL would avoid that.
- **Test:** `DiskFaultTest.quarantinesDamagedLastCommitInsteadOfTruncatingIt`, `FileFaultMatrixTest`.
- **Test of what remains:** `LostFileTest.damagedLastFrameOfACrashedNodeEmptiesOnlyItsGroup`, expected to fail.
