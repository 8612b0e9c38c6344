# faults/05: an undone removal deletes part of its stream

- **Found by:** An independent, model-run test of faults.
- **How it showed:** The survivor missed a removal in the catalog's log, but had it in some partitions' logs. After the accepted loss, the stream existed with some of its keys, and the status was healthy.
- **Cause:** Partitions apply catalog versions that their node has not stored, and nothing told the catalog.
- **Fix:** Partitions note removals, and the catalog [repeats them](../removals-after-loss.md). That covers tenants, streams, modules, resets and revocations, which the manual listed as possibly undone.
- **Cost:** One short record per removal and partition.
- **Test:** `CatalogLossTest.removalsAndRevocationsStayInForce`, and the last round of `simulate --data-loss` (`REMOVALS_SURVIVE_LOSS`).
