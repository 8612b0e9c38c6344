# unfinished-removal: a read can return a stream after another got `NOT_FOUND` (open)

- **Found by:** The design of the fix of [suspects/08](suspects-08.md). It has shown only in the in-process cluster.
- **How it shows:** A partition's majority is cut off from the catalog, so a removal has an unknown outcome. The catalog's leader answers `NOT_FOUND`, and the partition still confirms the stream to a client that reaches only its side.
- **Cause:** The catalog drops the name before the partitions know of it, and a lookup falls back on a node's copy and one partition.
- **Not fixed:** Without the fallback, no read would succeed while the catalog has no leader. Keeping the name until every partition has confirmed would make a removal wait for a dead partition ([the decision](../recent-stream-ids.md#every-read-has-a-lookup)).
- **Test:** `StaleCatalogTest.streamThatTheCatalogHasRemovedIsConfirmedByNoPartition`, an expected failure.
