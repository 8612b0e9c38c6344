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
