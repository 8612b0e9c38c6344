# Measurements on one machine, second set

These series follow [the first set](measurements.md), and use the same disk probe. Each ran on its own idle 32-core VM (AMD EPYC, one virtual disk), with three
nodes and the load generator on that machine. Every run is listed, and every run passed its verification. CPU is server µs per message; latencies are those
of acknowledgements, in ms, unless a column says otherwise. CPU wait is the time that the VM's CPUs waited for the host's.
The runs are short, so none shows a rate that holds for 10 minutes.

## Each change's own gain

Commit `4123af1`, which has a switch that reverts each change. Disk probe: 2.6 GB/s. The variants alternate within each of three rounds, always in the tables' order.

```
JAVA_TOOL_OPTIONS=SWITCH bin/pawl bench --workload zipf --rate 3500000 --warm-up 14s --duration 10s --seed ROUND --json
JAVA_TOOL_OPTIONS=SWITCH bin/pawl bench --workload zipf --rate 5200000 --warm-up 14s --duration 10s --seed ROUND --json
JAVA_TOOL_OPTIONS=SWITCH bin/pawl bench --workload fleet --rate 800000 --warm-up 15s --duration 8s --json
```

| Workload, offered/s | Switch | Goodput, thousand/s, rounds 1, 2, 3 | Acknowledged, thousand/s | CPU | p50 | p99 | Limits met |
|---|---|---|---|---|---|---|---|
| `zipf`, 3,500,000 | None | 3,029, 3,332, 3,284 | 2,679, 2,983, 2,960 | 4.88, 4.63, 4.68 | 432, 34.9, 34.4 | 5,480, 2,552, 2,968 | 0 of 3 |
| | `-DsmallPages=true` | 2,982, 3,320, 3,396 | 2,658, 2,940, 3,009 | 5.45, 4.50, 4.57 | 97.8, 27.0, 34.6 | 5,706, 2,847, 2,062 | 0 of 3 |
| | `-DnoExemptFuel=true` | 3,113, 3,423, 3,503 | 2,752, 3,159, 3,500 | 5.19, 4.33, 4.15 | 46.9, 27.1, 17.2 | 4,735, 1,957, 35.3 | 1 of 3 |
| | `-DoldPacing=true` | 3,047, 3,461, 3,366 | 2,726, 3,253, 3,014 | 5.24, 4.49, 4.64 | 53.1, 21.4, 27.8 | 4,628, 1,647, 2,523 | 0 of 3 |
| `zipf`, 5,200,000 | None | 3,474, 3,814, 4,018 | 3,237, 3,531, 3,665 | 4.86, 4.50, 4.42 | 571, 852, 193 | 7,107, 6,234, 6,513 | 0 of 3 |
| | `-DpeerSegments=8` | 3,119, 3,938, 4,159 | 2,875, 3,651, 3,910 | 4.92, 4.82, 4.30 | 1,674, 281, 263 | 8,045, 7,533, 6,062 | 0 of 3 |
| | `-DentryCacheBytes=33554432` | 4,070, 4,111, 3,776 | 3,566, 3,690, 3,505 | 4.65, 4.59, 4.71 | 67.1, 235, 328 | 7,131, 7,586, 7,119 | 0 of 3 |
| `fleet`, 800,000 | None | 800, 800, 800 | 800, 800, 800 | 12.19, 11.81, 11.72 | 10.3, 9.0, 8.2 | 18.9, 16.5, 15.3 | 3 of 3 |
| | `-DnoPrefetch=true` | 800, 800, 800 | 800, 800, 800 | 12.80, 11.78, 11.78 | 13.1, 9.8, 9.3 | 22.7, 16.9, 16.2 | 3 of 3 |

CPU wait was 209, 7 and 2 s for each round's first four runs, and 23, 11 and 1 s for its other five. Nothing was refused. Every run had 46.6 to 46.7 GB resident.
The nodes wrote 517 to 531 bytes per message with `zipf`, and 946 to 951 with `fleet`.

**These runs resolve no gain in goodput or CPU for any of the six changes**: each switch's range overlaps the range without it. With `noExemptFuel` and with
`oldPacing`, goodput was 1 to 7% higher than without a switch in every round; the fixed order may contribute. Prefetching lowered p50 by 0.8 to 2.8 ms in every round.
3,500,000/s is above this VM's maximum: 11 of those 12 runs missed the limits, so they do not show the changes' effect below saturation.

## Kafka Streams

Commit `3093b7a`. Disk probe: 2.7 GB/s. The two commands alternate, three times each.

```
bin/compare-kafka-streams --rounds 1 --warm-up 45s --duration 80s --pawl-rate 3500000 --systems pawl
bin/compare-kafka-streams --rounds 1 --warm-up 45s --duration 80s --pawl-rate 3500000 --systems fastest,fsync
```

| System | Thousand messages/s, rounds 1, 2, 3 | CPU | Disk bytes per message | Output p99 | CPU wait, s |
|---|---|---|---|---|---|
| Pawl, fsync | 1,575, 1,657, 1,597 | 5.03, 4.77, 4.88 | 522, 522, 522 | 61,637, 59,965, 56,066 | 19, 1, 2 |
| Kafka Streams, no fsync | 2,952, 3,033, 2,756 | 6.59, 5.28, 5.53 | 496, 478, 480 | 1,367, 1,349, 1,367 | 54, 3, 7 for both modes |
| Kafka Streams, fsync | 1,963, 1,698, 1,746 | 6.30, 5.89, 6.09 | 520, 531, 521 | 1,583, 1,581, 2,063 | |

**Pawl missed its latency limits in all three runs, and its throughput was below that of both peer modes in each.** By the medians, it is 0.54 times that of
Kafka Streams without fsync and 0.91 times that with fsync, at 88% and 80% of their CPU per message. Pawl's acknowledgement p50 was 20,464, 15,991 and 15,811 ms, and its p99
61,604, 59,736 and 55,640 ms. The offered rate overloads it, so its row gives neither its maximum rate within the limits nor its latency at such a rate.
The peer's latency is measured at half of its own rate.

Pawl's rate here is about half of that in the 24 s runs above, at a similar CPU cost per message. It wrote 0.82 to 0.87 GB/s, the peer 1.3 to 1.5 GB/s without fsync and
0.9 to 1.0 GB/s with it. The suspect is the disk, which is [slower while its data grows](kafka-streams-peer.md); these runs do not isolate it.

## Against the baseline

The tag `baseline` and commit `9fd3955` alternate. Disk probe: 2.8 GB/s. Nothing was refused.

```
bin/pawl bench --workload fleet --nodes 3 --rate 400000 --duration 30s --json
```

| Commit | Acknowledged/s | CPU | p50 | p99 | p99 by 10 s window | Output p99 | Longest stall | Disk bytes per message | Unsent | Resident, 3 nodes | CPU wait, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `baseline` | 234,943 | 33.1 | 4,493 | 18,973 | 9,363, 12,018, 20,529 | 23,560 | 35,750 | 2,791 | 1,531,104 | 38.6 GB | 12 |
| `9fd3955` | 400,000 | 20.2 | 6.1 | 113 | 7.8, 34.0, 178 | 154 | 244 | 988 | 0 | 46.6 GB | 2 |
| `baseline` | 313,882 | 28.1 | 1,238 | 8,294 | 8,147, 2,853, 8,385 | 9,650 | 9,658 | 3,163 | 0 | 42.5 GB | 2 |
| `9fd3955` | 400,000 | 20.1 | 5.5 | 525 | 570, 7.7, 7.0 | 866 | 609 | 1,197 | 0 | 46.6 GB | 0 |
| `baseline` | 296,289 | 21.4 | 12,419 | 18,858 | 19,874, 17,400, 11,502 | 22,413 | 22,348 | 2,670 | 2,388,106 | 42.2 GB | 8 |
| `9fd3955` | 400,000 | 19.4 | 6.8 | 63.3 | 25.8, 29.3, 147 | 92.7 | 192 | 976 | 0 | 46.6 GB | 1 |

By the medians, `9fd3955` acknowledges 1.35 times as many messages (the offered rate caps that ratio), with 72% of the CPU and 35% of the disk writes per message.
**Neither commit met the latency limits in any run.** `9fd3955` missed them in one window of each run; the cause was not isolated.
Its CPU per message is above the 15.5 to 16.7 of `f7e5a35` in [the first set](measurements.md#against-the-baseline), which ran on another VM with a busy host.

## Overload, other workloads and faults

Commit `e3b4e88`, one run each, in this order. Disk probe: 2.7 GB/s. Nothing was refused. Every run had 46.6 to 46.7 GB resident.
CPU wait was **485 s for runs 1 and 2 together**, 10 s for runs 3 and 4, and at most 3 s for each later run.

```
bin/pawl bench --json --workload fleet --rate 3000000 --warm-up 50s --duration 20s
bin/pawl bench --json --workload zipf --rate 7000000 --warm-up 15s --duration 20s
bin/pawl bench --json --rate 1000 --warm-up 40s --duration 15s
bin/pawl bench --json --workload burst
bin/pawl bench --json --workload fanout --trial-rates 300000,300000,500000,700000 --rate 400000 --duration 12s --warm-up 8s
bin/pawl bench --json --workload rewrite --trial-rates 50000,100000,150000,200000 --rate 100000 --duration 12s --warm-up 8s
bin/pawl bench --json --rate 1200000 --warm-up 50s --duration 30s --fault kill
bin/pawl bench --json --rate 400000 --warm-up 25s --duration 60s --fault slow-replica
bin/pawl bench --json --rate 400000 --warm-up 25s --duration 24s --fault hostile-tenant
bin/pawl bench --json --rate 400000 --warm-up 25s --duration 24s --fault pause
```

| Run | Acknowledged/s | Goodput/s | CPU | p50 | p99 | Output p99 | Longest stall | Disk bytes per message | Limits |
|---|---|---|---|---|---|---|---|---|---|
| 1. `fleet` at 3,000,000/s | 1,275,214 | 1,297,828 | 10.9 | 5,452 | 12,403 | 12,468 | 12,714 | 1,039 | Overload |
| 2. `zipf` at 7,000,000/s | 3,071,655 | 3,196,051 | 5.06 | 3,084 | 16,712 | 16,769 | 18,137 | 565 | Overload |
| 3. `fleet` at 1,000/s | 1,000 | 1,000 | 1,183 | 0.96 | 2.5 | 2.3 | 10.0 | 26,984 | Met |
| 4. `burst`, drained in 9.3 s | 400,000 | 399,999 | 21.2 | 4.5 | 17.7 | 50.5 | 52.9 | 1,071 | Met; the worst window's p99 is 29.4 |
| 5. `fanout`, after its trials | 400,000 | 399,807 | 26.2 | 27.6 | 212 | 349 | 244 | 1,901 | Missed in both windows (175, 228) |
| 6. `rewrite`, after its trials | 100,000 | 103,847 | 78.1 | 63.8 | 625 | 879 | 706 | 10,303 | Missed in 1 of 2 windows (641, 33.3) |
| 7. `kill` at 1,200,000/s | 1,180,959 | 1,175,226 | 10.2 | 18.4 | 823 | 935 | 1,063 | 883 | Met in the 1 checked window |
| 8. `slow-replica` | 400,000 | 400,003 | 19.3 | 5.1 | 11.7 | 47.5 | 165 | 1,109 | Met in the 3 checked windows |
| 9. `hostile-tenant` | 400,000 | 400,043 | 22.1 | 5.1 | 19.4 | 50.2 | 41.7 | 1,191 | No window is checked |
| 10. `pause` | 400,000 | 399,974 | 19.8 | 5.2 | 397 | 405 | 1,201 | 1,117 | No window is checked |

| Fault | From, to, s | p99 before | p99 during | p99 by 10 s window | Longest stall by window |
|---|---|---|---|---|---|
| `kill` | 10, 20 | 37.3 | 48.8 | 37.3, 48.8, 907 | 246, 234, 1,063 |
| `slow-replica` | 20, 40 | 9.8 | 14.7 | 7.8, 12.1, 20.6, 11.8, 8.2, 8.3 | 18, 25, 165, 22, 22, 17 |
| `hostile-tenant` | 8, 16 | 8.5 | 13.4 | 9.0, 22.9, 6.7 | 22, 42, 12 |
| `pause` | 8, 16 | 8.4 | 872 | 812, 36.8, 12.5 | 1,201, 65, 30 |

With `kill`, the longest stall is in the window of the restart, and the run ends before latency recovers.

| Trial | Offered/s | Acknowledged/s | p50 | p99 | CPU | Limits |
|---|---|---|---|---|---|---|
| `fanout` | 300,000 | 296,828 | 70.7 | 220 | 30.6 | Missed |
| | 300,000 | 300,000 | 67.4 | 314 | 27.9 | Missed |
| | 500,000 | 448,289 | 24.0 | 1,459 | 25.9 | Missed |
| | 700,000 | 612,825 | 2,935 | 4,342 | 29.0 | Missed |
| `rewrite` | 50,000 | 50,000 | 4.6 | 17.2 | 131.6 | Met |
| | 100,000 | 100,000 | 4.9 | 30.8 | 85.7 | Met |
| | 150,000 | 94,089 | 2,988 | 13,017 | 67.9 | Missed |
| | 200,000 | 100,991 | 3,131 | 11,199 | 59.0 | Missed |

**`fanout` met the limits at none of these rates**; in [the first set](measurements.md#other-workloads), a 6 s trial at 400,000/s did. Runs 5 and 6 directly follow an overloaded trial.
