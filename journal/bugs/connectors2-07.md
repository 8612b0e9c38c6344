# connectors2/07: a webhook never got the outputs of added partitions

- **Found by:** An independent, model-run test of the connectors.
- **How it showed:** After a restore with one node cut off, two of six webhooks got about half of their outputs, with nothing in the log.
- **Cause:** That node answered `NOT_FOUND` for an id that the restore had reserved, and the client then cached the original slices for it.
- **Fix:** Such an id is `UNAVAILABLE` until the restore has finished or is discarded. See [the decision](../stale-catalog.md).
- **Cost:** None.
- **Test:** `StaleCatalogTest`.
