# Suspending long callbacks

## Problem

A callback could hold a loop for 16 ms, and a message for 16 times that. [Surcharges](tenant-isolation.md) made that rare, but a guest of 287,000 fuel paid six times its cost,
even on an idle node.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| What waits for a suspended callback? | All work of its tenant on that loop. The callback itself waits for nothing, so a stalled partition pins no memory | Only the tenant's work in that partition: a tenant could then hold one linear memory per partition |
| The instance is evicted meanwhile | The execution keeps the array, and puts it back | A flag that pins it in the table |
| The stream's modules change, or leadership moves | The execution is discarded, and its message stays first in its queue | Delaying `AwaitRevision`: one tenant's endless loop would delay every tenant's deploy |
| Its source is opened again meanwhile | The source is checked again before the message is logged | |
| All executions are taken | No callback starts. Tenants with a recent suspension share half of them, so this needs several tenants that become slow at once | Abandoning a callback, which would run it twice |

The surcharge for long callbacks and the charge by duration are gone, and the default rate quotas exceed what a loop can run.

**The limit on large checkpoints stays,** as a bucket of its own instead of a factor of 32 on the fuel quota. Followers and disks take checkpoints in log order, where a leader's round robin
protects nobody. It is not work-conserving: it applies while any other tenant has used the loop in the last second.

## What went wrong

- The simulator required times to rise in a partition's log order, and 10 of 80 seeds failed: another tenant's later callback overtakes a suspended one. The promise is per instance.
  `TimeOrder` now requires a stream's next time to be at least the partition's highest at that stream's last output.
- Fuel is added up and reaches the rate limits every 20,000. The first version settled it after a quota change, so 100 fuel at a new rate of 0 blocked the tenant for 100 s.

## Measured

`pawl bench --keys 400000 --rate 400000 --warm-up 20s --duration 24s --fault hostile-tenant`, three runs on a 32-core EPYC machine that ran nothing else. The others' p99 rose from 24.4, 24.3 and 24.3 ms
to 36.7, 35.1 and 35.1 ms, or **1.5 times at most**, against a limit of 2. Nothing was refused. A hostile tenant now gets all idle time of a loop, where it had 1%, so the run took 24 µs of CPU per message.

At f25f0c4f, the same command gave 36.5, 34.0 and 33.3 ms before the fault, and 49.2, 43.8 and 39.9 ms during it.

`SchedulerTest` checks the shares on simulated time. No long guest was timed.
