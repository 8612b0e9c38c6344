# engine/07: concurrent replays exhaust the heap

- **Found by:** An independent, model-run test of engine features.
- **How it showed:** 150 concurrent replays ended up to three nodes.
- **Cause:** Each held up to 32 MiB of history in no pool, and was limited only per partition.
- **Fix:** A replay acquires 1 MiB from the pool of rebuilds before it reads. If that is too little, it releases it, waits for 32 MiB, and reads again. It also reserves its reply.
- **Cost and limits:** Long replays run one after another, and an abandoned one holds its memory for 30 s. A history can exceed its reservation by one entry, which is then charged.
- **Test:** `ReplayTest.tenantsConcurrentReadsOfHistoryStayWithinItsShareOfMemory`, `ReplayTest.abandonedReplaysReleaseTheirMemory`.
