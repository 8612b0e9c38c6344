# engine/02: an acyclic pipeline deadlocks at a quota

- **Found by:** An independent, model-run test of engine features.
- **How it showed:** After a burst of new keys reached `instance-count`, 360 of 1,304 acknowledged messages had applied after 90 s, and the timers that would have freed the quota never fired.
- **Cause:** All timers of a tenant paused while its outboxes were backlogged, and the outboxes waited for room that only timers free. `timer-count` and `state-bytes` did the same.
- **Fix:** While a partition refuses a forwarded or resubmitted input for one of those quotas, the tenant's timers there go on. A stream whose own outbox is full goes on only while the quota is reached, and a firing that sends without leaving fewer timers waits at a bound (see engine3/06). Pausing only the streams with a full outbox is not enough, since a middle stage may hold the timers.
- **Cost and limits:** An outbox can exceed its two shares by the sends of expiring timers. Something must: either those sends are buffered, or the quota is exceeded. A quota that no timer frees still makes messages wait, also if a later message of the same queue would free it. Before the fix, 50 of the 60 random pipelines stopped.
- **Test:** `QuotaDeadlockTest.timersFreeTheQuotaThatFullOutboxesWaitFor`, `QuotaDeadlockTest.randomPipelineDrainsWithNoDiscardAndNoHigherQuota`.
