# interfaces/01: a node that is cut off hid added partitions

- **Found by:** An independent, model-run test of the clients.
- **How it showed:** `tenant usage` showed 0 applied messages with status 0, and consumers got a false `CURSOR_EXPIRED`.
- **Cause:** A node gave its partition count as complete if its copy of the catalog had caught up once since its start.
- **Fix:** The count is confirmed by the catalog's leader, or by a majority of every partition. See [the decision](../stale-catalog.md).
- **Cost:** One round trip for each operation on all streams.
- **Test:** `StaleCatalogTest`, all of whose cases failed before.
