# What the fixes of 0.3.0 cost

## Lines

The designs were meant to be mostly deletions, and were not. Each kept code for what 0.2.0 has stored, and for a cluster that still runs it. The counts are of each group's main commits, without tests, the simulator and the benchmark; a changed line counts on both sides.

| Group | Added | Deleted |
|---|---|---|
| [A loop's time](loop-time.md) | 172 | 38 |
| [Bulk deploys](module-cache.md) | 359 | 127 |
| [Sequences](reused-sequences.md) | 1,273 | 594 |
| [Etags and commits](conditional-writes.md) | 651 | 124 |
| [Refusals hold timers](refusals-hold-timers.md), and [their notices](refusal-notices.md) | 977 | 359 |
| [Layouts](declared-layouts.md) | 1,611 | 458 |
| Kafka [positions](kafka-positions-by-content.md) and [bindings](kafka-bindings-in-pawl.md) | 2,418 | 1,180 |
| [Complete replicas](complete-replicas.md) | 852 | 563 |
| [Decisions](catalog-decisions.md), [held pipelines](held-pipelines.md) and [incarnations](incarnations.md) | 1,423 | 347 |
| [CSV headers](csv-headers.md) | 181 | 69 |
| [Examples](examples-as-functions.md) | 982 | 1,292 |
| [The third script engine](third-script-engine.md) | 401 | 237 |
| [Restored ids](restored-ids.md), and S3 | 249 | 59 |
| [The MQTT bridge](mqtt-spool.md) | 648 | 205 |
| [The ledger](restore-ledger.md) | 1,151 | 80 |
| [Accepted time](accepted-time.md) | 549 | 118 |
| [Confirmed commits](confirmed-commits.md), and [salvage](salvage.md) | 448 | 21 |

## Speed

All of them together, at e0b907cd, in three alternating runs on an otherwise idle VM with 32 cores and three nodes. Every run verified all states and outputs. No group was timed by itself.

```sh
pawl bench --workload fleet --rate 400000 --duration 20s --warm-up 15s
pawl bench --workload zipf --rate 2000000 --duration 15s --warm-up 10s
```

| Workload | Build | Server µs per message | Disk bytes per message | Acknowledgement p99, ms |
|---|---|---|---|---|
| `fleet` | 0.2.0 | 15.1, 14.3, 13.4 | 931, 1,092, 1,063 | 638, 64, 120 |
| `fleet` | e0b907cd | 16.3, 15.1, 13.0 | 1,268, 1,493, 1,254 | 182, 60, 301 |
| `zipf` | 0.2.0 | 4.83, 3.95, 3.96 | 381, 359, 360 | 720, 39, 39 |
| `zipf` | e0b907cd | 4.54, 4.00, 4.07 | 479, 474, 476 | 104, 89, 47 |

CPU is within the runs' spread. The third copy of inputs adds a fifth to a third to the disk bytes. The host was busy during the first pair. `fleet` missed the latency limits in all six runs.
`zipf` met them in two runs of 0.2.0, and in **none** of the new build. More bytes on the disk that the three nodes share are the likely cause, which was not traced.
