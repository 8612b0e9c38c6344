# clients12/08: one tenant's restore stopped other tenants' Kafka sources

- **Found by:** An independent, model-run test of the connectors.
- **How it showed:** A source with `--stream` exited with a false `CURSOR_EXPIRED` at every start, once retention had dropped any record.
- **Cause:** The history id is one sum over the cluster, which every restore raises.
- **Fix:** For each history id, the source stores the stream's id and the overrides of its partitions, which nodes now report apart from restores. If both are unchanged, it adopts the new id without a second read. The sums alone cannot tell a restore from an override in every partition.
- **Cost:** One record for each history id, written at the first open. A source that has sent nothing since its upgrade, or that routes by header or key prefix, still reads again.
- **Test:** `RestoredSourceTest.restoresOfAnotherTenantDoNotStopASourceWhoseOldRecordsHaveExpired`.
