# The sink missed a lost transaction in a compacted topic

Found by an independent, model-run test of the connectors and the MQTT examples. The topic had none of 20 committed outputs, and the sink ran on.

**Cause.** Aborted records reused the lost offsets. A `read_committed` consumer skips them, and the sink took the gap for compaction.

**Fix.** The sink stores each last record's leader epoch under a new key. A gap is compaction only if the offset is still in that epoch, and a
`read_uncommitted` consumer finds nothing there either. A write that is acknowledged at or below a committed offset proves the loss at once.

**Cost and limits.** At the first start after the upgrade, a last record that compaction has removed is reported as lost, since it has no epoch.

**Test.** `SinkRecoveryTest.abortedRecordAtLostOffsetIsNotTakenForCompaction`.
