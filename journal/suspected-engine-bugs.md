# Suspected bugs of the engine

| Id | Suspicion | State |
|---|---|---|
| D18 | A few tenants' long callbacks stop a loop | Reproduced; see [D18](bugs/D18.md) |
| D19 | One failing module or unread subscription stops its tenant | See [D19](bugs/D19.md) |
| J14 | A tenant causes work that no quota charges | Reproduced; see [J14](bugs/J14.md) |
| J15 | One tenant or partition stalls others | Not reproduced, apart from [D18](bugs/D18.md) and [X6](bugs/X6.md) |
| J16 | `on_upgrade` converts a state twice | Reproduced; see [J16](bugs/J16.md) |
| J21 | A follower's apply lag has no bound | [Not reproduced](suspected-replication-bugs.md) |
| J23 | The checkpoint throttle starves a tenant | Not reproduced |
| J26 | Quotas are exceeded or wrongly refused | Reproduced; see [J26](bugs/J26.md) |

## What did not show

Each case was a model-run test on real processes.

| Suspicion | Run | Result |
|---|---|---|
| J15: a stalled partition stops other tenants' HTTP requests | Two of five nodes were paused for 30 s, and three tenants flooded all partitions through one node | A fourth tenant's 124 sends to the available partitions all applied, each within 0.23 s. A slow link was not run; by reading, it extends only the timeouts of calls in flight |
| `InstanceCache.evict` during a flush that cannot commit | The same run, with `instance-memory-mib=16` and 48 MiB of changing states | No node exited, and each message applied once. [storage/01](bugs/storage-01.md) made a deposed leader discard that flush |
| J23 | Six tenants rewrote 16 KiB states, while two of three nodes were paused for 0.3 s in each of 15 seconds | No request was refused. The slowest batch of 1.6 MB took 1.9 s, and a light tenant's slowest message 1.5 s |
| A paged replay across a failover | Each of three nodes was killed, and then paused, during one throttled replay | All 300 steps matched. It starts again on a new leader: `ReplayTest.startsAgainOnANewLeader` |
| `WakeupCursor` across a change of leader | Each node was killed while 20 repeating timers waited at the bound of their outboxes | The 20 timers behind them fired once, and all 2,000 forwarded messages applied once |
| `NOTE_LAYOUTS` with replay, rebuild and restore | Ten deploys, rollbacks and configurations with four kills, then a restore into another partition count and a restart | All 60 instances had each conversion once, and replays and rebuilds agreed. No version was lost in this run |
