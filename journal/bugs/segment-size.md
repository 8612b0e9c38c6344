# segment-size: large segments overrun the reserve of a small volume

- **Found by:** A model run of `bin/test-full-volumes ext4 384 384 384`.
- **How it showed:** The volumes stayed at 6 MiB free, and a tenant with no data was refused. Build b222fc28 fails too.
- **Cause:** Segments were sized by `log-mib` alone, so each took 64 MiB at once from a volume whose reserve was 22 MiB.
- **Fix:** A segment takes at most an eighth of the reserve.
- **Test:** `FullVolumeTest.segmentsFitTheReserveEvenIfTheLogBudgetExceedsTheVolume`.
