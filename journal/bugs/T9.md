# T9: storage fault tests injected less

**Found by** an independent, model-run reading of the changes to tests between 8501838 and b222fc28.

**The gap.** No direct test failed an fsync of the WAL's preparer, or damaged the prepared segment.

**Now.** `PreparedSegmentTest` does both.

**Planted bug.** `SegmentPreparer` ignores a failed fsync. `DiskFaultTest` passes, and `failedFsyncOfAPreparedSegmentStopsTheNodeAndLosesNothing` fails.

**It also found a real bug,** of the kind of D12. One flipped bit in the header of the prepared segment, which holds no data, sets all of the node's data aside at the next start.
`flippedBitInTheHeaderLosesNothing` shows it.
