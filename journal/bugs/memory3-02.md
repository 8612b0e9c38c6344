# memory3/02: reads that wait for a partition block reads of the catalog

- **Found by:** An independent, model-run test of the memory fixes.
- **How it showed:** Four tenants' waiting lists of dead letters made all other lists fail with 503.
- **Cause:** A read holds its reservation while it waits.
- **Fix:** Reads of partitions leave room for one read of the catalog.
- **Cost and limits:** A replay in an available partition can still be refused meanwhile.
- **Test:** `ResponseMemoryTest.readsThatWaitForPartitionsLeaveRoomForAReadOfTheCatalog`.
