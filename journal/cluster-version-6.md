# Cluster version 6

## Problem

Many fixes of 0.4.0 store or send something that 0.3.0 would drop or misread. Version 5 waits for `pawl cluster upgrade`, because it refuses older clients, and the code took every later version for such a step too.

## Options

| Option | Verdict |
|---|---|
| Version 6 waits for the command as well | An operator who only restarts the nodes would run without the fixes, and nothing would fail to say so |
| A version for each fix | No release lies between them, so no cluster could stop at one |
| **Only the step from 4 waits; from 5 on, the version rises by itself again** | Chosen. Version 6 accepts every client that 5 accepts. `max-cluster-version=5` keeps the way back open |

`pawl cluster upgrade` now goes to the highest version that all nodes support, so a mixed cluster at version 4 can still reach 5.
The one refusal is that of 0.3.0's `pawl backup`, whose backups would lack what version 6 stores.

`bin/test-upgrade` runs from 0.3.0 and from 0.2.0, and the simulator's upgrades start at version 4 or 5. The latter found [a repeated deploy that added a version](bugs/repeated-deploy-level.md).

## What the fixes cost the main job

`pawl bench --workload fleet --rate 400000 --warm-up 10s --duration 20s --fault kill`, alternating on an otherwise idle machine with 32 cores. Every run verified its 2 million instances.

| Build | Server µs per message | Longest stall, ms | p99 before the fault, ms |
|---|---|---|---|
| 0.3.0 | 30.6, 27.5, 25.8 | 405, 441, 1,872 | 171, 379, 1,110 |
| 61923c22 | 28.0, 26.7, 27.6 | 376, 2,002, 345 | 340, 1,003, 210 |

No difference shows. Both builds are far from the limit of 50 ms before the fault, and most of that time is the commit's. The report still says that the limits are met, of 0 windows: in so short a run, every window has the fault.
