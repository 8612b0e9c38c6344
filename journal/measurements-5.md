# Measurements of release 0.3.0

Each section is one 32-core AMD EPYC VM that ran nothing else, with 0.2.0 (`c4abcc23`) and the new build in turn. Every run that has a figure was verified, except those of `fleet` on the first VM, which a timeout ended first.
Under overload, CPU and disk bytes per message are overstated: messages that were overdue from the warm-up cost both, and do not count.

## A faster disk, `aecfd814`

Three writers of `dd bs=1M oflag=direct,dsync` got 2.16, 1.76 and 1.78 GB/s. `pawl bench --workload zipf --trial-rates 3000000,4000000 --rate 5000000 --warm-up 4s --duration 6s`:

| Build | p99 at 3 million/s, ms | µs | Acknowledged of 4 million/s | Goodput at 5 million/s |
|---|---|---|---|---|
| 0.2.0 | 239, 39, 1,069 | 4.6, 3.9, 4.5 | 3.99, 4.00, 4.00 | 4.90, 5.00, 5.00 |
| `aecfd814` | 622, 42, 43 | 4.5, 4.1, 4.1 | 2.51, 3.73, 2.39 | 2.68, 2.94, 4.52 |

`fleet`, in the same trials, had a p99 of 149, 144 and 398 ms at 400,000/s. Of 1 million/s it acknowledged 849,000, 706,000 and 330,000. [The causes](saturated-disk.md) that we found have their own file.

## A slower disk, `3b087e13`

`dd` got 1.78, 1.53 and 1.38 GB/s. No run of either release met the limits. The time ran out in the third round. This build throttled the WAL as soon as flushes were late, which the final one does not.

| Arguments | Figure | 0.2.0 | `3b087e13` |
|---|---|---|---|
| `--workload zipf --trial-rates 3500000 --rate 7000000 --warm-up 4s --duration 7s`; 0.2.0 also had a trial at 5 million | Acknowledged of 3.5 million/s | 2.91, 3.11, 3.45 | 2.70, 3.49, 2.65 |
| | Goodput at 7 million/s | 4.91, 4.63, 4.33 | 3.05, 2.51, 3.48 |
| `--trial-rates 700000,700000 --rate 1000000 --warm-up 6s --duration 7s` | Thousands acknowledged in the first trial | 650, 547, 582 | 645, 636 |
| | In the second | 550, 698, 579 | 396, 375 |
| | µs in the second | 13.1, 12.0, 10.4 | 15.9, 15.4 |
| | Goodput at 1 million/s, in thousands | 1,178, 743, 683 | 878, 553 |
| `--rate 400000 --fault kill --warm-up 15s --duration 18s` | p99 before the kill; longest stall | | 2.8 and 1.2 s; 3.8 and 1.8 s |

[The manual](../docs/performance.md#kafka-streams) has this VM's two rounds of `bin/compare-kafka-streams --systems pawl,fastest --pawl-rate 3500000 --warm-up 10s --duration 10s`.

## In memory, `ad14de7d`

With `TMPDIR=/dev/shm`, the manual has three rounds of that comparison with `--pawl-rate 6000000 --duration 8s`, and the runs of HTTP and Kafka. We offered too much, so they do not show Pawl's maximum.
0.2.0 was overloaded by `--workload zipf --rate 6000000 --warm-up 10s --duration 8s` too. It acknowledged 2.04, 4.07 and 3.94 million/s by the comparison's measure, with a goodput of 5.23, 5.73 and 5.95 million.

On that VM's disk, `pawl bench --rate 400000 --warm-up 15s --duration 10s` had a p99 of 125 ms, at 16.1 µs. On a fourth VM, in memory, `--trial-rates 1200000,1700000 --rate 2000000 --warm-up 6s --duration 6s` gave the manual's other rows of `fleet`.

## Why `fleet` costs more than in 0.2.0

Two clusters ran at once on 12 busy CPUs, in memory, with 100,000 keys at 80,000/s, for 15 s after a warm-up of 45 s. One run each:

| `native-tier` | Server µs | The loops | The native compiler | Extracts |
|---|---|---|---|---|
| `true` | 19.5 | 9.0 | 2.0 | 1.7 |
| `false` | 16.3 | 8.4 | 0 | 1.7 |

**The native tier gains nothing on callbacks of 1,000 instructions in 3,000 modules, and its compiler is still running after a minute.** One callback of 1,500 fuel makes a module warm, however light its others are.
A threshold on the mean should exclude most of these modules; it was not tried. [Extracts](saturated-disk.md#extracts-read-every-segment) are the other new cost. The JIT compiler takes over a core for the first 20 s.

## Compression

`pawl bench --workload tenants --language rust --tenants 40 --keys 2000 --rate 4000 --warm-up 8s --duration 10s` on 3 partitions, whose entries are then as large as those of 63 at 84,000/s. It alternated with a build that compresses nothing, on a busy machine.

| Inputs | Disk bytes per message, of all kinds |
|---|---|
| Compressed | 4,024, 3,717, 3,591 |
| Not compressed | 5,828, 6,024, 6,809 |

The saving exceeds the three copies of an input, probably because a lightly loaded WAL also fills its new segments with zeros. The inputs alone [shrink to a half or less](compact-entries.md#compressed-inputs).

## The other paths

[The manual's table](../docs/performance.md#other-paths) is of `3b087e13`. Its loads came from a harness outside the repository, since 0.2.0's `pawl bench` lacks most of them. Offered 10,000 reads/s, 0.2.0 answered 8,000, so the table has 4,500. A second round of 0.3.0 was stopped and discarded, because other work had taken its CPUs.

Profiles of the rows that miss their target are flat, and nothing was changed for them:

| Path | Largest parts |
|---|---|
| HTTP batches | The loops 29%, parsing 9%, the gateway's producer 15%, network threads 24% |
| Server-sent events | The loops 43%, of which reads 6%; network threads 22%; encoding events 7% |
| Timers | The trees of wake-ups 25%, and the checks for an outage before each firing 10% |
| 200 producers | Socket calls 45%: each producer gets an answer from each node in each tick |
| Forwarding | Outboxes and links about 20%; the rest is two messages' usual work |

Without JIT speculation a capturing lambda takes 42 ns instead of 0.4, since C2 then refuses the intrinsic of `Unsafe.allocateInstance`. That is 2% of these profiles.
