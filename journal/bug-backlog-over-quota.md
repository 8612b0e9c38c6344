# backlog-over-quota: a backlog exceeds twice its quota

- **Found by:** `pawl verify simulate --pipeline --seed 3090077` at commit db2b53aa, one of 3,000 seeds. It was not shown on real processes.
- **How it showed:** The partitions held 5,441 bytes of a tenant whose `backlog-bytes` was 2,000, which is more than twice the quota and one output for each partition.
- **Cause:** Not traced.
- **State:** Open; no fix was tried.
- **Test:** `SimulationTest.backlogStaysWithinTwiceItsQuotaUnderFaults`, expected to fail. Any change to the simulated code can give the seed another course, so a fix needs a direct test.
