# stale-partition-count: nodes with a majority of every earlier partition hide added ones (open)

- **Found by:** The design of the fix of [interfaces/01](interfaces-01.md). It has shown only in the in-process cluster.
- **How it shows:** Of five nodes with one partition, two replicas are cut off together. `add-partitions` reports an unknown outcome, and both still give the count 1 as complete.
- **Cause:** Without the catalog's leader, a majority of every known partition confirms the count, and none of those has heard of the change.
- **Not fixed:** Requiring the leader would stop usage, erasure and new readers of all streams whenever the catalog has none ([the decision](../stale-catalog.md)). The untried alternative is to place no stream in an added partition until an earlier one has confirmed it.
- **Test:** `StaleCatalogTest.partitionCountIsCurrentWhileEveryEarlierPartitionIsCutOffFromTheCatalog`, an expected failure.
