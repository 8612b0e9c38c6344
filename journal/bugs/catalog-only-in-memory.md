# catalog-only-in-memory: a healthy cluster has a node with no stored catalog

- **Found by:** a seed of `pawl verify simulate --data-loss`, whose number was not kept.
- **How it showed:** `PROGRESS`. Four nodes had empty disks, the fifth had only its identity, and the status named no command. That status was right, since no override helps without a catalog.
- **Cause:** The simulator picks its survivor among the nodes of a settled cluster. The status counted a learner as caught up once its copy of the catalog was current, and a copy that is fetched from a peer is only in memory.
  This was inferred from the code and then built directly, so it is not proven to be that seed's cause.
- **Fix:** A node has not caught up while its replica of the catalog has the lost-data flag. The simulator's check is unchanged.
- **Test:** `DataLossTest.learnerThatHasOnlyFetchedTheCatalogHasNotCaughtUp` cuts one direction between a wiped learner and the leader. Before the fix, every replica was reported as normal.
