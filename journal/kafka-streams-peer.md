# The Kafka Streams peer

## Problem

Pawl's goal on `zipf` is a ratio to Kafka Streams with `exactly_once_v2`. The known figures were lower bounds or tuned for latency: at least 1,012,000 messages/s
at 18 µs without fsync (24 partitions and threads, commit every 100 ms, linger 20 ms), and 64,000 to 77,000 at 105 µs with fsync (commit every 10 ms). A ratio
to those would flatter Pawl. The peer has no latency limit, so it had to be tuned for throughput, and saturated.

**Result, on disk: 2.78 million messages/s at 6.2 µs for 10 minutes without fsync, and 1.56 million at 6.5 µs for 2 minutes with it**, one run each.
Without fsync, five of the ten minutes exceeded 3.2 million. The first two series found only 2 million and 0.9 million, on busier hosts and with other settings.

## Design

| Question | Choice | Why not the other way |
|---|---|---|
| How to saturate | Closed loop, a bounded number of messages ahead of the commits | A rate search needs many trials with drains between them. Draining a prefilled topic leaves out the brokers' work of replicating the input |
| Which lag to bound | The slowest partition's, in proportion to its share | The busiest key has 6.5% of the traffic. With a bound on the total, the other partitions run ahead until all lag is in one, and a short run measures a flatter distribution |
| What counts | The smaller of produced and committed | Either alone counts a change of the backlog. This costs the peer the change in lag, a few percent of a 20 s run |
| Lag at half load | The same bound, with latency still counted from the intended send time | Without it, a disk stall of a few seconds lets retention delete unprocessed input |
| Generator | 8 producers that each own whole partitions | Producers that write to every partition make smaller batches, which cost the brokers CPU |
| Final states | Read from the store, after the last commit | Reading the changelog would also check its contents, but it has gigabytes |
| Broker start-up | Its own code | The connectors' broker is a single test-scoped node. Sharing its few common lines would need a test jar |

## Measurements

An idle 32-core VM, 1 million keys, 10 s of warm-up, **one run per row**, all verified. The host was busy: the VM's CPUs waited for it for 35 to 320 s per run,
of about 1,900 core-seconds. So differences under about 20% are not evidence. Each row is `bin/compare-kafka-streams --rounds 1 --systems MODE` with `--set`.
There is one thread per partition. Latency is from send to output, at half the row's rate.

### First series: disk-bound, with a handicap

12 s, linger 20 ms, 256 KiB batches, 256 MiB segments. The harness deleted the committed input every 2 s.

| Mode | Partitions | Commit, ms | Lag bound | Messages/s | Server µs | Disk bytes | p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| No fsync (the VM's first run) | 24 | 100 | 4 million | 1,233,000 | 12.8 | 607 | 3,064 / 4,719 |
| No fsync | 24 | 300 | 6 million | 1,326,000 | 7.3 | 536 | 229 / 410 |
| No fsync | 24 | 1,000 | 10 million | 756,000 | 10.0 | 517 | 685 / 1,306 |
| No fsync | 16 | 1,000 | 10 million | 1,072,000 | 7.9 | 516 | 766 / 1,322 |
| No fsync | 48 | 1,000 | 10 million | 1,733,000 | 9.2 | 515 | 627 / 1,165 |
| No fsync, no store cache | 24 | 100 | 4 million | 234,000 | 15.5 | 1,215 | 91 / 159 |
| fsync | 24 | 100 | 4 million | 491,000 | 24.1 | 722 | 519 / 937 |
| fsync | 24 | 1,000 | 10 million | 610,000 | 14.8 | 734 | 1,063 / 1,784 |

The guess was that CPU would be the limit. Instead, most runs without fsync were fast until writeback began. The disk then took 1.5 GB/s for a few seconds and 0.4 GB/s
after that, and the peer all but stopped, with 30 to 55% I/O wait. The rows mostly show when that stall began.

The harness was a suspect: moving a log's start offset rewrites checkpoint files, whose syncs queue behind the writeback. It now uses ordinary size-based retention.
The second series had no such stall, but it also ran on another VM whose disk was faster, so the cause is not isolated.

### Second series

Size-based retention, smaller pre-touched heaps, and a lag bound of 8 million. 12 s in memory (`TMPDIR=/dev/shm`), 20 s on disk. Large batches are linger 100 ms
and 1 MB batches in every producer, and `fetch.min.bytes` of 256 KiB.

| Mode | Data | Partitions | Commit, ms | Other | Messages/s | Server µs (application) | Disk bytes | p50 / p99, ms |
|---|---|---|---|---|---|---|---|---|
| No fsync | Memory | 24 | 100 | | 1,972,000 | 8.4 (4.6) | | 369 / 635 |
| No fsync | Memory | 24 | 1,000 | The VM's first run | 2,122,000 | 9.0 (4.1) | | 703 / 1,318 |
| No fsync | Memory | 48 | 1,000 | | 2,014,000 | 7.4 (4.3) | | 728 / 1,345 |
| No fsync | Memory | 16 | 1,000 | Large batches | 2,440,000 | 6.7 (4.2) | | 759 / 1,372 |
| No fsync | Disk | 24 | 1,000 | | 1,949,000 | 8.1 (4.6) | 493 | 872 / 1,574 |
| No fsync | Disk | 48 | 1,000 | 1 GiB segments | 1,959,000 | 7.8 (4.6) | 505 | 933 / 1,959 |
| fsync | Disk | 24 | 1,000 | Large batches | 942,000 | 11.7 (6.1) | 542 | 997 / 1,745 |
| fsync | Disk | 12 | 1,000 | Large batches | 907,000 | 10.3 (5.4) | 541 | 807 / 1,414 |

The best row gave the defaults for the next series: 16 partitions, commit every second, large batches. That row changed two things at once.

### Third series: retention, over 80 s

Commit `c959439`, on the disk of one idle 32-core VM, in this order, with 15 s of warm-up. One run per row, all verified. The VM's CPUs waited for the host for 48 s
in each of the first two runs, and at most 10 s in the others. Every row but the first of each mode sets `log.cleaner.min.cleanable.ratio=0.9`.

| Name | Retention per partition, MiB | Segment, MiB | Lag bound | Commit, s | Other |
|---|---|---|---|---|---|
| Small | 96 | 32 | 5 million | 1 | Retention check every 500 ms, no delete delay |
| Medium (the previous defaults) | 192 | 256 | 8 million | 1 | |
| Large | 384 | 256 | 20 million | 3 | |

| Mode | Settings | Messages/s | Server µs | Disk bytes | Peak data, GiB | Commits in each 8 s, million/s |
|---|---|---|---|---|---|---|
| No fsync | Medium | 2,339,000 | 6.4 | 482 | 39 | 2.0 2.5 2.6 2.7 0.9 3.0 3.1 3.0 1.9 1.9 |
| No fsync | Small, `background.threads=1` | 2,467,000 | 6.6 | 489 | 41 | 2.9 2.9 1.3 1.2 2.9 2.8 2.7 2.5 2.7 2.9 |
| No fsync | Large | 2,008,000 | 5.3 | 424 | 48 | 3.0 4.0 2.7 0.5 0.0 2.2 3.9 2.3 0.3 1.3 |
| fsync | Medium | 1,214,000 | 6.1 | 524 | 30 | 0.8 1.0 0.8 0.9 2.1 1.6 0.9 0.9 1.2 2.2 |
| fsync | Large | 1,205,000 | 5.4 | 456 | 36 | 1.2 0.9 0.9 0.7 1.0 2.0 1.7 1.3 0.9 1.7 |
| No fsync | Small | 2,259,000 | 5.7 | 482 | 27 | 1.9 0.0 1.1 1.8 3.2 3.3 3.2 3.3 2.0 2.8 |
| fsync | Large, 8 partitions, retention 576 MiB, segments 512 MiB | 1,331,000 | 5.2 | 466 | 32 | 1.3 1.1 1.1 1.0 1.6 1.8 0.9 1.1 1.8 2.3 |
| No fsync | Medium, 24 partitions | 1,850,000 | 5.2 | 473 | 50 | 3.7 3.5 1.2 0.1 1.4 3.0 3.1 0.3 0.7 1.7 |

The averages hardly separate the settings, but the disk's counters (`/proc/diskstats`, every 10 s) do. After a run's first 13 to 20 GiB, the disk mostly wrote 0.4 to 0.5 GiB/s
while the data grew, and 0.9 to 1.5 GiB/s while deletions discarded about as much as was written (ext4 with `discard`). The expectation was the opposite: that discards cost bandwidth.

The small settings stalled only at the start, while their data grew. A broker starts retention 30 s after its own start (`log.initial.task.delay.ms`).

### Fourth series: sustained

The same commit on another idle 32-core VM. The small settings, with retention starting after 1 s, a cleaner backoff of 1 s and a cleanable ratio of 0.8. **These are now the defaults.**
`bin/compare-kafka-streams --rounds 1 --warm-up 15s --systems MODE --duration DURATION`, both verified:

| Mode | Duration | Messages/s | Server µs (application) | Disk bytes | p50 / p99 at half load, ms | Commits in each tenth, million/s |
|---|---|---|---|---|---|---|
| No fsync | 10 min | 2,783,000 | 6.2 (3.7) | 491 | 778 / 1,360 | 1.6 2.7 3.2 3.2 2.5 3.2 3.3 3.2 2.0 2.8 |
| fsync | 2 min | 1,559,000 | 6.5 (3.4) | 529 | 910 / 1,585 | 1.7 1.6 1.5 1.0 1.6 1.4 1.6 1.5 1.8 1.9 |

The host was busy in the first run: the VM's CPUs waited for it for 2,145 s, against 13,239 s of CPU time (78 s and 2,137 s in the second). So an uncontended machine may give more.

The 10-minute run took 668 s in all, so start-up, preload, half load and verification take 53 s. All processes together had 27 to 32 GiB of anonymous memory, with no trend.
The data stayed at 9 to 12 GiB for nine minutes, and then reached 20 GiB; whether compaction or retention fell behind was not isolated.

## What limits the peer

- **Not the generator.** Its busiest thread used at most 38% of a core in any series, and it cost 1.1 to 2.6 µs per message.
- **Without fsync, about 3.2 million messages/s, which is also its rate on tmpfs.** In the second series the limit in memory was the hot partition and the CPUs.
  The slower minutes were the disk's or the host's; they were not told apart.
- **Not the page cache.** In the 10-minute run, dirty pages stayed at 1 to 4 GiB, and the device received up to 1.5 GiB/s: nearly every byte that the brokers wrote.
  Kafka syncs each segment in the background when it rolls. The earlier guess, that a disk of 0.4 GB/s allows 800,000 messages/s in either mode, holds only while the data grows.
- **The rate depends on this virtual disk.** A likely cause of its two speeds is that the host caches writes, and drops those that are discarded before it has written them back.
  That cannot be checked from the guest. A deployment that retains hours of input would see the lower speed.
- **With fsync, the disk.** It took 0.8 to 0.9 GiB/s, and the servers used about 10 cores.

A commit interval of 3 s saves about 12% of the disk bytes, and with fsync 12% of the CPU (5.4 against 6.1 µs). It needs a larger lag bound and retention, and gave no higher rate.
The defaults are chosen for the rate.

## Not tried

A custom hash-based store (the stock store and its cache are both tree maps), a partitioner that isolates the hot keys, compression (payloads and states are incompressible),
RocksDB, several application processes, retention below 96 MiB, more cleaner threads, and more than 2 minutes with fsync.
