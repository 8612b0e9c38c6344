# operator3/01: one request for logs blocks its tenant's other reads

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** They got 429 after 5 s.
- **Cause:** The fix of memory3/02 left 32 MiB to reads of partitions, of which a tenant may hold half.
- **Fix:** The smallest pool is 8 MiB larger.
- **Test:** `ResponseMemoryTest.tenantReadsAnObjectWhileItsReportIsBuilt`.
