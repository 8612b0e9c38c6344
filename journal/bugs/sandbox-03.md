# sandbox/03: a `read` token's replays end nodes

- **Found by:** An independent, model-run test of the sandbox and of tenants' isolation.
- **How it showed:** 240 concurrent replays ended two nodes.
- **Cause:** As in [engine/07](engine-07.md).
- **Fix:** The same.
- **Cost and limits:** The same.
- **Test:** `ReplayTest.tenantsConcurrentReadsOfHistoryStayWithinItsShareOfMemory`.
