# An accepted loss hid a later loss at the same offset

Found by an independent, model-run test of the clients and connectors. With `--accept-data-loss=0:11` left in place, a second lost alert at offset 11 gave no
error.

**Cause.** The option named only the partition and the offset.

**Fix.** It names the output's id too, and the sink stores the acceptance at its start.

**Cost and limits.** An option in the old form matches nothing.

**Test.** `SinkRecoveryTest.acceptedLossDoesNotCoverLaterLossAtTheSameOffset`.
