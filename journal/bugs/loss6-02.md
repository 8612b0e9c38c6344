# An accepted loss applies a removal that never committed

- **Found by** an independent, model-run test of accepted losses and restarts.
- **Symptom.** An isolated catalog leader received a stream's removal. After the other two disks were lost, the stream was gone with 30 acknowledged states.
- **Cause.** Since `bug-core2-06.md`, the catalog keeps a deposed leader's uncommitted entries.
- **Fix.** A majority confirms the leader before it logs a removal, so an isolated leader logs none. If the leader is cut off between that confirmation and the commit, and then steps down, an override drops its uncommitted entries from the first that deletes or converts data. It keeps the earlier ones.
- **Cost.** A removal takes one more round trip.
- **No complete fix is possible** for a leader that is cut off within that round trip. Its followers may have received the entry and committed it, or overwritten it, and the survivor's disk is the same in both executions. Dropping undoes a confirmed removal in the first, and keeping deletes confirmed states in the second. A leader that stepped down drops it. One that crashed keeps it, because its disk does not show whether it had itself confirmed the removal and later changes.
- **Test.** `DataLossTest.acceptedLossAppliesNoRemovalThatAnIsolatedLeaderReceived` and `deposedCatalogLeaderDropsItsUncommittedRemoval`. `crashedCatalogLeaderDropsItsUncommittedRemoval` is an expected failure. The second test at first passed without the fix, because the successor's entries reached the deposed leader and overwrote the removal. That leader is now isolated.

"No complete fix" was wrong: it held only for one entry per change. See [decisions](../catalog-decisions.md).
