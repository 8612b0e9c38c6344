# A reset for expired records also accepted a restore's loss

Found by an independent, model-run test of the fixes to the Kafka connectors. The only error named 10 expired records. After its reset, the source also went on without 100 earlier records
that the restored backup lacked.

**Cause.** Every reset to the log's start accepted any change of history.

**Fix.** The error for a restore stores the old and the new history id in `pawl-offsets-NAME`, under a key that older sources ignore. A reset accepts only that change.
One partition's report also serves the others, so that `--to-earliest` works, except those whose unread records have expired.

**Cost and limits.** Each partition with both losses needs its own error and reset. An operator who resets all partitions after one's error does not see the others' ranges.

**Test.** `RestoredSourceTest.resetAcceptsTheLossOfARestoreOnlyAfterItsError` (`expired`).
