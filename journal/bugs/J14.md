# J14: a tenant causes work that no quota charges

- **Found by:** A model-run reading of the journal, and then reproduced on real processes.
- **How it showed:** Six tenants changed the configuration of modules whose initializers take about a second. Another tenant's deploys took up to 11 s, since each waited for all of theirs. Its messages were not delayed.
- **Cause:** `TenantExecutor` serves the tenant that has used the least time, but forgot that time whenever the tenant had no further task. A deploy's tasks follow one another, so the order was that of arrival.
- **Fix:** A tenant keeps its used time until the others have caught up, or the executor is idle. In the same case, the first deploy took 5 s, and the others about 1 s.
- **Cost and limits:** Loading has a fair share, but no quota. A load that has started is not interrupted, and tenants that have used no time yet go in order of arrival.
- **Not reproduced:** Six tenants' continuous rebuilds and replays delayed no message of another, and its replay took at most 2.1 s.
- **Test:** `TenantExecutorTest.tenantKeepsItsUsedTimeBetweenTasks`.
