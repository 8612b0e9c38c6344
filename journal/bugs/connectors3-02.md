# The reset that CURSOR_EXPIRED named did not clear it

Found by an independent, model-run test of the fixes to the Kafka connectors. On a cluster that had been restored once, a source with a preset offset exited at every start, also after the reset
that its error named. Build b222fc28 ran.

**Cause.** A new name began with history id 0, which looked like a loss. A reset accepted a loss only up to the first offset in the checkpoint's copy, and the source exited
before it stored the new one.

**Fix.** An offset that is set before the partition's first checkpoint holds in any history. Before the error, the source stores the copy and a report of the loss, so a
forward reset after a restore gives one error.

**Cost.** One Kafka write before that error.

**Tests.** `RestoredSourceTest.offsetThatIsSetBeforeTheFirstStartIsNoLoss` and `resetAcceptsTheLossOfARestoreOnlyAfterItsError` (`skipped`).
