# budgets11/03: under hostile tenants, an honest tenant's batch is not acknowledged for 520 s

- **Found by:** An independent, model-run test of the memory budgets.
- **How it showed:** On three nodes with `memory-mib=2560`, 2 loops and 240 partitions, hostile tenants drove their quotas and the pools to refusal. From the time when they opened 2,681 HTTP event streams, no batch of an honest tenant was acknowledged for 520 s, until the run ended 60 s after the load. That period included a pause of one node and a restart of another. The nodes started 13,700 election campaigns, and none exited. It showed in one run, on an overloaded machine.
- **Cause:** Unknown. It may share the suspected cause of [budgets11/02](budgets11-02.md); the live heap reached 1,426 of 1,706 MiB. The machine's load was not ruled out.
- **Fix:** None was tried; it was found just before the release.
- **Test:** It has none, not even an expected failure, because it showed once and no deterministic trigger is known.
