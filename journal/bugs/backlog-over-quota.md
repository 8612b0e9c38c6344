# backlog-over-quota: a backlog exceeds twice its quota

- **Found by:** `pawl verify simulate --pipeline --seed 3090077` at commit db2b53aa, one of 3,000 seeds. It was not shown on real processes.
- **How it showed:** The partitions held 5,441 bytes of a tenant whose `backlog-bytes` was 2,000, which is more than twice the quota and one output for each partition.
- **Cause:** A healed link delivered the request of an earlier lending round between two copies of the current one, so `QuotaLoans` measured the current round again. It then divided its new weight, 1,557, by a total that had its old one, 622, and borrowed 2.5 times the unused quota. Every stored quota was affected.
- **Fix:** A request of an earlier round changes nothing. A total that is below the partition's own report grants no loan, which covers a report that a previous leader, or another term of the catalog, has displaced. So no partition's limit exceeds the quota.
- **Cost and limits:** In the second case the loan comes one round later. If the displaced report is smaller than the total, that one loan can still be too large, within the quota.
- **Test:** `QuotaLoansTest.delayedRequestOfAnEarlierRoundDoesNotChangeTheLoan`, `QuotaLoansTest.totalThatOmitsTheLatestReportGrantsNoLoan`. They replace the test of the seed, which passes.
