# D19: one failing module or unread subscription stops its tenant

- **Found by:** A model-run reading of the documents.
- **How it showed:** Once one stream's dead letters fill the allowance, messages to the tenant's other streams are refused.
- **Cause:** `backlog-bytes` belongs to the tenant, and nothing in it may be dropped.
- **Tried and failed:** 6444c560 refused only the messages that trap or send. That caused [false alerts](engine6-02.md), and was reverted.
- **Limit:** One key may use a whole quota. Any further message may trap or emit, so accepting it exceeds the bound, and an allowance for each stream would multiply that by up to 1,000.
- **Test:** `TenantIsolationTest.fullDeadLettersOfOneStreamRefuseNoMessageOfAnother` and `QuotaDeadlockTest.backlogOfOneStreamDoesNotStopTheTenantsOthers`, expected to fail.
