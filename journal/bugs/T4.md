# T4: the bound on outboxes was raised

**Found by** an independent, model-run reading of the changes to tests between 8501838 and b222fc28.

**The gap.** With quota lending, `OUTBOXES_ARE_BOUNDED` bounded only the sum of outputs and outbox, so an outbox could use what only outputs may borrow.

**Now.** `OutboxMonitor` reads the leaders' stored queues every 200 ms, and bounds each stream's outbox at two shares and one callback.

**Planted bug.** Clients may fill an outbox to the whole quota, and forwarded messages to four shares. Of pipeline seeds 1 to 30, the earlier check fails none, and this one 7.
Neither notices three shares in place of two in those seeds.

**The total.** Samples from different moments prove nothing while outputs are consumed. So in pipeline runs, `BacklogProbe` fills another tenant's backlog in one
partition after another, and consumes nothing. `QUOTAS_ARE_BOUNDED` bounds the final sum at twice the quota, and one output for each partition. With a planted
bug that lends each partition the whole quota, the earlier checks fail none of pipeline seeds 1 to 16, and these 6.
